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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Takes the batches of all idempotent producers to their intakes, in at most one request for each turn of the loop.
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

    /** A request of up to this size is sent beyond that. */
    private static final long SMALL_BYTES = KafkaProtocol.PRODUCE_BYTES / 16;

    /** A table with more than this unsaved is flooding. */
    private static final long FLOOD_BYTES = KafkaProtocol.PRODUCE_BYTES;

    /** With so many requests unanswered, an intake is no quicker for more. */
    private static final int SENT_REQUESTS = 32;

    /**
     * Requests are this far apart for each one that is unanswered. So they grow with the load, and yet keep coming while a round is
     * committed. If they waited for its answers, they would miss the next round too.
     */
    private static final long SPACING_MICROS = 100;

    private static final long STALL_PAUSE_MICROS = 50_000;

    /** Longer than a failover. */
    private static final long SILENCE_MICROS = 2_500_000;

    /** The intake of a section, or for pinned tables that of a shard. */
    private record IntakeId(int number, boolean pinned) {}

    /** The slot is that of the partition, if its table is pinned. */
    private record Entry(WriteScope errand, long slot, ProducerBatch batch, CompletableFuture<Long> result) {}

    private static final class Load {
        final List<Entry> entries = new ArrayList<>();
        long bytes;

        /** Whether its tables are flooding. Their batches share no request with other tables', which may pass it. */
        boolean flooding;

        long passedByBytes;

        boolean mayBePassedBy(ProducerBatch batch) {
            return flooding
                    && passedByBytes < KafkaProtocol.PRODUCE_BYTES
                    && entries.stream().noneMatch(entry -> entry.batch.table() == batch.table());
        }
    }

    private static final class ToIntake {
        final List<Load> unsent = new ArrayList<>();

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

        long sentAt;
        boolean isResting;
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
    private final Map<Integer, Long> unsavedByTable = new HashMap<>();
    private long unsavedBytes;
    private boolean pausing;

    Outbox(FrontendContext context, BraidClient client) {
        this.context = context;
        this.loop = context.loop();
        this.client = client;
    }

    /** Returns the batch's offset, or {@link Outcome#NO_OFFSET}. */
    CompletableFuture<Long> add(WriteScope errand, Feed feed, ProducerBatch batch) {
        Table table = feed.tables().get(0);
        Entry entry =
                new Entry(errand, table.pinned() ? table.slotOf(batch.stream()) : 0, batch, new CompletableFuture<>());
        int section = table.pinned() || KafkaProtocol.usesFirstIntake(batch.producer())
                ? 0
                : feed.homes().get(batch.stream()) / KafkaProtocol.sectionSize(feed.shards());
        enqueue(table.pinned() ? pinnedIntakeOf(entry.slot) : new IntakeId(section, false), entry);
        unsavedBytes += batch.weight();
        unsavedByTable.merge(batch.table(), batch.weight(), Long::sum);
        return entry.result.whenComplete((offset, failure) -> unsavedByTable.computeIfPresent(
                batch.table(), (id, bytes) -> bytes == batch.weight() ? null : bytes - batch.weight()));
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
        if (before.now() != shards.now()) {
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

    private void enqueue(IntakeId intake, Entry entry) {
        ProducerBatch batch = entry.batch;
        List<Load> unsent = queues.computeIfAbsent(intake, key -> new ToIntake(loop)).unsent;
        boolean flooding = unsavedByTable.getOrDefault(batch.table(), 0L) + batch.weight() > FLOOD_BYTES;
        int place = unsent.size();
        while (!flooding && place > 0 && unsent.get(place - 1).mayBePassedBy(batch)) {
            unsent.get(--place).passedByBytes += batch.weight();
        }
        Load load = place == 0 ? null : unsent.get(place - 1);
        if (load == null) {
            loop.execute(this::flush);
        }
        if (load == null || load.flooding != flooding || load.bytes + batch.weight() > KafkaProtocol.PRODUCE_BYTES) {
            load = new Load();
            load.flooding = flooding;
            unsent.add(place, load);
        }
        load.entries.add(entry);
        load.bytes += batch.weight();
    }

    /** Returns whether each producer should wait for its answers before more is taken from it. */
    boolean isCrowded() {
        return unsavedBytes > CROWDED_BYTES;
    }

    private void flush() {
        followMoves();
        queues.forEach((intake, queue) -> {
            if (queue.sent.isEmpty()) {
                queue.unsent.addAll(0, queue.late.values());
                queue.late.clear();
            }
            while (!pausing
                    && !queue.awaitsSuccessors
                    && queue.late.isEmpty()
                    && !queue.unsent.isEmpty()
                    && queue.sent.size() < (isSilent(intake, queue) ? 1 : SENT_REQUESTS)
                    && (queue.unsent.get(0).bytes <= SMALL_BYTES
                            || queue.sentBytes + queue.unsent.get(0).bytes <= SENT_BYTES)
                    && !mustRest(queue)) {
                // The deadline is fixed first, so that a pause in between is noticed.
                LeaderTime deadline = queue.deadlines.next();
                if (context.isWaking()) {
                    pause();
                } else {
                    send(intake, queue, withoutWithdrawn(queue.unsent.remove(0)), deadline);
                }
            }
            if (isSilent(intake, queue)) {
                refuseAll(intake, queue);
            } else if (intake.pinned && !queue.sent.isEmpty() && !queue.isWatched) {
                watch(queue);
            }
        });
    }

    /** Returns whether it is too soon for the next request, and if so flushes again when it is time. A full one goes at once. */
    private boolean mustRest(ToIntake queue) {
        long micros = queue.sentAt + queue.sent.size() * SPACING_MICROS - loop.nowMicros();
        if (queue.sent.isEmpty() || micros <= 0 || queue.unsent.size() > 1) {
            return false;
        }
        if (!queue.isResting) {
            queue.isResting = true;
            loop.schedule(micros, () -> {
                queue.isResting = false;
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
        queue.sentAt = sentAt;
        queue.sentBytes += load.bytes;
        if (queue.sent.isEmpty() && sentAt > queue.owedUntil) {
            queue.owingSince = sentAt;
        }
        queue.sent.add(load);
        load.entries.forEach(entry -> entry.errand.onSent(queue.deadlines.lapseAt()));
        List<ProducerBatch> batches = load.entries.stream().map(Entry::batch).toList();
        Futures.whenDone(
                loop,
                client.call(new Produce(intake.number, intake.pinned, batches, deadline))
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
