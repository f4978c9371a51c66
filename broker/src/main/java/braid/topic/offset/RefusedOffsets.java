package braid.topic.offset;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.function.Predicate.not;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.peer.Leaders;
import braid.protocol.KafkaProtocol.ClaimOffset;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import braid.shard.Registers.Put;
import braid.shard.ShardProtocol.ReadRegisters;
import braid.shard.ShardProtocol.UpdateRegisters;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The offsets that consumers were refused as not of their partitions. One that went on asking for its offset would skip
 * all before it once the topic had grown, so the refusal is stored, and holds on every node until it asks for another.
 * Only the connection that was refused can show that, since other consumers may go by the same name.
 */
final class RefusedOffsets {
    /** A shard has a fixed number of registers for them. In one that is full, a new refusal displaces the oldest. */
    private static final int PLACES = 4096;

    private static final int REFUSALS_PER_PLACE = 16;

    private record Refused(long reader, long offset) {}

    /** What a register holds: its latest refusal, and the others. */
    private record Refusal(long reader, long offset, List<Refused> older) {
        Stream<Refused> all() {
            return Stream.concat(Stream.of(new Refused(reader, offset)), older.stream());
        }
    }

    private RefusedOffsets() {}

    /** Answers with the end of a partition that uses {@code shard}, if the offset is within it. */
    static CompletableFuture<Offset> claim(
            Leaders leaders, int shard, Feed feed, ClaimOffset claim, Supplier<CompletableFuture<Offset>> end) {
        Refused own = new Refused(claim.reader() + 31 * feed.identity() + claim.stream(), claim.offset());
        String key = String.format(Locale.ROOT, "kafka/refused/%04d", Math.floorMod(own.reader, PLACES));
        return leaders.call(new ReadRegisters(shard, key)).thenCompose(read -> {
            List<Refused> earlier = read.registers().stream()
                    .map(register -> Records.decode(Refusal.class, requireNonNull(register.value())))
                    .flatMap(Refusal::all)
                    .toList();
            if (earlier.contains(own)) {
                throw foreign("Offset %d did not exist when this client first asked for it. Seek to another."
                        .formatted(own.offset));
            }
            return end.get().thenCompose(found -> {
                String why = Numbering.of(found).faultOf(claim.offset(), found.changes());
                Refused left = new Refused(own.reader, claim.refused());
                List<Refused> now = Stream.concat(
                                why.isEmpty() ? Stream.empty() : Stream.of(own),
                                earlier.stream().filter(not(left::equals)))
                        .limit(REFUSALS_PER_PLACE)
                        .toList();
                long expected = read.registers().isEmpty()
                        ? Put.ABSENT
                        : read.registers().get(0).stamp();
                CompletableFuture<?> stored = now.equals(earlier)
                        ? completedFuture(null)
                        : leaders.call(new UpdateRegisters(shard, List.of(new Put(key, expected, encode(now)))));
                return stored.thenApply(done -> {
                            if (!why.isEmpty()) {
                                throw foreign(why);
                            }
                            return found;
                        })
                        .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CONFLICT)
                                ? claim(leaders, shard, feed, claim, () -> completedFuture(found))
                                : CompletableFuture.failedFuture(failure));
            });
        });
    }

    private static @Nullable Bytes encode(List<Refused> all) {
        return all.isEmpty()
                ? null
                : Records.encode(
                        Refusal.class, new Refusal(all.get(0).reader, all.get(0).offset, all.subList(1, all.size())));
    }

    private static BraidException foreign(String why) {
        return new BraidException(ErrorCode.CURSOR_FOREIGN, why);
    }
}
