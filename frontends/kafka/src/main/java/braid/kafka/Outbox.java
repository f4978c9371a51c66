package braid.kafka;

import static java.util.Objects.requireNonNull;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.link.Futures;
import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Table;
import braid.protocol.Deadlines;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.Outcome;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.Produced;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.LeaderTime;
import braid.server.FrontendContext;
import braid.server.WriteScope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Takes the batches of all idempotent producers to their intakes, in one request for each turn of the loop.
 * An intake makes its rounds on the tick, so to wait for one here as well would only add to the wait.
 *
 * <p>Under load it makes producers wait, and never refuses. A refusal puts every later batch out of
 * turn, and a producer then resends them one at a time, which is slower than the load that caused it.
 *
 * <p>A connection's answers leave in order, so a shard that is down would hold up its producers' other partitions. A
 * section's intake refuses such batches itself. Those of pinned tables are refused here, once their shard is <em>silent</em>.
 */
final class Outbox {
    private static final long CROWDED_BYTES = 16 << 20;

    /** As much as an intake's open rounds hold, and the next. */
    private static final long SENT_BYTES = 3L * KafkaProtocol.PRODUCE_BYTES;

    /** So many requests may be unanswered at once. Further ones keep apart, so that each of an intake's rounds finds the latest batches. */
    private static final int PROMPT_REQUESTS = 8;

    private static final long APART_MICROS = 1_000;
    private static final int SENT_REQUESTS = 64;

    private static final long STALL_PAUSE_MICROS = 50_000;

    /** Longer than a failover. */
    private static final long SILENCE_MICROS = 2_500_000;

    /** The intake of a section, or for pinned tables that of a shard. */
    record IntakeId(int number, boolean pinned) {
        int shardAmong(int shards) {
            return pinned ? number : number * KafkaProtocol.sectionSize(shards);
        }
    }

    /** The slot is that of the partition, if its table is pinned. */
    private record Entry(WriteScope errand, long slot, ProducerBatch batch, CompletableFuture<Long> result) {}

    private static final class Load {
        final List<Entry> entries = new ArrayList<>();
        long bytes;
    }

    private static final class ToIntake {
        final ArrayDeque<Load> unsent = new ArrayDeque<>();

        /** By the order in which they were sent, those that came late. They go again, before all others. */
        final TreeMap<Long, Load> late = new TreeMap<>();

        final Deadlines deadlines;
        long loads;
        long sentBytes;
        final List<Load> sent = new ArrayList<>();

        /** Since when it has owed an answer and given none, or {@code Long.MAX_VALUE}. */
        long owingSince = Long.MAX_VALUE;

        /** Until when a request that has failed still counts as owed. */
        long owedUntil = Long.MIN_VALUE;

        long lastSentAt;
        boolean keepsApart;
        boolean isWatched;
        boolean awaitsSuccessors;

        ToIntake(Loop loop) {
            this.deadlines = new Deadlines(loop);
        }
    }

    private final FrontendContext context;
    private final Loop loop;
    private final BraidClient client;
    private final Map<IntakeId, ToIntake> queues = new LinkedHashMap<>();

    /** The shards that have ended and still have a queue, oldest first. */
    private final List<ShardRange> ended = new ArrayList<>();

    private ShardMap shards = ShardMap.NONE;

    private long unsavedBytes;
    private boolean pausing;

    Outbox(FrontendContext context, BraidClient client) {
        this.context = context;
        this.loop = context.loop();
        this.client = client;
    }

    /** Returns the intake at which a partition's next batch must queue. */
    IntakeId intakeOf(Feed feed, int partition) {
        Table table = feed.tables().get(0);
        return table.pinned()
                ? pinnedIntakeOf(table.slotOf(partition))
                : new IntakeId(feed.homes().get(partition) / KafkaProtocol.sectionSize(feed.shards()), false);
    }

    /** Returns the batch's offset, or {@link Outcome#NO_OFFSET}. */
    CompletableFuture<Long> add(WriteScope errand, Feed feed, ProducerBatch batch) {
        Table table = feed.tables().get(0);
        Entry entry =
                new Entry(errand, table.pinned() ? table.slotOf(batch.stream()) : 0, batch, new CompletableFuture<>());
        enqueue(intakeOf(feed, batch.stream()), entry);
        unsavedBytes += batch.weight();
        return entry.result;
    }

    private void enqueue(IntakeId intake, Entry entry) {
        ArrayDeque<Load> unsent = queues.computeIfAbsent(intake, key -> new ToIntake(loop)).unsent;
        if (unsent.isEmpty()) {
            loop.execute(this::flush);
        }
        if (unsent.isEmpty() || unsent.getLast().bytes + entry.batch.weight() > KafkaProtocol.PRODUCE_BYTES) {
            unsent.add(new Load());
        }
        unsent.getLast().entries.add(entry);
        unsent.getLast().bytes += entry.batch.weight();
    }

    /** A batch queues behind those that an ended shard has yet to answer, or it would come out of turn. */
    private IntakeId pinnedIntakeOf(long slot) {
        noteMoves();
        return new IntakeId(
                ended.stream()
                        .filter(range -> range.contains(slot))
                        .findFirst()
                        .map(ShardRange::shard)
                        .orElse(shards.now().shardAt(slot)),
                true);
    }

    private void noteMoves() {
        ShardMap before = shards;
        shards = context.shardMap();
        if (!before.equals(shards)) {
            queues.keySet().stream()
                    .filter(intake -> intake.pinned && before.isOpen(intake.number) && !shards.isOpen(intake.number))
                    .forEach(intake -> ended.add(requireNonNull(before.range(intake.number))));
            loop.execute(this::flush);
        }
    }

    /** Passes on what waits for the ended shards that owe no answer. */
    private void followMoves() {
        noteMoves();
        for (ShardRange range : List.copyOf(ended)) {
            IntakeId intake = new IntakeId(range.shard(), true);
            ToIntake queue = queues.computeIfAbsent(intake, key -> new ToIntake(loop));
            if (queue.sent.isEmpty()) {
                ended.remove(range);
                queues.remove(intake);
                Stream.concat(queue.late.values().stream(), queue.unsent.stream())
                        .flatMap(load -> load.entries.stream())
                        .forEach(entry -> enqueue(pinnedIntakeOf(entry.slot), entry));
            }
        }
    }

    private void onMoved(IntakeId intake, ToIntake queue, long place, Load load) {
        queue.late.put(place, load);
        queue.awaitsSuccessors = true;
        queue.owingSince = loop.nowMicros();
        queue.owedUntil = Long.MIN_VALUE;
        load.entries.forEach(entry -> entry.errand.onAnswered());
        Futures.whenDone(
                loop,
                context.shardsAfter(intake.number),
                map -> {
                    queue.awaitsSuccessors = false;
                    flush();
                },
                loop::fail);
    }

    /** Returns whether each producer should wait for its answers before more is taken from it. */
    boolean isCrowded() {
        return unsavedBytes > CROWDED_BYTES;
    }

    private void flush() {
        followMoves();
        queues.forEach((intake, queue) -> {
            if (queue.sent.isEmpty()) {
                queue.late.descendingMap().values().forEach(queue.unsent::addFirst);
                queue.late.clear();
            }
            while (!pausing
                    && !queue.awaitsSuccessors
                    && queue.late.isEmpty()
                    && !queue.unsent.isEmpty()
                    && queue.sent.size() < (isSilent(intake, queue) ? 1 : SENT_REQUESTS)
                    && queue.sentBytes + queue.unsent.peek().bytes <= SENT_BYTES
                    && !mustKeepApart(queue)) {
                // The deadline is fixed first, so that a pause in between is noticed.
                LeaderTime deadline = queue.deadlines.next();
                if (context.isWaking()) {
                    pause();
                } else {
                    send(intake, queue, withoutWithdrawn(queue.unsent.remove()), deadline);
                }
            }
            if (isSilent(intake, queue)) {
                refuseAll(intake, queue);
            } else if (intake.pinned && !queue.sent.isEmpty() && !queue.isWatched) {
                watch(queue);
            }
        });
    }

    private boolean mustKeepApart(ToIntake queue) {
        long early = queue.lastSentAt + APART_MICROS - loop.nowMicros();
        if (queue.sent.size() < PROMPT_REQUESTS || early <= 0) {
            return false;
        }
        if (!queue.keepsApart) {
            queue.keepsApart = true;
            loop.schedule(early, () -> {
                queue.keepsApart = false;
                flush();
            });
        }
        return true;
    }

    private boolean isSilent(IntakeId intake, ToIntake queue) {
        return intake.pinned && queue.owingSince <= loop.nowMicros() - SILENCE_MICROS;
    }

    private void watch(ToIntake queue) {
        queue.isWatched = true;
        loop.schedule(queue.owingSince + SILENCE_MICROS - loop.nowMicros(), () -> {
            queue.isWatched = false;
            flush();
        });
    }

    /** What was sent stays under way, and its answer ends the silence. The producers send the same batches again. */
    private void refuseAll(IntakeId intake, ToIntake queue) {
        List<Load> refused = new ArrayList<>(queue.unsent);
        refused.addAll(queue.late.values());
        refused.forEach(load -> unsavedBytes -= load.bytes);
        queue.unsent.clear();
        queue.late.clear();
        refused.addAll(queue.sent);
        List<Entry> waiting = refused.stream()
                .flatMap(load -> load.entries.stream())
                .filter(entry -> !entry.result.isDone())
                .toList();
        if (!waiting.isEmpty()) {
            BraidException why =
                    new BraidException(ErrorCode.UNAVAILABLE, "Shard " + intake.number + " does not answer.");
            loop.execute(() -> waiting.forEach(entry -> entry.result.completeExceptionally(why)));
        }
    }

    private void pause() {
        pausing = true;
        loop.schedule(STALL_PAUSE_MICROS, () -> {
            pausing = false;
            flush();
        });
    }

    private Load withoutWithdrawn(Load load) {
        Load wanted = new Load();
        for (Entry entry : load.entries) {
            BraidException why = entry.errand.whyWithdrawn();
            if (why == null) {
                wanted.entries.add(entry);
                wanted.bytes += entry.batch.weight();
            } else {
                unsavedBytes -= entry.batch.weight();
                loop.execute(() -> entry.result.completeExceptionally(why));
            }
        }
        return wanted;
    }

    private void send(IntakeId intake, ToIntake queue, Load load, LeaderTime deadline) {
        if (load.entries.isEmpty()) {
            return;
        }
        long place = queue.loads++;
        long sentAt = loop.nowMicros();
        queue.sentBytes += load.bytes;
        if (queue.sent.isEmpty() && sentAt > queue.owedUntil) {
            queue.owingSince = sentAt;
        }
        queue.sent.add(load);
        queue.lastSentAt = sentAt;
        load.entries.forEach(entry -> entry.errand.onSent(queue.deadlines.lapseAt()));
        List<ProducerBatch> batches = load.entries.stream().map(Entry::batch).toList();
        Futures.whenDone(
                loop,
                client.call(new Produce(intake.number, intake.pinned, batches, deadline, ""))
                        .whenComplete((produced, failure) -> {
                            queue.sentBytes -= load.bytes;
                            queue.sent.remove(load);
                            queue.owedUntil = failure == null ? Long.MIN_VALUE : loop.nowMicros() + SILENCE_MICROS;
                            if (failure == null) {
                                queue.owingSince = queue.sent.isEmpty() ? Long.MAX_VALUE : loop.nowMicros();
                            }
                            loop.execute(this::flush);
                        }),
                produced -> {
                    if (produced.wasLate()) {
                        queue.deadlines.onLate(produced.time(), sentAt);
                        queue.late.put(place, load);
                    } else {
                        queue.deadlines.onInTime(produced.time(), sentAt);
                        answer(load, produced);
                    }
                    load.entries.forEach(entry -> entry.errand.onAnswered());
                },
                refusal -> {
                    if (refusal.code() == ErrorCode.MOVED) {
                        onMoved(intake, queue, place, load);
                        return;
                    }
                    unsavedBytes -= load.bytes;
                    load.entries.forEach(entry -> entry.result.completeExceptionally(refusal));
                });
    }

    private void answer(Load load, Produced produced) {
        unsavedBytes -= load.bytes;
        for (int i = 0; i < load.entries.size(); i++) {
            Outcome outcome = produced.outcomes().get(i);
            Failure refusal = outcome.refusal();
            if (refusal == null) {
                load.entries.get(i).result.complete(outcome.offset());
            } else {
                load.entries.get(i).result.completeExceptionally(refusal.toException());
            }
        }
    }
}
