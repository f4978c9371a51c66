package braid.kafka;

import braid.model.BraidException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.RecordsSend;

/** One partition's share of a fetch. It only borrows from the cache, so it must be written before the loop moves on. */
final class Chunks implements BaseRecords {
    final List<Chunk> all = new ArrayList<>(2);

    private final int maxBytes;
    private final boolean takesAnyFirst;
    private int bytes;
    private long expectedBytes;
    private boolean cutShort;

    Chunks(int maxBytes, boolean takesAnyFirst) {
        this.maxBytes = maxBytes;
        this.takesAnyFirst = takesAnyFirst;
    }

    /** Adds a chunk if it fits, or if it is the first and must be taken whatever its size. */
    boolean offer(Chunk chunk) {
        cutShort = bytes + chunk.size() > maxBytes && !(takesAnyFirst && bytes == 0);
        if (!cutShort && chunk.size() > 0) {
            all.add(chunk);
            bytes += chunk.size();
        }
        return !cutShort;
    }

    /** Notes about how much more could be encoded now, and whether waiting would add nothing to that. */
    void expect(long more, boolean isAll) {
        expectedBytes = more;
        cutShort = isAll || (more > 0 && bytes + more >= maxBytes);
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
        return all.isEmpty() ? ifEmpty : all.get(all.size() - 1).end();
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
