package braid.upkeep;

import braid.history.RunningClock;
import braid.history.StoredFile;
import braid.link.Futures;
import braid.peer.NodeContext;
import braid.upkeep.UpkeepProtocol.EndedFiles;
import braid.upkeep.UpkeepProtocol.GetEndedFiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Says when the files that are being copied ended, on this node's clock, so that a copy does not outlive retention.
 *
 * <p>A file is as old as two other replicas agree. One replica's word would let a wrong clock spread with its files, until
 * a majority called fresh changes old. The copy does not wait for the answers: without two, a file counts as new.
 */
final class FileAges {
    private final RunningClock clock;
    private final Map<Long, List<Long>> endedAtMillisByEnd = new HashMap<>();

    FileAges(NodeContext context, RunningClock clock, int shard, List<Integer> replicas) {
        this.clock = clock;
        for (int node : replicas) {
            Futures.whenDone(
                    context.loop(), context.peers().call(node, new GetEndedFiles(shard)), this::hear, silent -> {});
        }
    }

    /** Returns when the file that ends with this stamp did so. */
    long endedAtMillis(long end) {
        long secondEarliest = endedAtMillisByEnd.getOrDefault(end, List.of()).stream()
                .sorted()
                .skip(1)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        return Math.min(secondEarliest, clock.millis());
    }

    private void hear(EndedFiles theirs) {
        long clockDifference = clock.millis() - theirs.nowMillis();
        for (StoredFile file : theirs.files()) {
            endedAtMillisByEnd
                    .computeIfAbsent(file.end(), end -> new ArrayList<>())
                    .add(file.endedAtMillis() + clockDifference);
        }
    }
}
