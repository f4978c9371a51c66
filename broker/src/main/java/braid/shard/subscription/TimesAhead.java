package braid.shard.subscription;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.history.History;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.ChangeFormat;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Run;
import braid.model.SearchTime;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.peer.NodeContext;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Ahead;
import braid.shard.ShardProtocol.NoteTimesAhead;
import braid.shard.move.Inheritance;
import braid.wire.ByteReader;
import braid.wire.Bytes;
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

    /** Has the note follow its partitions to other shards. */
    static final class Inherited implements Inheritance.Part {
        @Override
        public boolean joins(String key) {
            return key.equals(KEY);
        }

        @Override
        public List<Registers.Register> bequest(Shard ended, long from, long to) {
            return Stream.ofNullable(ended.registers().get(KEY)).toList();
        }

        @Override
        public Bytes join(String key, List<Bytes> values) {
            return Records.encode(
                    TimesAhead.class,
                    highestOf(values.stream()
                            .flatMap(value -> Records.decode(TimesAhead.class, value).records.stream())));
        }
    }

    /** Returns whether some partitions are known to have had a record up to a stamp whose timestamp is at or after a time. */
    public static boolean reach(Shard shard, PartitionSet partitions, long through, long millis) {
        return in(shard).stream()
                .anyMatch(each ->
                        each.timestamp() >= millis && each.stamp() <= through && partitions.contains(each.partition()));
    }

    /** Notes those that a trim is about to remove. It reads no file whose highest time is before the trim's. */
    static CompletableFuture<?> note(Shard shard, TableStamps trim, NodeContext context) {
        if (shard.registers().version() < 9) {
            return completedFuture(null);
        }
        Map<Long, Ahead> found = new TreeMap<>();
        CompletableFuture<Void> read = completedFuture(null);
        for (var part : trim.split(PartitionSet.ALL).entrySet()) {
            read = read.thenCompose(earlier -> find(
                    shard, part.getValue(), part.getKey(), context.catalog().dates(), context.loop(), found));
        }
        return read.thenCompose(all -> {
            List<Ahead> records = List.copyOf(found.values());
            ShardMap map = context.catalog().shardMap();
            ShardRange own = map.range(shard.id());
            // A search no longer asks an ended shard once its history is gone.
            return add(shard, records)
                    .thenCompose(added -> Futures.all(map.ranges().stream()
                            .filter(next -> !records.isEmpty()
                                    && own != null
                                    && !own.isOpen()
                                    && next.isOpen()
                                    && next.overlaps(own.from(), own.to()))
                            .map(next -> context.leaders().call(new NoteTimesAhead(next.shard(), records)))
                            .toList()));
        });
    }

    static CompletableFuture<Long> add(Shard shard, List<Ahead> more) {
        List<Ahead> before = in(shard);
        TimesAhead after = highestOf(Stream.concat(before.stream(), more.stream()));
        Registers.Register stored = shard.registers().get(KEY);
        if (after.records.equals(before)) {
            return completedFuture(Stamps.NONE);
        }
        return shard.update(List.of(new Registers.Put(
                        KEY,
                        stored == null ? Registers.Put.ABSENT : stored.stamp(),
                        Records.encode(TimesAhead.class, after))))
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CONFLICT)
                        ? add(shard, more)
                        : CompletableFuture.failedFuture(failure));
    }

    private static TimesAhead highestOf(Stream<Ahead> all) {
        return new TimesAhead(all.distinct()
                .sorted(Comparator.comparingLong(Ahead::timestamp).reversed())
                .limit(MOST)
                .toList());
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
                        && change.timestamp() - least < SearchTime.MOST_LEAD_MILLIS) {
                    found.merge(
                            run.partition(),
                            new Ahead(run.partition(), run.stamp(), change.timestamp()),
                            (one, other) -> other.timestamp() > one.timestamp() ? other : one);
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
