package braid.kafka;

import io.netty.buffer.ByteBuf;

/**
 * One encoded record batch, with the offsets from {@code start} up to {@code end}.
 *
 * @param bytesBefore how much its window had encoded before it
 */
record Chunk(long start, long end, long bytesBefore, long madeAt, ByteBuf bytes) {
    int size() {
        return bytes.readableBytes();
    }
}
