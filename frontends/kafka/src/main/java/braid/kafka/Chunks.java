package braid.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.RecordsSend;

/** One partition's share of a fetch. It only borrows from the cache, so it must be written before the loop moves on. */
final class Chunks implements BaseRecords {
    private final List<Chunk> chunks = new ArrayList<>(2);
    private int bytes;
    private boolean cutShort;

    /** Adds a chunk if it fits, or if it is the first and must be taken whatever its size. */
    boolean offer(Chunk chunk, int maxBytes, boolean firstAnyway) {
        cutShort = bytes + chunk.size() > maxBytes && !(firstAnyway && bytes == 0);
        if (!cutShort) {
            chunks.add(chunk);
            bytes += chunk.size();
        }
        return !cutShort;
    }

    /** Notes that no more will come, however long the fetch waits. */
    void cutShort() {
        cutShort = true;
    }

    boolean isCutShort() {
        return cutShort;
    }

    /** Returns the position after the last chunk. */
    long endOr(long ifEmpty) {
        return chunks.isEmpty() ? ifEmpty : chunks.get(chunks.size() - 1).end();
    }

    void forEach(Consumer<Chunk> action) {
        chunks.forEach(action);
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
