package braid.kafka.connection;

import braid.host.real.FrameReader;
import braid.host.real.MemoryBudget;
import braid.host.real.OutputMeter;
import braid.host.real.Sockets;
import braid.kafka.Apis;
import braid.kafka.Broker;
import braid.kafka.fetch.Claims;
import braid.kafka.fetch.FetchSession;
import braid.kafka.fetch.FetchTurns;
import braid.kafka.produce.Departure;
import braid.kafka.produce.KeyOrder;
import braid.kafka.produce.Leftovers;
import braid.kafka.produce.ProducerHandover;
import braid.kafka.produce.SentAnswers;
import braid.kafka.produce.StuckWrites;
import braid.kafka.produce.WriteHead;
import braid.kafka.produce.WriteQueue;
import braid.link.RequestBoundary;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.server.WriteScope;
import braid.wire.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. Requests take effect and are answered in the order in which they came. The next one starts
 * when the last is answered, or has said that its place in that order is safe. Netty calls its handlers on a socket
 * thread, and they pass everything to the frontend's loop.
 */
public final class KafkaConnection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int REQUEST_BYTES = 8 << 20;

    /** Kafka's limit, up to which sarama and others fill a write. A node takes that much only in a third of its budget. */
    private static final int WRITE_BYTES = 100 << 20;

    /** With this much unanswered, the socket is left unread. */
    private static final int BACKLOG_BYTES = 8 << 20;

    private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

    /** About what a request's field takes once it is an object, with its part of the reply. */
    private static final int FIELD_BYTES = 64;

    /** How often a connection that waits for memory looks again. */
    private static final long RECHECK_MILLIS = 20;

    /** How long an evicted producer may go on sending, so that it comes to read its answers rather than a reset. */
    private static final long LINGER_SECONDS = 5;

    /** As at a Kafka broker. A proxy can keep a connection alive whose client is long gone. */
    private static final int IDLE_SECONDS = 600;

    private static final String NEEDED = ", and others needed the memory";

    private static final class Exchange {
        final Head head;
        final int bytes;
        final List<Runnable> lastChecks = new ArrayList<>(0);
        boolean wantsReply = true;

        @Nullable
        ApiMessage reply;

        Exchange(Head head, int bytes) {
            this.head = head;
            this.bytes = bytes;
        }
    }

    public final Claims claims = new Claims();
    public final FetchTurns fetchTurns = new FetchTurns();
    public final FetchSession fetchSession;
    public final SentAnswers answers = new SentAnswers();
    public final WriteScope scope;
    public final WriteQueue writes;
    public final ProducerHandover handover;
    public final Departure departure;
    public final Login login;
    public long id;

    /** The id with which a consumer was told to join its group, until it does. */
    public String offeredMemberId = "";

    public long offeredAt;

    /** Unless 0, its member was told that it has no partitions, and is to join again at this time. */
    public long idleUntil;

    /** The name that the client gave for its software, if any. */
    public String software = "";

    public boolean isLibrdkafka;

    private final Broker broker;
    public final Channel channel;
    private final String host;
    private final MemoryBudget budget;
    private final Queue<ByteBuffer> waiting = new ConcurrentLinkedQueue<>();
    private final ArrayDeque<Exchange> started = new ArrayDeque<>();
    private final AtomicLong backlogBytes = new AtomicLong();
    private final MemoryBudget.Share unfinished;

    /** Whole requests that have not started or are parked. A client decides how long a fetch or a join waits. */
    private final MemoryBudget.Share unanswered;

    private final MemoryBudget.Share remembered;
    private final ReadThrottle.Lane lane;
    private final Leftovers leftovers;
    private final StuckWrites.Ledger ledger;

    /** The table and token of its last write. A request is admitted before it is read, so that stands for the next. */
    private volatile String account = "";

    private @Nullable Exchange exclusive;
    /** Set once the connection has closed. Whoever keeps it does not keep the connection. */
    public final AtomicBoolean hasEnded = new AtomicBoolean();

    private Runnable closeListener = () -> {};
    private long claimBytes;
    private long sessionBytes;
    private boolean advancing;
    private boolean awaitingMemory;

    /** Whether its next request can start without the client's help. The time that this takes is no stall. */
    private volatile boolean waitsForNode = true;

    /** Why it is to be closed once the writes that have started are answered. */
    private @Nullable String evictedFor;

    /** Whether a request was discarded, after which no later one may take effect. */
    private volatile boolean refused;

    private final AtomicBoolean dropped = new AtomicBoolean();
    private final AtomicBoolean countedAsDropped = new AtomicBoolean();
    private boolean awaitsAnswersToWrites;

    // Only the socket's thread uses these.
    private final FrameReader frames;
    private boolean recheckScheduled;

    public KafkaConnection(Broker broker, Channel channel, String host, Login login) {
        this.fetchSession = new FetchSession(broker.loop);
        this.scope = new WriteScope(broker.context);
        this.writes = new WriteQueue(broker.context, scope);
        this.handover = new ProducerHandover(broker.context);
        this.departure = new Departure(broker.context);
        this.login = login;
        this.broker = broker;
        this.channel = channel;
        this.host = host;
        this.budget = broker.budget;
        this.unfinished = budget.newShare(channel.eventLoop(), () -> evict("its request was unfinished"))
                .chargedTo(channel);
        this.unanswered = budget.newShare(channel.eventLoop(), () -> evict("its requests were waiting"))
                .chargedTo(channel);
        this.remembered = budget.newShare(channel.eventLoop(), () -> cutOff("it had asked for many partitions"))
                .chargedTo(channel);
        this.frames = new FrameReader(unfinished, (int)
                Math.max(REQUEST_BYTES, Math.min(WRITE_BYTES, budget.ampleLimit() / 3)));
        this.ledger = broker.stuckWrites
        .new Ledger(
                writes,
                budget.newShare(channel.eventLoop(), this::evictStuckWrites)
                        .waitingForTheCluster()
                        .chargedTo(channel));
        this.lane = broker.inflow.new Lane(frames);
        this.leftovers = new Leftovers(channel, frames);
        channel.config()
                .setRecvByteBufAllocator(
                        leftovers.pace(lane.limit(channel.config().getRecvByteBufAllocator())));
        if (!login.isDone()) {
            channel.pipeline().addLast(login.limit(this, broker.loop));
        }
        channel.pipeline()
                .addLast(new OutputMeter(budget, channel, () -> cutOff("it did not take its reply")))
                .addLast(new IdleStateHandler(0, 0, IDLE_SECONDS), this);
        channel.closeFuture().addListener(closed -> {
            frames.discard();
            unfinished.close();
            broker.loop.execute(this::onClosed);
        });
    }

    /** To be called on the frontend's loop, before any request starts. Only one that must log in is also made there. */
    public void begin() {
        id = broker.loop.random().nextLong();
        if (channel.eventLoop().inEventLoop()) {
            readIfRoom();
        } else {
            channel.eventLoop().execute(this::readIfRoom);
        }
    }

    public String host() {
        return host;
    }

    /** See {@link Call#client}. */
    long clientOf(Head head) {
        byte[] name = Utils.utf8(login.caller().owner + "/" + host + "/" + head.clientId());
        return KeyOrder.HASH.hash(name, 0, name.length, 0);
    }

    public boolean isOpen() {
        return channel.isActive();
    }

    /** Returns whether the client has closed its end. Its socket may stay open until its {@link Leftovers} are read. */
    public boolean hasClientLeft() {
        return !isOpen() || leftovers.wereHeldBack();
    }

    /** Lets a following produce request start before the present one is answered. */
    public void letNextStart() {
        exclusive = null;
        advance();
    }

    /** Counts what is kept for the partitions that this connection has asked for. */
    public void onClaims(long bytes) {
        claimBytes = bytes;
        remembered.set(claimBytes + sessionBytes);
    }

    public void onFetchSession(long bytes) {
        if (bytes != sessionBytes) {
            sessionBytes = bytes;
            remembered.set(claimBytes + sessionBytes);
        }
    }

    /** Says that the present request writes, and whether its sender expects an answer. */
    public void onWrite(String topic, boolean wantsReply) {
        account = accountOf(topic);
        started.getLast().wantsReply = wantsReply;
        awaitsAnswersToWrites = wantsReply;
        scope.setOutlastsPauses(leftovers.mustBeSaved());
    }

    /** Lets the present request amend its reply when that is about to leave, which may be long after it was made. */
    public void beforeReply(Runnable check) {
        started.getLast().lastChecks.add(check);
    }

    /** Returns whether the client expects answers to its writes, so that they end with its connection. */
    public boolean awaitsAnswers() {
        return awaitsAnswersToWrites;
    }

    /** Calls back if the connection closes before the next request starts, so that the present one can stop waiting. */
    public void whenClosed(Runnable listener) {
        closeListener = listener;
    }

    /** Any thread may call. */
    public void drop(String why) {
        hangUp(why, () -> {
            var unused = channel.close();
        });
    }

    /** Sends the client away. But after a mere pause, what a producer with acks=0 has sent is saved unless it has moved on. */
    public void onTrouble(BraidException why) {
        if (!scope.outlastsTrouble()) {
            drop(why.getMessage());
            return;
        }
        scope.holdFor(() -> handover.mayGoOnAfterPause().thenAccept(mayGoOn -> {
            if (!mayGoOn || !leftovers.mustBeSaved()) {
                scope.withdraw(why);
                drop(why.getMessage());
            }
        }));
    }

    /** Tells the operator what a producer with acks=0 cannot be told. */
    public void reportLoss(String why) {
        broker.context.onProducerDropped();
        broker.loop.execute(() -> broker.complaints.log(this, "writes with acks=0, and may have lost records: " + why));
    }

    /** A producer that is hung up on writes on elsewhere, so what it has sent here must first be past saving. */
    private void hangUp(String why, Runnable close) {
        if (leftovers.mustBeSaved() && !countedAsDropped.getAndSet(true)) {
            reportLoss(why);
        }
        if (!channel.isOpen()) {
            return;
        }
        discardWaiting();
        if (!dropped.getAndSet(true)) {
            broker.loop.execute(() -> broker.complaints.log(this, "was disconnected: " + why));
        }
        if (handover.hasWritten()) {
            broker.loop.execute(() -> {
                scope.withdraw(new BraidException(ErrorCode.UNAVAILABLE, "The producer was disconnected: " + why));
                var unused = scope.lapsed().thenRun(close);
            });
        } else {
            close.run();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        boolean any = false;
        handover.onBytes(input.readableBytes());
        lane.onBytes(input.readableBytes());
        try {
            for (byte[] frame; !refused && isOpen() && (frame = frames.next(input)) != null; any = true) {
                requireSize(frame, frame.length);
                lane.onWhole(frame.length);
                backlogBytes.addAndGet(frame.length + REQUEST_OVERHEAD_BYTES);
                unanswered.add(frame.length + REQUEST_OVERHEAD_BYTES);
                ByteBuffer request = ByteBuffer.wrap(frame);
                if (isWrite(request)) {
                    handover.onWrite();
                    leftovers.onWrite(request);
                }
                waiting.add(request);
            }
            if (frames.declaredLength() > REQUEST_BYTES && frames.arrivedBytes() >= Short.BYTES) {
                requireSize(frames.peek(Short.BYTES), frames.declaredLength());
            }
        } catch (MalformedException tooLong) {
            drop(String.valueOf(tooLong.getMessage()));
        }
        if (any) {
            broker.loop.execute(this::advance);
        }
        readIfRoom();
    }

    private static void requireSize(byte[] start, int length) {
        if (length > REQUEST_BYTES && !isWrite(ByteBuffer.wrap(start))) {
            throw new MalformedException("a frame has " + length + " bytes; the limit is " + REQUEST_BYTES);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && (backlogBytes.get() == 0 || !channel.isWritable())) {
            Sockets.closeNow(channel);
        }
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
        } else if (Sockets.isOtherSidesFault(cause)) {
            drop(cause.toString());
        } else {
            fail(cause);
        }
    }

    /** Kafka's protocol has no answer that fits every request. */
    private void fail(Throwable failure) {
        discardWaiting();
        drop(RequestBoundary.refusalFor(broker.loop, failure).getMessage());
    }

    /** Under pressure each client gets one request at a time, and a large one waits in its socket. None is refused. */
    private void readIfRoom() {
        int arriving = frames.declaredLength();
        boolean room = lane.isInTurn() || hasRoomFor(arriving);
        if (!room && waitsForNode && !lane.hasLostTurn()) {
            unfinished.onProgress();
            unanswered.onProgress();
        }
        channel.config().setAutoRead(room);
        handover.onReading(room, arriving > 0);
        if ((!room || lane.isInTurn()) && !recheckScheduled && isOpen()) {
            recheckScheduled = true;
            Runnable recheck = () -> {
                recheckScheduled = false;
                lane.look();
                readIfRoom();
            };
            var unused = channel.eventLoop().schedule(recheck, RECHECK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private boolean hasRoomFor(int arriving) {
        long backlog = backlogBytes.get();
        if (broker.stuckWrites.areMany()
                && (backlog > 0 || arriving > MemoryBudget.SMALL_BYTES)
                && isForAStuckTable(backlog)) {
            return false;
        }
        if (backlog == 0) {
            return arriving <= MemoryBudget.SMALL_BYTES
                    || (budget.admitsInTurn(account, arriving) && lane.admits(account));
        }
        return backlog < BACKLOG_BYTES
                && !budget.isCrowded()
                && broker.inflow.admitsAnother(arriving)
                && budget.admitsInTurn(account, backlog + arriving);
    }

    private boolean isForAStuckTable(long backlog) {
        String topic = WriteHead.firstTopicOf(frames.peek(WriteHead.BYTES));
        return topic != null
                ? broker.stuckWrites.include(accountOf(topic))
                : backlog > 0 && broker.stuckWrites.include(account);
    }

    private String accountOf(String topic) {
        return (topic.length() > Caller.MAX_NAME_CHARS ? "" : topic) + " " + MemoryBudget.tokenOf(channel);
    }

    /** Counts memory of the present write, and returns what gives it back. */
    public Runnable countWrite(long bytes) {
        return ledger.count(account, bytes, awaitsAnswersToWrites);
    }

    private void evictStuckWrites() {
        cutOff("its writes waited for a shard without a majority");
        broker.loop.execute(ledger::end);
    }

    /** Frees what has not started. A write that has is answered first, or its producer would send it again. */
    private void evict(String why) {
        refuseMore();
        frames.discard();
        unfinished.close();
        broker.loop.execute(() -> {
            evictedFor = why;
            advance();
        });
    }

    private void closeIfEvicted() {
        String why = evictedFor;
        if (why == null) {
            return;
        }
        boolean mayBeParked = !started.isEmpty() && !isWriting();
        if (!awaitsAnswersToWrites || mayBeParked) {
            evictedFor = null;
            cutOff(why);
        } else if (started.isEmpty()) {
            evictedFor = null;
            hangUp(why + NEEDED, this::closeAfterReplies);
        }
    }

    private void closeAfterReplies() {
        var unused = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(written -> {
            var unusedEnd = ((DuplexChannel) channel).shutdownOutput();
        });
        var unusedToo = channel.eventLoop().schedule(() -> Sockets.closeNow(channel), LINGER_SECONDS, TimeUnit.SECONDS);
    }

    private void cutOff(String why) {
        discardWaiting();
        hangUp(why + NEEDED, () -> Sockets.closeNow(channel));
    }

    private void discardWaiting() {
        refuseMore();
        broker.loop.execute(handover::end);
    }

    private void refuseMore() {
        refused = true;
        waiting.clear();
        unanswered.close();
        lane.end();
    }

    private boolean isWriting() {
        return !started.isEmpty() && started.getLast().head.key() == Apis.PRODUCE;
    }

    private void onClosed() {
        hasEnded.set(true);
        if (!refused && started.isEmpty() && waiting.isEmpty()) {
            departure.onOrderlyClose(id);
        }
        if (awaitsAnswersToWrites) {
            scope.withdraw(
                    new BraidException(ErrorCode.UNAVAILABLE, "The producer has gone, and will send this again."));
        }
        broker.forget(this);
        login.end();
        remembered.close();
        ledger.end();
        closeListener.run();
        fetchSession.close();
        advance();
    }

    /** Requests that came before the end of the connection still count: with acks=0 a producer waits for nothing. */
    private void advance() {
        if (advancing) {
            return;
        }
        advancing = true;
        try {
            sendReplies();
            if (!isOpen()) {
                // Nobody will take their answers, and they would only keep live clients waiting.
                waiting.removeIf(frame -> !isWrite(frame) && !broker.lookups.admits(frame.capacity()));
                if (leftovers.mustBeSaved()) {
                    unanswered.onProgress(); // They wait for the node alone.
                }
            }
            // The queue is polled before the flag is read, so that nothing starts after a request that was discarded.
            for (ByteBuffer next; mayStart(waiting.peek()) && (next = waiting.poll()) != null && !refused; ) {
                start(next);
                sendReplies();
            }
            waitsForNode = channel.isWritable() && (started.isEmpty() || isWriting());
            if (!waitsForNode && isOpen()) {
                lane.endTurn();
            }
            closeIfEvicted();
            if (!isOpen() && waiting.isEmpty()) {
                unanswered.close();
                lane.end();
                if (started.isEmpty()) {
                    handover.end();
                }
            }
        } catch (RuntimeException failure) {
            fail(failure);
        } finally {
            advancing = false;
        }
    }

    /** Only writes overlap. A fetch's reply borrows from the cache, so it must not wait behind another. */
    private boolean mayStart(@Nullable ByteBuffer frame) {
        if (frame == null) {
            return false;
        }
        boolean writes = isWrite(frame);
        return (started.isEmpty() || (writes && exclusive == null))
                && (channel.isWritable() || !isOpen())
                && hasMemoryFor(frame.capacity(), writes);
    }

    public static boolean isWrite(ByteBuffer frame) {
        return frame.remaining() >= Short.BYTES && frame.getShort(0) == Apis.PRODUCE;
    }

    private boolean hasMemoryFor(int requestBytes, boolean writes) {
        boolean admitted = writes ? budget.admitsInTurn(account, requestBytes) : broker.lookups.admits(requestBytes);
        if (!admitted && !awaitingMemory) {
            awaitingMemory = true;
            broker.loop.schedule(RECHECK_MILLIS * 1000, () -> {
                awaitingMemory = false;
                advance();
            });
        }
        return admitted;
    }

    private void start(ByteBuffer frame) {
        lane.onStarted(frame.capacity());
        Exchange exchange = new Exchange(broker.apis.readHead(frame), frame.capacity() + REQUEST_OVERHEAD_BYTES);
        started.add(exchange);
        remembered.onProgress();
        exclusive = exchange;
        closeListener = () -> {};
        RequestReader body = new RequestReader(frame);
        CompletableFuture<? extends ApiMessage> answer = broker.apis.answer(broker, this, exchange.head, body);
        introduce(exchange.head);
        account(exchange, body.fields(), answer);
        var unused = answer.whenComplete((reply, failure) -> {
            if (failure != null) {
                fail(failure);
                return;
            }
            exchange.reply = reply;
            introduce(exchange.head);
            if (exclusive == exchange) {
                exclusive = null;
            }
            advance();
        });
    }

    private void introduce(Head head) {
        if (login.isDone()) {
            handover.introduce(() -> clientOf(head));
        }
    }

    /** Counts a request that has started until its answer. Only one that is parked ends with its connection. */
    private void account(Exchange exchange, int fields, CompletableFuture<?> answer) {
        long bytes = exchange.bytes + (long) fields * FIELD_BYTES;
        if (Apis.PARKING.contains(exchange.head.key())) {
            unanswered.add(bytes - exchange.bytes);
            var unused = answer.whenComplete((reply, failure) -> unanswered.add(-bytes));
            return;
        }
        unanswered.add(-exchange.bytes);
        if (exchange.head.key() == Apis.PRODUCE) {
            Runnable giveBack = countWrite(bytes);
            var unused = answer.whenComplete((reply, failure) -> giveBack.run());
        } else {
            broker.lookups.countUntil(answer, bytes + (long) fields * Lookups.CALL_BYTES / 2); // A partition has two.
        }
    }

    private void sendReplies() {
        boolean answered = false;
        boolean written = false;
        for (Exchange next = started.peek(); next != null && next.reply != null; next = started.peek()) {
            started.remove();
            answered = true;
            if (next.head.key() == Apis.PRODUCE) {
                handover.onAnswer();
            }
            backlogBytes.addAndGet(-next.bytes);
            if (next.wantsReply && !hasClientLeft()) {
                next.lastChecks.forEach(Runnable::run);
                write(ReplyWriter.encode(channel.alloc(), next.head, next.reply));
                written = true;
            }
        }
        if (written) {
            channel.flush();
        }
        if (answered && !channel.config().isAutoRead()) {
            channel.eventLoop().execute(this::readIfRoom);
        }
    }

    private void write(ByteBuf reply) {
        ChannelPromise taken = channel.newPromise().addListener(outcome -> {
            if (!outcome.isSuccess() && isOpen()) {
                channel.pipeline().fireExceptionCaught(outcome.cause());
            }
        });
        var unused = channel.write(reply, taken);
    }
}
