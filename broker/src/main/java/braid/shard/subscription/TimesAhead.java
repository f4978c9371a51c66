package braid.shard.subscription;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.history.History;
import braid.host.Loop;
import braid.model.ChangeFormat;
import braid.model.Dates;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Run;
import braid.model.SearchTime;
import braid.model.TableStamps;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.wire.ByteReader;
import braid.wire.Records;
import braid.wire.Since;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A shard's trimmed records whose producers' timestamps lie after the trim. A search by time would otherwise take the time of the trim
 * for proof that it passes over none. It is a register, and has the highest few.
 */
@Since(9)
public record TimesAhead(List<Ahead> records) {
    @Since(9)
    private static final String KEY = "times-ahead";

    private static final int MOST = 256;

    /** No clock or time zone is further out. One timestamp in the wrong unit must not end a topic's searches for good. */
    private static final long MOST_LEAD_MILLIS = 86_400_000;

    public record Ahead(long partition, long stamp, long timestamp) {}

    /** Returns whether some partitions are known to have had a record up to a stamp whose timestamp is at or after a time. */
    public static boolean reach(Shard shard, PartitionSet partitions, long through, long millis) {
        return in(shard).stream()
                .anyMatch(each ->
                        each.timestamp >= millis && each.stamp <= through && partitions.contains(each.partition));
    }

    /** Notes those that a trim is about to remove. It reads no file whose highest time is before the trim's. */
    static CompletableFuture<?> note(Shard shard, TableStamps trim, Dates dates, Loop loop) {
        if (shard.registers().version() < 9) {
            return completedFuture(null);
        }
        Map<Long, Ahead> found = new TreeMap<>();
        CompletableFuture<Void> read = completedFuture(null);
        for (var part : trim.split(PartitionSet.ALL).entrySet()) {
            read = read.thenCompose(earlier -> find(shard, part.getValue(), part.getKey(), dates, loop, found));
        }
        return read.thenCompose(all -> {
            List<Ahead> before = in(shard);
            List<Ahead> highest = Stream.concat(before.stream(), found.values().stream())
                    .distinct()
                    .sorted(Comparator.comparingLong(Ahead::timestamp).reversed())
                    .limit(MOST)
                    .toList();
            return highest.equals(before)
                    ? completedFuture(0L)
                    : shard.update(List.of(new Registers.Put(
                            KEY, Registers.Put.ANY, Records.encode(TimesAhead.class, new TimesAhead(highest)))));
        });
    }

    private static CompletableFuture<Void> find(
            Shard shard, PartitionSet partitions, long through, Dates dates, Loop loop, Map<Long, Ahead> found) {
        History history = shard.logs().history();
        long least = dates.millisOf(through) + 1;
        long after = history.latest().trims().lowestIn(partitions);
        long stored = Math.min(through, history.durable().through());
        Survey survey = new Survey(loop, shard.logs(), partitions, piece -> collect(piece, partitions, least, found));
        return history.firstStampReaching(partitions, after, stored, new SearchTime(least, Long.MAX_VALUE))
                .thenCompose(first -> survey.between(first.isPresent() ? first.getAsLong() - 1 : stored, through));
    }

    /** Keeps each partition's highest. One worker at a time runs it. */
    private static void collect(Piece piece, PartitionSet partitions, long least, Map<Long, Ahead> found) {

        ChangeFormat change = new ChangeFormat();
        for (Run run : Piece.runsOf(List.of(piece))) {
            for (ByteReader in = run.changes().reader(); partitions.contains(run.partition()) && in.hasRemaining(); ) {
                change.read(in);
                if (change.hasTimestamp()
                        && change.timestamp() >= least
                        && change.timestamp() - least < MOST_LEAD_MILLIS) {
                    found.merge(
                            run.partition(),
                            new Ahead(run.partition(), run.stamp(), change.timestamp()),
                            (one, other) -> other.timestamp > one.timestamp ? other : one);
                }
            }
        }
    }

    private static List<Ahead> in(Shard shard) {
        Registers.Register register = shard.registers().get(KEY);
        return register == null || register.value() == null
                ? List.of()
                : Records.decode(TimesAhead.class, register.value()).records;
    }
}
