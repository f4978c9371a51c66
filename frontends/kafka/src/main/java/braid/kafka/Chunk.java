package braid.kafka;

import io.netty.buffer.ByteBuf;

/**
 * One encoded record batch.
 *
 * @param end the position after its last record
 * @param bytesBefore how much its flow had encoded before it
 * @param savedMillis about when its last change was saved
 */
record Chunk(long end, long bytesBefore, ByteBuf bytes, long savedMillis, long encodedAtMicros) {
    int size() {
        return bytes.readableBytes();
    }
}
