package braid.shard.move;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.model.Stamps;
import braid.peer.ToShard;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.EarlierBatches;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.wire.Bytes;
import braid.wire.Records;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The last number that each session saved in the shards before one, kept in a register. A numbered HTTP request may be retried at any
 * node and time. By this a frontend tells a new request, which goes straight to the open shards, from one that earlier shards may have.
 */
public final class InheritedSessions implements Vocabulary.Protocol, Inheritance.Part {
    static final String KEY = "sessions/earlier";

    /** As many as a shard remembers of its own. */
    private static final int MAX_SESSIONS = 10_000;

    @Tag(1410)
    public record ReadEarlierBatches(int shard, long session) implements ToShard<EarlierBatches> {}

    /** The batches of the last number's request were saved between the two stamps. */
    public record Last(long session, long number, long firstStamp, long lastStamp) {
        Last or(Last other) {
            Last later = number >= other.number ? this : other;
            boolean sameRequest = number / Batch.NUMBERS_OF_A_REQUEST == other.number / Batch.NUMBERS_OF_A_REQUEST;
            return new Last(
                    session,
                    later.number,
                    sameRequest ? Math.min(firstStamp, other.firstStamp) : later.firstStamp,
                    Math.max(lastStamp, other.lastStamp));
        }
    }

    private record Stored(long forgottenThrough, List<Last> sessions) {}

    public static void serve(Shards shards) {
        shards.serve(ReadEarlierBatches.class, (shard, read) -> {
            Stored stored = in(shard.registers().get(KEY));
            Last last = stored.sessions.stream()
                    .filter(each -> each.session == read.session)
                    .findFirst()
                    .orElse(new Last(read.session, 0, Stamps.NONE, Stamps.NONE));
            return completedFuture(new EarlierBatches(last.number, last.firstStamp, stored.forgottenThrough));
        });
    }

    /** A shard passes on its own sessions, and those that it has inherited. */
    @Override
    public List<Register> bequest(Shard ended, long from, long to) {
        Stored own =
                new Stored(ended.sessions().forgottenThrough(), ended.sessions().lastBatches());
        return List.of(new Register(
                KEY, Stamps.NONE, join(List.of(own, in(ended.registers().get(KEY))))));
    }

    @Override
    public boolean joins(String key) {
        return key.equals(KEY);
    }

    @Override
    public Bytes join(String key, List<Bytes> values) {
        return join(values.stream()
                .map(value -> Records.decode(Stored.class, value))
                .toList());
    }

    private static Bytes join(List<Stored> parts) {
        Map<Long, Last> bySession = new TreeMap<>();
        parts.forEach(part -> part.sessions.forEach(last -> bySession.merge(last.session, last, Last::or)));
        List<Last> newestFirst = bySession.values().stream()
                .sorted(Comparator.comparingLong(Last::lastStamp).reversed())
                .toList();
        long forgotten = LongStream.concat(
                        parts.stream().mapToLong(Stored::forgottenThrough),
                        newestFirst.stream().skip(MAX_SESSIONS).mapToLong(Last::lastStamp))
                .max()
                .orElse(Stamps.NONE);
        Stored joined =
                new Stored(forgotten, newestFirst.stream().limit(MAX_SESSIONS).toList());
        return Records.encode(Stored.class, joined);
    }

    private static Stored in(@Nullable Register register) {
        return register == null
                ? new Stored(Stamps.NONE, List.of())
                : Records.decode(Stored.class, requireNonNull(register.value()));
    }
}
