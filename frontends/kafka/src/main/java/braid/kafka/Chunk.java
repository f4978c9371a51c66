package braid.kafka;

import io.netty.buffer.ByteBuf;

/** One encoded record batch, which has the changes between two positions, or what compaction has left of them. */
record Chunk(long start, long end, ByteBuf bytes, long encodedAtMicros) {
    int size() {
        return bytes.readableBytes();
    }
}
