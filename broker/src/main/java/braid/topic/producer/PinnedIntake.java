package braid.topic.producer;

import static braid.protocol.KafkaProtocol.PRODUCE_BYTES;
import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.Catalog.Recovery;
import braid.host.Loop;
import braid.link.Futures;
import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.protocol.KafkaProtocol.Outcome;
import braid.protocol.KafkaProtocol.Produced;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.LeaderTime;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.loss.LossJudge;
import braid.shard.session.ProducerMarks;
import braid.shard.write.LeaderStopwatch;
import braid.shard.write.MarkedWrites;
import braid.shard.write.MarkedWrites.Admission;
import braid.wire.Records;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Saves the batches of idempotent Kafka producers in the partitions that pinned tables have in one shard, once and in
 * order. It runs on that shard's leader.
 *
 * <p>Unlike an {@link Intake}, it forwards nothing: one log entry holds the changes of a {@link PinnedRound}, its
 * producers' new marks and the batches' offsets. One entry is under way at a time, and the next has all that came meanwhile.
 * A repeat or a refusal is answered after an entry too, so a deposed leader gives no answer.
 *
 * <p>Each submission waits at the node's gate for its own token and tables, before it joins a round. So no wait lies between
 * the check of its deadline and its place in the log.
 */
public final class PinnedIntake {
    public static final String PREFIX = "pinned/";

    static final String HEAD = PREFIX + "head";

    /** So much may always wait. More may while the node's other pinned intakes leave room. */
    private static final long WAITING_BYTES = 4L * PRODUCE_BYTES;

    private static final long ROOM_PAUSE_MICROS = 10_000;

    /**
     * What every entry writes.
     *
     * @param uptime for how many microseconds the intake has had a leader
     * @param recoveries how many of the cluster's forced recoveries and restores it has dealt with
     */
    record Head(long uptime, int recoveries) {}

    private record Writer(String token, int table) {}

    private record Submission(
            List<ProducerBatch> batches,
            List<Writer> writers,
            Admission admission,
            long bytes,
            @Nullable LeaderTime deadline,
            List<Supplier<Outcome>> outcomes,
            CompletableFuture<Produced> answer) {}

    private final Loop loop;
    private final Catalog catalog;
    private final Shard shard;
    private final MarkedWrites writes;
    private final Supplier<ProducerSequences> storedProducers;
    private final LongSupplier sharedRoom;
    private final ArrayDeque<Submission> waiting = new ArrayDeque<>();
    private long waitingBytes;

    /** Null while an entry that was proposed earlier may still be committed, so that the registers cannot be believed. */
    private @Nullable ProducerSequences producers;

    /** The loop's time at which the uptime would have been 0. */
    private long startedAt;

    /** Whether the next round is made even without batches, to forget idle producers. */
    private boolean sweeps;

    private boolean busy;
    private boolean closed;

    public PinnedIntake(
            Loop loop,
            Catalog catalog,
            Shard shard,
            MarkedWrites writes,
            Supplier<ProducerSequences> storedProducers,
            LongSupplier sharedRoom) {
        this.loop = loop;
        this.catalog = catalog;
        this.shard = shard;
        this.writes = writes;
        this.storedProducers = storedProducers;
        this.sharedRoom = sharedRoom;
    }

    public static boolean existsIn(Shard shard) {
        return shard.registers().get(HEAD) != null;
    }

    /** An intake that nobody writes to must also give up memory that is short. */
    public void tidy() {
        if (!shard.hasRoomForProducers() && !shard.span().hasEnded()) {
            sweeps = true;
            advanceSoon();
        }
    }

    public long waitingBytes() {
        return waitingBytes;
    }

    public CompletableFuture<Produced> submit(
            List<ProducerBatch> batches, String token, @Nullable LeaderTime deadline) {
        shard.span().requireReaching(Stamps.NONE);
        long bytes = batches.stream().mapToLong(ProducerBatch::weight).sum();
        if (bytes > PRODUCE_BYTES) {
            throw new BraidException(ErrorCode.TOO_LARGE, "One request may produce " + PRODUCE_BYTES + " bytes.");
        }
        if (waitingBytes + bytes > WAITING_BYTES && bytes > sharedRoom.getAsLong()) {
            throw new BraidException(ErrorCode.OVERLOADED, "Shard " + shard.id() + " is behind with its writes.");
        }
        Map<Integer, Integer> bytesByTable = new TreeMap<>();
        batches.forEach(
                batch -> bytesByTable.merge(batch.table(), batch.changes().length(), Integer::sum));
        List<Writer> writers = bytesByTable.keySet().stream()
                .map(table -> new Writer(token, table))
                .toList();
        Admission admission = writes.admit(token, bytesByTable, this::advanceSoon);
        Submission submission = new Submission(
                batches, writers, admission, bytes, deadline, new ArrayList<>(), new CompletableFuture<>());
        waiting.add(submission);
        waitingBytes += bytes;
        advanceSoon();
        return submission.answer.whenComplete(
                (produced, failure) -> admission.end(failure == null && !submission.outcomes.isEmpty()));
    }

    private void advanceSoon() {
        if (!busy) {
            busy = true;
            loop.execute(this::advance);
        }
    }

    public void close() {
        closed = true;
        fail(List.of(), new BraidException(ErrorCode.NOT_LEADER, "Shard " + shard.id() + " has another leader."));
    }

    /** The node may stall, or lose the lead, while the round is encoded. */
    private LeaderTime deadlineOf(List<Submission> round) {
        return new LeaderTime(
                shard.tenure().now().tenure(),
                round.stream()
                        .mapToLong(each -> each.deadline == null ? Long.MAX_VALUE : each.deadline.millis())
                        .min()
                        .orElseThrow());
    }

    private void advance() {
        refuseLate();
        if (closed || (waiting.isEmpty() && !sweeps)) {
            busy = false;
        } else if (producers == null) {
            whenCommitted(shard.close(Stamps.NONE), List.of(), this::load);
        } else {
            commitRound(producers);
        }
    }

    private void load() {
        producers = storedProducers.get();
        startedAt = loop.nowMicros() - readHead().uptime;
    }

    private void commitRound(ProducerSequences known) {
        int expectedBytes = (int) Math.min(waitingBytes, PRODUCE_BYTES);
        try {
            writes.requireRoom(expectedBytes);
        } catch (BraidException refusal) {
            onNoRoom(refusal);
            return;
        }
        long uptime = loop.nowMicros() - startedAt;
        int dealtWith = readHead().recoveries;
        List<Recovery> recoveries = catalog.recoveries();
        Put head = new Put(
                HEAD, Put.ANY, Records.encode(Head.class, new Head(uptime, Math.max(dealtWith, recoveries.size()))));
        int throughLoss = LossJudge.recoveriesThroughLastLoss(recoveries);
        if (throughLoss > dealtWith) {
            whenCommitted(shard.update(List.of(head, known.loss(uptime, throughLoss))), List.of(), () -> {});
            return;
        }

        List<Submission> taken = takeAdmitted();
        if (taken.isEmpty() && !sweeps) {
            busy = false;
            return;
        }
        sweeps = false;
        PinnedRound round = new PinnedRound(catalog, shard, known, uptime, expectedBytes);
        taken.forEach(each -> each.batches.forEach(batch -> each.outcomes.add(round.admit(batch))));
        ProducerMarks marks = round.finish(List.of(head));
        whenCommitted(
                marks.starts().isEmpty()
                        ? shard.update(marks.puts())
                        : writes.save(round.changes(), marks, deadlineOf(taken)),
                taken,
                () -> taken.forEach(each ->
                        answer(each, each.outcomes.stream().map(Supplier::get).toList())));
    }

    /** Batches wait for a shard that is behind. A full disk may last, and must not hold up their producers' other partitions. */
    private void onNoRoom(BraidException why) {
        sweeps = false;
        if (why.code() == ErrorCode.DISK_FULL) {
            // A batch may be a repeat, and DISK_FULL would tell its producer that it is not saved.
            Outcome unknown = new Outcome(Failure.of(new BraidException(ErrorCode.UNAVAILABLE, why.getMessage())));
            takeAll().forEach(each -> answer(each, Collections.nCopies(each.batches.size(), unknown)));
        } else if (why.code() != ErrorCode.OVERLOADED) {
            takeAll().forEach(each -> each.answer.completeExceptionally(why));
        }
        loop.schedule(ROOM_PAUSE_MICROS, this::advance);
    }

    /** The next entry is begun in a task of its own, since this one completes while the shard applies it. */
    private void whenCommitted(CompletableFuture<Long> entry, List<Submission> submissions, Runnable next) {
        Futures.whenDone(
                loop,
                entry.thenApply(stamp -> {
                    shard.span().requireReaching(stamp); // The successors may lack what a later entry says.
                    return stamp;
                }),
                stamp -> {
                    next.run();
                    loop.execute(this::advance);
                },
                refusal -> {
                    fail(submissions, refusal);
                    loop.execute(this::advance);
                });
    }

    private void fail(List<Submission> inDoubt, BraidException why) {
        producers = null;
        sweeps = false;
        List<Submission> all = new ArrayList<>(inDoubt);
        all.addAll(takeAll());
        if (why.code() == ErrorCode.TIMED_OUT) {
            // Frontends send these again in their order.
            all.forEach(
                    each -> each.answer.complete(Produced.late(shard.tenure().now())));
            return;
        }
        BraidException retry =
                why.code() == ErrorCode.MOVED ? why : new BraidException(ErrorCode.NOT_LEADER, why.getMessage(), 10);
        all.forEach(each -> each.answer.completeExceptionally(retry));
    }

    private List<Submission> takeAll() {
        List<Submission> taken = List.copyOf(waiting);
        waiting.clear();
        waitingBytes = 0;
        return taken;
    }

    /** Takes a round's worth of those that have passed the gate, and follow none of their writers' that has not. */
    private List<Submission> takeAdmitted() {
        List<Submission> taken = new ArrayList<>();
        Set<Writer> atGate = new HashSet<>();
        long room = PRODUCE_BYTES;
        for (Iterator<Submission> inOrder = waiting.iterator(); inOrder.hasNext(); ) {
            Submission next = inOrder.next();
            if (!next.admission.isGranted() || !Collections.disjoint(atGate, next.writers)) {
                atGate.addAll(next.writers);
            } else if (next.bytes > room) {
                break;
            } else {
                inOrder.remove();
                room -= next.bytes;
                waitingBytes -= next.bytes;
                taken.add(next);
            }
        }
        return taken;
    }

    private void answer(Submission submission, List<Outcome> outcomes) {
        submission.answer.complete(new Produced(outcomes, shard.tenure().now()));
    }

    private void refuseLate() {
        LeaderTime now = shard.tenure().now();
        List<Submission> late = new ArrayList<>();
        waiting.removeIf(each -> LeaderStopwatch.hasPassed(each.deadline, now) && late.add(each));
        late.forEach(each -> waitingBytes -= each.bytes);
        late.forEach(each -> each.answer.complete(Produced.late(now)));
    }

    private Head readHead() {
        Register stored = shard.registers().get(HEAD);
        return stored == null ? new Head(0, 0) : Records.decode(Head.class, requireNonNull(stored.value()));
    }
}
