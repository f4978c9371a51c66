package braid.bench.run;

import braid.bench.check.DeliveryTally;
import braid.bench.measure.CatchUps.CatchUp;
import braid.bench.measure.Delays;
import braid.bench.measure.NodeSpans;
import braid.bench.trace.Sightings;
import java.util.List;
import java.util.Map;

/** All that one generator has seen, to be merged with the others'. Its size does not grow with the rate. */
record Findings(
        List<String> violations,
        List<OfSet> sets,
        Map<Integer, Delays> lateness,
        Map<Integer, Delays> acknowledgements,
        long[] orderSample,
        long clockErrorMicros,
        Usage.Figures usage,
        Usage.Figures servers,
        Map<String, List<NodeSpans.Sample>> byServer,
        Sightings trace) {

    /** One set of teams: what its feed must hold of this generator's writes, and what its workers here got. */
    record OfSet(DeliveryTally acknowledged, List<OfTeam> teams, Map<Integer, Delays> waits) {}

    /** {@code expiredAt} has the time, in seconds, if the team was stopped by an expired cursor. */
    record OfTeam(
            int number,
            String name,
            DeliveryTally delivered,
            long repeats,
            int cursorBytesMax,
            List<CatchUp> catchUps,
            List<Double> expiredAt) {}
}
