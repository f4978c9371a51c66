package braid.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.BaseRecords;

/** Encodes a reply. The cache's batches go to the socket as they are, between the pieces of everything else. */
final class ReplyWriter extends ByteBufferAccessor {
    /** Batches that belong after this many of the other bytes. */
    private record Insert(int at, Chunks chunks) {}

    private final List<Insert> inserts = new ArrayList<>();

    private ReplyWriter(int capacity) {
        super(ByteBuffer.allocate(capacity));
    }

    static ByteBuf encode(ByteBufAllocator allocator, Head request, ApiMessage reply) {
        ResponseHeaderData header = new ResponseHeaderData().setCorrelationId(request.correlation());
        ObjectSerializationCache strings = new ObjectSerializationCache();
        MessageSizeAccumulator size = new MessageSizeAccumulator();
        header.addSize(size, strings, request.replyHeaderVersion());
        short version = OldCommits.layoutOf(reply, request.version());
        reply.addSize(size, strings, version);

        ReplyWriter out = new ReplyWriter(Integer.BYTES + size.sizeExcludingZeroCopy());
        out.writeInt(size.totalSize());
        header.write(out, strings, request.replyHeaderVersion());
        reply.write(out, strings, version);
        return out.join(allocator);
    }

    @Override
    public void writeRecords(BaseRecords records) {
        if (records.sizeInBytes() > 0) {
            inserts.add(new Insert(buffer().position(), (Chunks) records));
        }
    }

    /** One buffer of many parts, because each write is a task for the socket's thread. */
    private ByteBuf join(ByteBufAllocator allocator) {
        int length = buffer().position();
        ByteBuf rest = allocator.ioBuffer(length).writeBytes(buffer().array(), 0, length);
        List<ByteBuf> parts = new ArrayList<>();
        for (Insert insert : inserts) {
            parts.add(rest.readRetainedSlice(insert.at - rest.readerIndex()));
            insert.chunks.all.forEach(batch -> parts.add(batch.retain()));
        }
        parts.add(rest.slice());
        return Unpooled.wrappedUnmodifiableBuffer(parts.toArray(ByteBuf[]::new));
    }
}
