package braid.topic;

import braid.host.Loop;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.protocol.Deadlines;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.ShardProtocol.BarParts;
import braid.shard.ShardProtocol.BarredParts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends batches until they are saved. To each shard it sends one at a time, as a sparse session demands.
 *
 * <p>A shard that has been out of touch may have taken newer writes. So a <em>late</em> batch that might be withdrawn is not
 * sent. The shard is asked to bar it, and what becomes of it then is up to the intake.
 */
final class Forwarder {
    private static final long STALL_MICROS = 800_000;
    private static final long MIN_PAUSE_MICROS = 10_000;

    private static final long ASK_PAUSE_MICROS = 50_000;

    /** Longer than a failover. */
    private static final long LIFE_MICROS = 2_500_000;

    private static final long LONGEST_LIFE_MICROS = 16 * LIFE_MICROS;

    /** When a round was made that this leader has found in the registers. */
    static final long LONG_AGO = Long.MIN_VALUE / 2;

    private static final class Queue {
        final ArrayDeque<Batch> batches = new ArrayDeque<>();
        Loop.Timer retry = () -> {};

        /** When the first batch was first sent. */
        long since;

        long sentAt;

        /** Until when no newer write can have passed the batches, and the same if the first turns out to be saved. */
        long inOrderAt = Long.MAX_VALUE;

        long inOrderIfSaved;

        /** Whether the shard has been asked for a bar, and has not declined. */
        boolean isInDoubt;

        boolean isAsking;
    }

    private final Loop loop;
    private final Leaders leaders;
    private final int intake;
    private final Consumer<Batch> proxy;
    private final IntPredicate mayWithdraw;
    private final BiConsumer<Integer, BarredParts> onBarred;
    private final Map<Integer, Queue> byShard = new TreeMap<>();
    private final Map<Integer, Deadlines> deadlines = new TreeMap<>();
    private long lifeMicros = LIFE_MICROS;

    /** {@code mayWithdraw} and {@code onBarred} take a shard. */
    Forwarder(
            NodeContext context,
            int intake,
            Consumer<Batch> proxy,
            IntPredicate mayWithdraw,
            BiConsumer<Integer, BarredParts> onBarred) {
        this.loop = context.loop();
        this.leaders = context.leaders();
        this.intake = intake;
        this.proxy = proxy;
        this.mayWithdraw = mayWithdraw;
        this.onBarred = onBarred;
    }

    void add(List<Batch> batches, long madeAt) {
        List<Queue> begun = new ArrayList<>();
        for (Batch batch : batches) {
            Queue queue = byShard.computeIfAbsent(batch.shard(), shard -> new Queue());
            queue.batches.add(batch);
            queue.inOrderAt = Math.min(queue.inOrderAt, madeAt);
            if (queue.batches.size() == 1) {
                queue.since = loop.nowMicros();
                begun.add(queue);
            }
        }
        begun.forEach(this::send);
    }

    /** Gives the next batches longer, until one is saved quickly, so that slow disks cannot have them all withdrawn. */
    void lengthenLife() {
        lifeMicros = Math.min(2 * lifeMicros, LONGEST_LIFE_MICROS);
    }

    /** Returns the shards that have barred their batches, or may have. */
    BitSet inDoubt() {
        BitSet shards = new BitSet();
        byShard.forEach((shard, queue) -> shards.set(shard, queue.isInDoubt));
        return shards;
    }

    /** Returns whether the answer says that a waiting batch can never be saved, as its shard has a later one. */
    boolean isPassed(Ack ack) {
        return queueAwaiting(ack) != null
                && ack.failure() != null
                && ack.failure().code() == ErrorCode.CONFLICT;
    }

    /** Returns whether the answer says that a waiting batch is saved. */
    boolean onAnswer(Ack ack) {
        Queue queue = queueAwaiting(ack);
        if (queue == null) {
            return false;
        }
        deadlinesOf(ack.shard()).onAck(ack, queue.sentAt);
        // A shard forgets a permanent session's answers but not its last number, so that refusal is of a repeat.
        if (ack.failure() != null && ack.failure().code() != ErrorCode.WRITER_FORGOTTEN) {
            queue.isInDoubt = ack.failure().code() == ErrorCode.CLOSED;
            sendAfter(
                    queue,
                    Math.max(MIN_PAUSE_MICROS, ack.failure().toException().retryAfterMillis() * 1000L));
            return false;
        }
        queue.batches.remove();
        lifeMicros = Math.max(LIFE_MICROS, 4 * Math.min(lifeMicros / 4, loop.nowMicros() - queue.inOrderAt));
        queue.inOrderAt = queue.inOrderIfSaved;
        if (queue.batches.isEmpty()) {
            queue.retry.cancel();
            byShard.remove(ack.shard());
        } else {
            queue.since = loop.nowMicros();
            send(queue);
        }
        return true;
    }

    /** Returns whether a shard has yet to save a batch with this number or a lower one. */
    boolean holds(int shard, long number) {
        Queue queue = byShard.get(shard);
        return queue != null && queue.batches.element().number() <= number;
    }

    /** Returns the shards that have not saved a batch which they were sent by this time. */
    BitSet waitingSince(long time) {
        BitSet shards = new BitSet();
        byShard.forEach((shard, queue) -> shards.set(shard, queue.since <= time));
        return shards;
    }

    /** Sends again whatever is under way, since it may have gone to a node that was lost. */
    void resend() {
        byShard.values().forEach(queue -> sendAfter(queue, MIN_PAUSE_MICROS));
    }

    void close() {
        byShard.values().forEach(queue -> queue.retry.cancel());
        byShard.clear();
    }

    private @Nullable Queue queueAwaiting(Ack ack) {
        Queue queue = byShard.get(ack.shard());
        return queue != null && !queue.isInDoubt && queue.batches.element().number() == ack.number() ? queue : null;
    }

    private void send(Queue queue) {
        Batch first = queue.batches.element();
        boolean isLate = loop.nowMicros() - queue.inOrderAt > lifeMicros;
        queue.isInDoubt = queue.isInDoubt || (isLate && mayWithdraw.test(first.shard()));
        if (!queue.isInDoubt) {
            queue.inOrderIfSaved = isLate ? queue.inOrderAt : loop.nowMicros();
            sendAfter(queue, STALL_MICROS);
            queue.sentAt = loop.nowMicros();
            proxy.accept(first.until(deadlinesOf(first.shard()).next()));
        } else if (!queue.isAsking) {
            queue.isAsking = true;
            askForBar(
                    queue,
                    new BarParts(
                            first.shard(),
                            intake,
                            first.number(),
                            queue.batches.getLast().number()));
        }
    }

    private void askForBar(Queue queue, BarParts request) {
        BooleanSupplier isCurrent = () -> byShard.get(request.shard()) == queue;
        Futures.whenDone(
                loop,
                leaders.callOnceByAnyWay(request).whenCompleteAsync((bar, failure) -> {}, loop),
                bar -> {
                    if (isCurrent.getAsBoolean() && bar.through() >= request.first()) {
                        onBarred.accept(request.shard(), bar);
                    } else if (isCurrent.getAsBoolean()) {
                        queue.isAsking = false;
                        queue.isInDoubt = false;
                        queue.inOrderAt = loop.nowMicros();
                        send(queue);
                    }
                },
                refusal -> {
                    if (isCurrent.getAsBoolean()) {
                        queue.isAsking = false;
                        sendAfter(queue, ASK_PAUSE_MICROS);
                    }
                });
    }

    private Deadlines deadlinesOf(int shard) {
        return deadlines.computeIfAbsent(shard, unused -> new Deadlines(loop));
    }

    private void sendAfter(Queue queue, long micros) {
        queue.retry.cancel();
        queue.retry = loop.schedule(micros, () -> send(queue));
    }
}
