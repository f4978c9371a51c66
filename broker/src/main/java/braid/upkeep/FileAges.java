package braid.upkeep;

import braid.history.RunningClock;
import braid.history.StoredFile;
import braid.host.Loop;
import braid.link.Futures;
import braid.peer.Peers;
import braid.upkeep.UpkeepProtocol.EndedFiles;
import braid.upkeep.UpkeepProtocol.GetEndedFiles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Says when the files that are being copied ended, on this node's clock, so that a copy does not outlive retention.
 *
 * <p>A file is as old as all the replicas that have answered agree, which includes the one that it comes from. They measure
 * ages on running clocks, so a wrong wall clock cannot spread with the files.
 */
final class FileAges {
    private final RunningClock clock;
    private final Map<Long, Long> endedAtMillisByEnd = new HashMap<>();

    FileAges(Loop loop, Peers peers, RunningClock clock, int shard, List<Integer> replicas) {
        this.clock = clock;
        for (int node : replicas) {
            Futures.whenDone(loop, peers.call(node, new GetEndedFiles(shard)), this::hear, silent -> {});
        }
    }

    /** Returns when the file that ends with this stamp did so. */
    long endedAtMillis(long end) {
        return Math.min(endedAtMillisByEnd.getOrDefault(end, Long.MAX_VALUE), clock.millis());
    }

    private void hear(EndedFiles theirs) {
        long clockDifference = clock.millis() - theirs.nowMillis();
        for (StoredFile file : theirs.files()) {
            endedAtMillisByEnd.merge(file.end(), file.endedAtMillis() + clockDifference, Math::max);
        }
    }
}
