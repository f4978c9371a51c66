package braid.kafka;

import io.netty.buffer.ByteBuf;

/** One encoded record batch, which has the changes between two positions. */
record Chunk(long start, long end, long firstStamp, ByteBuf bytes, long encodedAtMicros) {
    int size() {
        return bytes.readableBytes();
    }
}
