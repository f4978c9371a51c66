package braid.kafka;

import io.netty.buffer.ByteBuf;

/** One encoded record batch. */
final class Chunk {
    /** The offset after its last record. */
    final long end;

    /** How much its window had encoded before it. */
    final long bytesBefore;

    final ByteBuf bytes;
    long usedAt;

    Chunk(long end, long bytesBefore, ByteBuf bytes, long now) {
        this.end = end;
        this.bytesBefore = bytesBefore;
        this.bytes = bytes;
        this.usedAt = now;
    }

    int size() {
        return bytes.readableBytes();
    }
}
