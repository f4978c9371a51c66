package braid.kafka.fetch;

import braid.model.BraidException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.RecordsSend;
import org.jspecify.annotations.Nullable;

/** One partition's share of a fetch. It only borrows from the cache, so it must be written before the loop moves on. */
public final class Chunks implements BaseRecords {
    public final List<ByteBuf> all = new ArrayList<>(2);

    private final int maxBytes;
    private final int maxPlainBytes;
    private final boolean takesAnyFirst;
    private final boolean takesBare;
    private final BatchCodec.@Nullable Choice compression;
    private int bytes;
    private int plainBytes;
    private long end;
    private long expectedBytes;
    private boolean cutShort;

    /** Makes one that takes nothing. */
    Chunks() {
        this(0, 0, false, false, null);
    }

    /**
     * The first limit is the consumer's, on what is sent. The second is the node's, on what is encoded and compressed for that.
     *
     * @param takesBare whether the consumer is known to move past a batch without records. Others spin, fail or begin anew
     */
    Chunks(
            int maxBytes,
            int maxPlainBytes,
            boolean takesAnyFirst,
            boolean takesBare,
            BatchCodec.@Nullable Choice compression) {
        this.takesBare = takesBare;
        this.maxBytes = maxBytes;
        this.maxPlainBytes = maxPlainBytes;
        this.takesAnyFirst = takesAnyFirst;
        this.compression = compression;
    }

    /** Adds a chunk if it fits, or if it is the first and must be taken whatever its size. */
    boolean offer(Chunk chunk, BatchCache cache) {
        boolean isOwed = takesAnyFirst && bytes == 0;
        cutShort = !isOwed && plainBytes + chunk.size() > maxPlainBytes;
        if (cutShort) {
            return false;
        }
        ByteBuf sent = takesBare || chunk.hasRecords() ? chunk.bytesFor(compression, cache) : Unpooled.EMPTY_BUFFER;
        cutShort = !isOwed && bytes + sent.readableBytes() > maxBytes;
        if (!cutShort) {
            all.add(sent);
            bytes += sent.readableBytes();
            plainBytes += chunk.size();
            end = chunk.end();
        }
        return !cutShort;
    }

    /** Returns whether a chunk of this size, which is not compressed, would be taken. */
    boolean hasRoomFor(long size) {
        return (takesAnyFirst && bytes == 0) || (bytes + size <= maxBytes && plainBytes + size <= maxPlainBytes);
    }

    int plainBytes() {
        return plainBytes;
    }

    /** Notes about how much more could be encoded now, and whether waiting would add nothing to that. */
    void expect(long more, boolean isAll) {
        expectedBytes = more;
        cutShort = isAll || (more > 0 && bytes + more >= Math.min(maxBytes, maxPlainBytes));
    }

    /** Throws, unless there are chunks to give first. */
    void failWith(BraidException why) {
        if (all.isEmpty()) {
            throw why;
        }
        cutShort = true;
    }

    /** Returns whether no more will come, however long the fetch waits. */
    boolean isCutShort() {
        return cutShort;
    }

    long bytesAtHand() {
        return bytes + expectedBytes;
    }

    /** Returns the position after the last chunk. */
    long endOr(long ifEmpty) {
        return all.isEmpty() ? ifEmpty : end;
    }

    @Override
    public int sizeInBytes() {
        return bytes;
    }

    @Override
    public RecordsSend<? extends BaseRecords> toSend() {
        throw new UnsupportedOperationException("Only a ReplyWriter sends chunks");
    }
}
