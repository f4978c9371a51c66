package braid.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.ResponseHeader;

/** Encodes a reply. The cache's batches go to the socket as they are, between the pieces of everything else. */
final class ReplyWriter extends ByteBufferAccessor {
    /** Batches that belong after this many of the other bytes. */
    private record Insert(int at, Chunks chunks) {}

    private final List<Insert> inserts = new ArrayList<>();

    private ReplyWriter(int capacity) {
        super(ByteBuffer.allocate(capacity));
    }

    static void write(Channel channel, RequestHeader request, short version, ApiMessage reply) {
        ResponseHeader header = request.toResponseHeader();
        ObjectSerializationCache strings = new ObjectSerializationCache();
        MessageSizeAccumulator size = new MessageSizeAccumulator();
        header.data().addSize(size, strings, header.headerVersion());
        reply.addSize(size, strings, version);

        ReplyWriter out = new ReplyWriter(Integer.BYTES + size.sizeExcludingZeroCopy());
        out.writeInt(size.totalSize());
        header.data().write(out, strings, header.headerVersion());
        reply.write(out, strings, version);
        out.send(channel);
    }

    @Override
    public void writeRecords(BaseRecords records) {
        if (records.sizeInBytes() > 0) {
            inserts.add(new Insert(buffer().position(), (Chunks) records));
        }
    }

    private void send(Channel channel) {
        int length = buffer().position();
        ByteBuf rest = channel.alloc().ioBuffer(length).writeBytes(buffer().array(), 0, length);
        for (Insert insert : inserts) {
            write(channel, rest.readRetainedSlice(insert.at - rest.readerIndex()));
            insert.chunks.forEach(chunk -> write(channel, chunk.bytes.retainedDuplicate()));
        }
        write(channel, rest);
    }

    private static void write(Channel channel, ByteBuf bytes) {
        var unused = channel.write(bytes, channel.voidPromise());
    }
}
