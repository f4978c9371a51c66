package braid.placement;

import braid.catalog.Schema.Holding;
import braid.metadata.Census;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Finds the nodes to which a copy has come to a stop, so that the {@link PlacementPlanner} takes others. */
final class StalledCopies {
    /** Outlasts an election, and the making of a link. */
    private static final long PATIENCE_MICROS = 5_000_000;

    /** Such a node gets no replica for this long, unless a shard lacks one and no other can take it. */
    private static final long SHUNNED_MICROS = 60_000_000;

    /** A disk that a copy has filled has room again at once, and the next try would cost a whole copy. */
    private static final long FILLED_MICROS = 600_000_000;

    private final Map<Integer, Long> stoppedSince = new HashMap<>();
    private final Map<Integer, Long> shunnedUntil = new HashMap<>();

    /** Returns the nodes whose copies are to be given up now. */
    Set<Integer> find(Collection<Holding> holdings, Census census, long now) {
        shunnedUntil.values().removeIf(until -> until < now);
        Set<Integer> stopped = new HashSet<>();
        for (Holding holding : holdings) {
            holding.newcomers().stream()
                    .filter(node -> !census.canSave(node) || census.isCutFromLeader(node, holding.shard()))
                    .forEach(stopped::add);
        }
        stoppedSince.keySet().retainAll(stopped);
        stopped.removeIf(node ->
                now - stoppedSince.computeIfAbsent(node, first -> now) < PATIENCE_MICROS && !census.isDiskFull(node));
        stopped.forEach(node ->
                shunnedUntil.merge(node, now + (census.isDiskFull(node) ? FILLED_MICROS : SHUNNED_MICROS), Math::max));
        return stopped;
    }

    /** Returns the nodes that have been found lately. */
    Set<Integer> shunned() {
        return Set.copyOf(shunnedUntil.keySet());
    }
}
