package braid.kafka;

import braid.link.Futures;
import braid.server.Room;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. Requests take effect and are answered in the order in which they came. The next one starts
 * when the last is answered, or has said that its place in that order is safe. Netty calls its handlers on a socket
 * thread, and they pass everything to the door's loop.
 */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int REQUEST_BYTES = 8 << 20;

    /** With this much unanswered, the socket is left unread. */
    private static final int BACKLOG_BYTES = 8 << 20;

    private static final int REQUEST_OVERHEAD_BYTES = 8 << 10;

    /** A connection may have this much unanswered whatever the others have, so that heartbeats and fetches go on. */
    private static final int ASSURED_BYTES = 32 << 10;

    /** Cuts the input into requests, and accounts for the buffer of the one that is unfinished. */
    private final class Framer extends LengthFieldBasedFrameDecoder {
        Framer() {
            super(REQUEST_BYTES, 0, 4, 0, 4);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
            super.channelRead(context, input);
            arriving.set(internalBuffer().capacity());
            broker.arriving.makeWay();
        }
    }

    private static final class Exchange {
        final Head head;
        final int bytes;
        boolean wantsReply = true;

        @Nullable
        ApiMessage reply;

        Exchange(Head head, int bytes) {
            this.head = head;
            this.bytes = bytes;
        }
    }

    final Claims claims = new Claims();
    final Login login;

    /** The id with which a consumer was told to join its group, until it does. */
    String offeredMemberId = "";

    private final Broker broker;
    private final SocketChannel channel;
    private final String host;
    private final ArrayDeque<ByteBuffer> waiting = new ArrayDeque<>();
    private final ArrayDeque<Exchange> started = new ArrayDeque<>();
    private final Room.Share arriving;
    private final Room.Share unanswered;
    private final Room.Share unsent;
    private @Nullable Exchange exclusive;
    private long backlogBytes;
    private boolean advancing;

    /** Whether a request was discarded, after which no later one may take effect. Only the socket's thread uses it. */
    private boolean refused;

    Connection(Broker broker, SocketChannel channel, String host, Login login) {
        this.login = login;
        this.broker = broker;
        this.channel = channel;
        this.host = host;
        this.arriving =
                broker.arriving.newShare(() -> drop("its request was unfinished, and others needed the memory"));
        this.unanswered = broker.unanswered.newShare(() -> {});
        this.unsent = broker.unsent.newShare(() -> drop("it did not take its reply, and others needed the memory"));
        if (!login.isDone()) {
            channel.pipeline().addLast(login.limit(this, broker.loop));
        }
        channel.pipeline().addLast(new Framer(), this);
        channel.closeFuture().addListener(closed -> broker.loop.execute(this::onClosed));
        channel.config().setAutoRead(true);
    }

    String host() {
        return host;
    }

    boolean isOpen() {
        return channel.isActive();
    }

    /** Lets a following produce request start before the present one is answered. */
    void letNextStart() {
        exclusive = null;
        advance();
    }

    /** Leaves the present request unanswered, as its sender expects. */
    void skipReply() {
        started.getLast().wantsReply = false;
    }

    /** Any thread may call. */
    void drop(String why) {
        if (channel.isOpen()) {
            broker.loop.execute(() -> broker.complaints.log(this, "was disconnected: " + why));
            var unused = channel.close();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        refused |= broker.unanswered.isFull() && unanswered.bytes() + frame.readableBytes() > ASSURED_BYTES;
        if (refused) {
            drop("the door has too many unanswered requests");
            return;
        }
        byte[] request = ByteBufUtil.getBytes(frame);
        unanswered.add(request.length);
        broker.loop.execute(() -> {
            waiting.add(ByteBuffer.wrap(request));
            backlogBytes += request.length + REQUEST_OVERHEAD_BYTES;
            advance();
        });
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            broker.loop.execute(this::advance);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException) {
            var unused = channel.close();
        } else {
            drop(cause.toString());
        }
    }

    private void onClosed() {
        broker.forget(this);
        login.end();
        arriving.close();
        unsent.close();
        advance();
        // Its requests may still be at work, and one that fails is never answered.
        broker.loop.schedule(unanswered.bytes() > 0 ? Broker.CALL_TIMEOUT.toNanos() / 1000 : 0, unanswered::close);
    }

    /** Requests that came before the end of the connection still count: with acks=0 a producer waits for nothing. */
    private void advance() {
        if (advancing) {
            return;
        }
        advancing = true;
        try {
            sendReplies();
            while (!waiting.isEmpty() && mayStart(waiting.peek())) {
                start(waiting.remove());
                sendReplies();
            }
            channel.config()
                    .setAutoRead(backlogBytes == 0 || (backlogBytes < BACKLOG_BYTES && !broker.unanswered.isCrowded()));
        } catch (RuntimeException malformed) {
            waiting.clear();
            drop(malformed.toString());
        } finally {
            advancing = false;
        }
    }

    /** Only writes overlap. A fetch's reply borrows from the cache, so it must not wait behind another. */
    private boolean mayStart(ByteBuffer frame) {
        boolean overlaps = exclusive == null && frame.remaining() >= Short.BYTES && frame.getShort(0) == Apis.PRODUCE;
        return (started.isEmpty() || overlaps) && (channel.isWritable() || !isOpen());
    }

    private void start(ByteBuffer frame) {
        Exchange exchange = new Exchange(broker.apis.readHead(frame), frame.capacity());
        started.add(exchange);
        exclusive = exchange;
        CompletableFuture<? extends ApiMessage> answer = broker.apis.answer(broker, this, exchange.head, frame);
        var unused = answer.whenComplete((reply, failure) -> {
            if (failure != null) {
                drop(Futures.cause(failure).toString());
                return;
            }
            exchange.reply = reply;
            if (exclusive == exchange) {
                exclusive = null;
            }
            advance();
        });
    }

    private void sendReplies() {
        boolean written = false;
        for (Exchange next = started.peek(); next != null && next.reply != null; next = started.peek()) {
            started.remove();
            backlogBytes -= next.bytes + REQUEST_OVERHEAD_BYTES;
            unanswered.add(-next.bytes);
            if (next.wantsReply && isOpen()) {
                write(ReplyWriter.encode(channel.alloc(), next.head, next.reply));
                written = true;
            }
        }
        if (written) {
            channel.flush();
        }
    }

    private void write(ByteBuf reply) {
        int bytes = reply.readableBytes();
        unsent.add(bytes);
        ChannelPromise taken = channel.newPromise().addListener(outcome -> {
            unsent.add(-bytes);
            if (!outcome.isSuccess() && isOpen()) {
                channel.pipeline().fireExceptionCaught(outcome.cause());
            }
        });
        var unused = channel.write(reply, taken);
    }
}
