package braid.topic.producer;

import braid.host.Loop;
import braid.model.ErrorCode;
import braid.protocol.Deadlines;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends batches until they are saved. To each shard it sends one at a time, as a sparse session demands. */
final class Forwarder {
    private static final long STALL_MICROS = 800_000;
    private static final long MIN_PAUSE_MICROS = 10_000;

    private static final class Queue {
        final ArrayDeque<Batch> batches = new ArrayDeque<>();
        Loop.Timer retry = () -> {};

        /** When the first batch was first sent. */
        long since;

        long sentAt;
    }

    private final Loop loop;
    private final Consumer<Batch> proxy;
    private final Map<Integer, Queue> byShard = new TreeMap<>();
    private final Map<Integer, Deadlines> deadlines = new TreeMap<>();

    Forwarder(Loop loop, Consumer<Batch> proxy) {
        this.loop = loop;
        this.proxy = proxy;
    }

    void add(List<Batch> batches) {
        for (Batch batch : batches) {
            Queue queue = byShard.computeIfAbsent(batch.shard(), shard -> new Queue());
            queue.batches.add(batch);
            if (queue.batches.size() == 1) {
                queue.since = loop.nowMicros();
                send(queue);
            }
        }
    }

    /** Returns whether the answer says that a waiting batch can never be saved, as its shard has a later one, or has ended and lost it. */
    boolean isPassed(Ack ack) {
        return queueAwaiting(ack) != null
                && ack.failure() != null
                && (ack.failure().code() == ErrorCode.CONFLICT || ack.failure().code() == ErrorCode.MOVED);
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
            sendAfter(
                    queue,
                    Math.max(MIN_PAUSE_MICROS, ack.failure().toException().retryAfterMillis() * 1000L));
            return false;
        }
        queue.batches.remove();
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

    /** Sends again what is under way to these shards, since it may have gone to a node that was lost. */
    void resendTo(List<Integer> shards) {
        shards.stream().map(byShard::get).filter(Objects::nonNull).forEach(queue -> sendAfter(queue, MIN_PAUSE_MICROS));
    }

    void close() {
        byShard.values().forEach(queue -> queue.retry.cancel());
        byShard.clear();
    }

    private @Nullable Queue queueAwaiting(Ack ack) {
        Queue queue = byShard.get(ack.shard());
        return queue != null && queue.batches.element().number() == ack.number() ? queue : null;
    }

    private void send(Queue queue) {
        Batch first = queue.batches.element();
        sendAfter(queue, STALL_MICROS);
        queue.sentAt = loop.nowMicros();
        proxy.accept(first.until(deadlinesOf(first.shard()).next()));
    }

    private Deadlines deadlinesOf(int shard) {
        return deadlines.computeIfAbsent(shard, unused -> new Deadlines(loop));
    }

    private void sendAfter(Queue queue, long micros) {
        queue.retry.cancel();
        queue.retry = loop.schedule(micros, () -> send(queue));
    }
}
