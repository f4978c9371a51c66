package braid.retention;

import braid.history.History;
import braid.history.StoredFile;
import braid.shard.Shard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Foresees by how much a node's history grows within some rounds. Only steady writes count, since a burst may be over. */
final class GrowthForecast {
    private static final int STEADY_SPANS = 3;

    private record OpenFile(long start, long bytes) {}

    private final int roundsInASpan;
    /** The bytes of each round, latest first. */
    private final List<Long> added = new ArrayList<>();

    private Map<Integer, OpenFile> before = Map.of();

    GrowthForecast(int roundsInASpan) {
        this.roundsInASpan = roundsInASpan;
    }

    /** Notes a round, and returns the least that any of the last spans has added. */
    long afterRound(List<Shard> shards) {
        Map<Integer, OpenFile> now = new HashMap<>();
        long bytes = 0;
        for (Shard shard : shards) {
            History history = shard.logs().history();
            now.put(shard.id(), new OpenFile(history.latest().openStart(), history.openFileBytes()));
            OpenFile earlier = before.get(shard.id());
            bytes += earlier == null ? 0 : addedSince(earlier, history);
        }
        before = now;
        added.add(0, bytes);
        if (added.size() <= STEADY_SPANS * roundsInASpan) {
            return 0;
        }
        added.remove(added.size() - 1);
        long least = Long.MAX_VALUE;
        for (int span = 0; span < STEADY_SPANS; span++) {
            List<Long> rounds = added.subList(span * roundsInASpan, (span + 1) * roundsInASpan);
            least = Math.min(least, rounds.stream().mapToLong(Long::longValue).sum());
        }
        return least;
    }

    private static long addedSince(OpenFile earlier, History history) {
        long ended = history.endedFiles().stream()
                .filter(file -> file.start() >= earlier.start)
                .mapToLong(StoredFile::bytes)
                .sum();
        return Math.max(0, ended + history.openFileBytes() - earlier.bytes);
    }
}
