package braid.bench.kafka;

import braid.bench.workload.Workload;
import braid.bench.workload.Workload.Load;
import braid.bench.workload.Workload.TeamSet;
import java.util.List;

/**
 * A small run before the real one, on a cluster of its own, in which the generator compiles Kafka's clients.
 *
 * <p>Real teams have a JVM each. Here hundreds of consumer threads share one, and if they all get records before it has
 * compiled their code, they starve its compiler for half a minute.
 */
final class Rehearsal {
    private static final double SECONDS = 6;
    private static final double WRITES_A_SECOND = 30_000;
    private static final int NODES = 3;
    private static final int WRITERS = 4;
    private static final int TEAMS = 2;

    /** With fewer consumers than this the compiler keeps up. */
    private static final int CROWD = 32;

    private Rehearsal() {}

    static boolean isNeededFor(Workload real) {
        return real.teams().stream()
                        .mapToInt(set -> set.count() * set.workers())
                        .sum()
                >= CROWD;
    }

    static Workload of(Workload real) {
        double scale = Math.min(1, WRITES_A_SECOND / real.peakRate());
        TeamSet set = real.teams().get(0);
        return new Workload(
                "A rehearsal",
                real.seed(),
                NODES,
                real.streams(),
                real.tables(),
                real.retention(),
                SECONDS / 2,
                SECONDS / 2,
                WRITERS,
                false,
                real.loads().stream().map(load -> throughout(load, scale)).toList(),
                List.of(new TeamSet(set.name(), TEAMS, set.workers(), set.feed(), -SECONDS / 2, 0, 0, 0, 0)),
                List.of());
    }

    private static Load throughout(Load load, double scale) {
        return new Load(
                load.table(),
                load.rate() * scale,
                -SECONDS / 2,
                SECONDS / 2,
                load.busy(),
                load.partitionZipf(),
                load.churn(),
                load.sweep(),
                load.keys(),
                load.keyZipf(),
                load.deleteShare(),
                load.valueBytes());
    }
}
