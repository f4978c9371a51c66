package braid.kafka.fetch;

import braid.model.ChangeFormat;
import braid.model.Piece;
import braid.model.Run;
import braid.model.Stamps;
import braid.protocol.CompactedProtocol.CompactedPage;
import braid.protocol.Numbering;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;

/**
 * Puts a page of a compacted partition into the cache. Each batch also stands for the gap before it. A gap that no record of the
 * page follows gets a chunk without bytes, or at the partition's end an empty batch, by which consumers reach that end.
 */
final class CompactedBatches {
    private final Partition partition;
    private final Encoder encoder;
    private final CompactedPage page;
    private final ArrayDeque<Run> records;
    private final ChangeFormat change = new ChangeFormat();

    private CompactedBatches(Partition partition, CompactedPage page) {
        this.partition = partition;
        this.encoder = partition.cache.encoder;
        encoder.use(partition.format());
        this.page = page;
        this.records = new ArrayDeque<>(Piece.runsOf(page.pieces()));
    }

    /** Takes the page that was read from a position, but for what the cache has already. */
    static void add(Partition partition, long from, CompactedPage page) {
        CompactedBatches batches = new CompactedBatches(partition, page);
        for (long position = from; position < page.reached(); ) {
            Chunk next = partition.chunkAfter(position);
            if (next == null || position < next.start()) {
                next = batches.encode(position, next == null ? page.reached() : Math.min(page.reached(), next.start()));
                partition.add(next);
            }
            position = next.end();
        }
    }

    private Chunk encode(long start, long limit) {
        while (!records.isEmpty() && records.element().firstSequence() <= start) {
            records.remove();
        }
        Numbering numbering = partition.numbering;
        long end = records.isEmpty() ? limit : Math.min(limit, records.element().firstSequence());
        long firstStamp = records.isEmpty() ? Stamps.NONE : records.element().stamp();
        long firstOffset = numbering.offsetAfter(end - 1);
        for (Run record;
                encoder.size() < CacheFiller.CHUNK_BYTES && (record = records.peek()) != null;
                records.remove()) {
            long delta = numbering.offsetAfter(record.firstSequence() - 1) - firstOffset;
            if (record.firstSequence() > limit || delta > Integer.MAX_VALUE) {
                break;
            }
            end = record.firstSequence();
            change.read(record.changes().reader());
            long millis =
                    change.hasTimestamp() ? change.timestamp() : page.dates().millisOf(record.stamp());
            encoder.add(change, millis, partition.feed.tables().get(0), partition.stream, end, (int) delta);
        }
        ByteBuf bytes = encoder.count() == 0 && end < partition.end()
                ? Unpooled.EMPTY_BUFFER
                : encoder.finish(firstOffset, partition.cache.broker.allocator);
        return new Chunk(start, end, firstStamp, bytes, partition.cache.loop.nowMicros());
    }
}
