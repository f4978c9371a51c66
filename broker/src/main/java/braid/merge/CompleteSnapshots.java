package braid.merge;

import braid.compaction.CompactionProtocol.RequireComplete;
import braid.link.Futures;
import braid.model.Feed;
import braid.model.ShardMap;
import braid.model.Table;
import braid.peer.Leaders;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Asks all shards whether a snapshot is complete, also those of which a stream reads nothing. A record without a key, such as a
 * TRUNCATE, lies in one shard and concerns the rows of all. A node's streams share the answer.
 */
final class CompleteSnapshots {
    private static final int MOST_REMEMBERED = 256;

    private record Snapshot(List<Integer> tables, long stamp) {}

    private final Leaders leaders;
    private final Map<Snapshot, CompletableFuture<?>> answers = new LinkedHashMap<>();

    CompleteSnapshots(Leaders leaders) {
        this.leaders = leaders;
    }

    /** Call it only with a stamp that a shard has closed, since the others close it too. */
    CompletableFuture<?> require(Feed feed, ShardMap map, long stamp) {
        Snapshot snapshot = new Snapshot(feed.tables().stream().map(Table::id).toList(), stamp);
        CompletableFuture<?> answer = answers.get(snapshot);
        if (answer == null || answer.isCompletedExceptionally()) {
            answer = Futures.all(map.at(stamp).shards().stream()
                    .map(shard -> leaders.call(new RequireComplete(shard, snapshot.tables, stamp, 0, Long.MAX_VALUE)))
                    .toList());
            answers.put(snapshot, answer);
            if (answers.size() > MOST_REMEMBERED) {
                answers.remove(answers.keySet().iterator().next());
            }
        }
        return answer;
    }
}
