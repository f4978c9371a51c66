package braid.placement;

import braid.catalog.Schema.Holding;
import braid.metadata.Census;
import braid.placement.PlacementPlanner.Copy;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Finds the copies that have come to a stop, so that the {@link PlacementPlanner} takes other nodes. */
final class StalledCopies {
    /** Outlasts an election, and the making of a link. */
    private static final long PATIENCE_MICROS = 5_000_000;

    /** Such a node gets no replica for this long, unless a shard lacks one and no other can take it. */
    private static final long SHUNNED_MICROS = 60_000_000;

    /** A disk that a copy has filled has room again at once, and the next try would cost a whole copy. */
    private static final long FILLED_MICROS = 600_000_000;

    private final Map<Copy, Long> stoppedSince = new HashMap<>();
    private final Map<Integer, Long> shunnedUntil = new HashMap<>();

    /** Returns the copies that are to be given up now. */
    Set<Copy> find(Collection<Holding> holdings, Census census, long now) {
        shunnedUntil.values().removeIf(until -> until < now);
        Set<Copy> stopped = new HashSet<>();
        for (Holding holding : holdings) {
            census.lackingAVote(holding).stream()
                    .filter(node -> !census.canSave(node)
                            || census.isStuckAside(node, holding.shard())
                            || census.isCutFromLeader(node, holding.shard()))
                    .forEach(node -> stopped.add(new Copy(holding.shard(), node)));
        }
        stoppedSince.keySet().retainAll(stopped);
        stopped.removeIf(copy -> now - stoppedSince.computeIfAbsent(copy, first -> now) < PATIENCE_MICROS
                && !census.isDiskFull(copy.node()));
        for (Copy copy : stopped) {
            long micros = census.isDiskFull(copy.node()) ? FILLED_MICROS : SHUNNED_MICROS;
            shunnedUntil.merge(copy.node(), now + micros, Math::max);
        }
        return stopped;
    }

    /** Returns the targets of the copies that have been found lately. */
    Set<Integer> shunned() {
        return Set.copyOf(shunnedUntil.keySet());
    }
}
