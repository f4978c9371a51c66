package braid.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.protocol.WriteProtocol.EarlierBatches;
import braid.server.FrontendContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Knows which requests of a numbered writer may have reached the shards before one. That never changes once the shard has
 * begun, so it is asked once for each writer. Owned by the loop.
 */
final class EarlierRequests {
    private static final int MOST_REMEMBERED = 50_000;

    private record Key(long session, ShardRange shard) {}

    private final FrontendContext context;
    private final Map<Key, CompletableFuture<EarlierBatches>> answers = new LinkedHashMap<>();

    EarlierRequests(FrontendContext context) {
        this.context = context;
    }

    /** Returns whether those shards may have a batch with this number or a later one. Fails if nobody can tell any more. */
    CompletableFuture<Boolean> mayInclude(WriterId writer, long number, ShardRange shard, ShardMap map) {
        if (writer.since() >= shard.since()) {
            return completedFuture(false);
        }
        return ask(new Key(writer.session(), shard)).thenApply(earlier -> {
            boolean isRetry = earlier.lastNumber() >= number;
            if (isRetry
                    ? isGone(earlier.firstStamp(), shard, map)
                    : writer.since() < earlier.forgottenThrough()
                            && earlier.firstStamp() <= earlier.forgottenThrough()) {
                throw new BraidException(
                        ErrorCode.WRITER_FORGOTTEN,
                        "The shards before shard %d have forgotten this writer, so they cannot tell whether the write was saved before."
                                .formatted(shard.shard()));
            }
            return isRetry;
        });
    }

    /** Returns whether a shard that had some of these slots at a stamp has left the map. */
    private static boolean isGone(long stamp, ShardRange slots, ShardMap map) {
        List<Integer> owners = new ArrayList<>();
        map.at(stamp).forEachIn(slots.from(), slots.to(), (shard, from, to) -> owners.add(shard));
        return owners.stream()
                .anyMatch(shard -> requireNonNull(map.range(shard)).since() >= stamp
                        && !isPreceded(requireNonNull(map.range(shard)), map));
    }

    private static boolean isPreceded(ShardRange shard, ShardMap map) {
        long covered = shard.from();
        for (ShardRange earlier : map.before(shard.shard()).stream()
                .sorted(Comparator.comparingLong(ShardRange::from))
                .toList()) {
            covered = earlier.from() <= covered ? Math.max(covered, earlier.to()) : covered;
        }
        return covered >= shard.to();
    }

    private CompletableFuture<EarlierBatches> ask(Key key) {
        CompletableFuture<EarlierBatches> answer = answers.get(key);
        if (answer == null || answer.isCompletedExceptionally()) {
            answer = context.earlierBatches(key.shard.shard(), key.session);
            answers.put(key, answer);
            if (answers.size() > MOST_REMEMBERED) {
                answers.remove(answers.keySet().iterator().next());
            }
        }
        return answer;
    }
}
