package braid.shard.session;

import braid.host.Worker;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Shard;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Answers the repeat of a batch whose receipt has lost its sequence numbers, by finding its changes in the entry that saved them. */
public final class ReceiptLookup {
    private static final long NOWHERE = 0;
    private static final long[] UNKNOWN = {};

    private ReceiptLookup() {}

    /** The answer has no sequence numbers if the entry is trimmed, or has the same changes twice. */
    public static CompletableFuture<Ack> answer(Shard shard, Worker worker, Batch batch, long stamp) {
        return shard.logs()
                .read(PartitionSet.ALL, Position.endOf(stamp - 1), stamp, Integer.MAX_VALUE)
                .thenCompose(entry ->
                        worker.submit(() -> saved(batch, stamp, sequencesIn(entry.pieces(), batch.changes()))))
                .exceptionally(error ->
                        Futures.cause(error) instanceof BraidException why && why.code() != ErrorCode.CURSOR_EXPIRED
                                ? Ack.refusing(batch, why)
                                : saved(batch, stamp, UNKNOWN));
    }

    private static Ack saved(Batch batch, long stamp, long[] sequences) {
        boolean needsZeros = sequences.length == 0 && !batch.sparse(); // The library takes a number for each change.
        long[] told = needsZeros ? new long[countOf(batch.changes())] : sequences;
        return new Ack(batch.shard(), batch.session(), batch.number(), stamp, told, null);
    }

    private static int countOf(Bytes changes) {
        ChangeFormat change = new ChangeFormat();
        int count = 0;
        for (ByteReader in = changes.reader(); in.hasRemaining(); change.read(in), count++) {
            in.readVarint();
        }
        return count;
    }

    private static long[] sequencesIn(List<Piece> entry, Bytes changes) {
        Map<Long, ByteWriter> own = new HashMap<>();
        LongStream.Builder partitions = LongStream.builder();
        ChangeFormat change = new ChangeFormat();
        for (ByteReader in = changes.reader(); in.hasRemaining(); ) {
            long partition = in.readVarint();
            int start = in.position();
            change.read(in);
            partitions.add(partition);
            own.computeIfAbsent(partition, id -> new ByteWriter())
                    .writeRaw(new Bytes(in.array(), start, in.position() - start));
        }
        Map<Long, ByteWriter> saved = new HashMap<>();
        Map<Long, Long> next = new HashMap<>();
        for (Run run : Piece.runsOf(entry)) {
            saved.computeIfAbsent(run.partition(), id -> new ByteWriter()).writeRaw(run.changes());
            next.putIfAbsent(run.partition(), run.firstSequence());
        }
        for (Map.Entry<Long, ByteWriter> each : own.entrySet()) {
            ByteWriter all = saved.get(each.getKey());
            long place = all == null ? NOWHERE : onlyPlaceOf(each.getValue().view(), all.view());
            if (place == NOWHERE) {
                return UNKNOWN;
            }
            next.merge(each.getKey(), place - 2, Long::sum);
        }
        return partitions.build().map(id -> next.merge(id, 1L, Long::sum)).toArray();
    }

    /** Counts from 1. A batch's changes of one partition are consecutive there. */
    private static long onlyPlaceOf(Bytes part, Bytes all) {
        ChangeFormat change = new ChangeFormat();
        long found = NOWHERE;
        long place = 1;
        for (ByteReader in = all.reader(); in.hasRemaining(); change.read(in), place++) {
            if (new Bytes(in.array(), in.position(), in.remaining()).startsWith(part)) {
                if (found != NOWHERE) {
                    return NOWHERE;
                }
                found = place;
            }
        }
        return found;
    }
}
