package braid.kafka;

import braid.kafka.produce.Decoder;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.server.Frontend;
import braid.server.FrontendContext;
import braid.server.FrontendSettings;
import braid.server.Settings;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.DuplexChannel;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** Serves Kafka clients. */
public final class KafkaFrontend implements Frontend {
    /** Copying each batch to every consumer's socket is most of the work, and more than one thread can do. */
    private static final int LOOPS = 4;

    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(1 << 20, 2 << 20);

    private @Nullable Broker broker;

    @Override
    public FrontendSettings settings() {
        return Settings.KAFKA;
    }

    @Override
    public void rehearse() {
        new Apis(false).rehearse();
        Errors unused = KafkaErrors.ofReading(new BraidException(ErrorCode.UNAVAILABLE, ""));
        SimpleRecord record = new SimpleRecord(new byte[1], new byte[1]);
        new Decoder().decode(MemoryRecords.withRecords(Compression.NONE, record), 0);
    }

    @Override
    public int mostLoops() {
        return LOOPS;
    }

    /** The loop of the first connection owns the broker. The others only have sockets. */
    @Override
    public Consumer<DuplexChannel> open(FrontendContext context) {
        return channel -> {
            Broker owner = brokerFor(context, channel);
            channel.config().setAutoRead(false).setWriteBufferWaterMark(UNSENT_BYTES);
            String host = ((InetSocketAddress) channel.remoteAddress()).getHostString();
            owner.accept(channel, host);
        };
    }

    private synchronized Broker brokerFor(FrontendContext context, DuplexChannel channel) {
        broker = broker != null ? broker : new Broker(context, channel.alloc());
        return broker;
    }
}
