package braid.topic;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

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
import braid.wire.Records;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The offsets that consumers were refused as not of their partitions. One that went on asking for its offset would skip
 * all before it once the topic had grown, so the refusal is stored, and holds on every node until it asks for another.
 * Only the connection that was refused can show that, since other consumers may go by the same name.
 */
final class RefusedOffsets {
    /** A shard has a fixed number of registers for them, where a new refusal displaces whichever had its place. */
    private static final int PLACES = 4096;

    private record Refusal(long reader, long offset) {}

    private RefusedOffsets() {}

    /** Answers with the end of a partition that uses {@code shard}, if the offset is within it. */
    static CompletableFuture<Offset> claim(
            Leaders leaders, int shard, Feed feed, ClaimOffset claim, Supplier<CompletableFuture<Offset>> end) {
        Refusal own = new Refusal(claim.reader() + 31 * feed.identity() + claim.stream(), claim.offset());
        String key = "kafka/refused/%04d".formatted(Math.floorMod(own.reader, PLACES));
        return leaders.call(new ReadRegisters(shard, key)).thenCompose(read -> {
            List<Refusal> earlier = read.registers().stream()
                    .map(register -> Records.decode(Refusal.class, requireNonNull(register.value())))
                    .filter(refusal -> refusal.reader == own.reader)
                    .toList();
            if (earlier.contains(own)) {
                throw foreign("Offset %d did not exist when this client first asked for it. Seek to another."
                        .formatted(own.offset));
            }
            return end.get().thenCompose(found -> {
                String why = Numbering.of(found).faultOf(claim.offset(), found.changes());
                Put put = new Put(key, Put.ANY, why.isEmpty() ? null : Records.encode(Refusal.class, own));
                CompletableFuture<?> stored = why.isEmpty() && (earlier.isEmpty() || !claim.wasRefused())
                        ? completedFuture(null)
                        : leaders.call(new UpdateRegisters(shard, List.of(put)));
                return stored.thenApply(done -> {
                    if (!why.isEmpty()) {
                        throw foreign(why);
                    }
                    return found;
                });
            });
        });
    }

    private static BraidException foreign(String why) {
        return new BraidException(ErrorCode.CURSOR_FOREIGN, why);
    }
}
