package braid.topic.producer;

import static java.util.Objects.requireNonNull;

import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.Deadlines;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.RegisterRoom;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.topic.broker.Reservation;
import braid.topic.broker.TopicProtocol;
import braid.topic.broker.TopicProtocol.CheckReservation;
import braid.wire.ByteReader;
import braid.wire.MalformedException;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps newer writes behind the parts that intakes owe to a shard which this node leads.
 *
 * <p>Any other write can be given up. A part is sent until it is saved, since the rest of its Kafka batch may be saved
 * already. So once its {@link Reservation} is overdue, it is the other writers of its keys that wait. That ends when the part is
 * saved, or the intake says that it will never come.
 *
 * <p>A shard ends only once no part is owed to it. Successors could not inherit reservations: after a merge, only clocks could put those
 * of two intakes in order.
 */
public final class Reservations {
    private static final long SWEEP_MICROS = 100_000;
    private static final long DRAIN_STEP_MICROS = 1_000;
    private static final long DRAIN_MICROS = 200_000;

    /** Longer than the controller pauses before it asks for the end again. */
    private static final long STAY_CLOSED_MICROS = 1_000_000;

    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private static final class Held {
        final Reservation reservation;
        final long stamp;
        final long since;
        boolean holdsUpAWrite;
        boolean isBeingChecked;

        Held(Register register, long since) {
            this.reservation = Records.decode(Reservation.class, requireNonNull(register.value()));
            this.stamp = register.stamp();
            this.since = since;
        }
    }

    private final NodeContext context;
    private final Loop loop;
    private final Shard shard;

    /** By the key of its register. */
    private final Map<String, Held> held = new TreeMap<>();

    private boolean isSweepDue;
    private boolean closed;

    /** No keys are reserved while the shard is being drained, nor until this time. */
    private long refusesUntil = Long.MIN_VALUE;

    private int drains;

    public Reservations(NodeContext context, Shard shard) {
        this.context = context;
        this.loop = context.loop();
        this.shard = shard;
        shard.registers().under(Reservation.KEYS).forEach(register -> note(register, LONG_AGO));
        shard.checkWritesBy(this::admit);
    }

    public void close() {
        closed = true;
        held.clear();
    }

    public void onRegisters(List<Register> changed) {
        for (Register register : changed) {
            if (register.value() == null) {
                held.remove(register.key());
            } else if (register.key().startsWith(Reservation.KEYS)) {
                note(register, loop.nowMicros());
            }
        }
    }

    /** Commits a reservation. One without keys only shows that the shard has a majority. */
    public CompletableFuture<Long> add(Reservation wanted) {
        if (wanted.keys().length > 0 && (shard.span().hasEnded() || drains > 0 || loop.nowMicros() < refusesUntil)) {
            throw shard.span().moved();
        }
        List<Put> puts = new ArrayList<>();
        for (Held each : held.values()) {
            if (isSpent(each)) {
                puts.add(each.reservation.toRemoval());
            } else if (each.holdsUpAWrite && each.reservation.precedes(wanted)) {
                // Or a slow intake could keep a busy key from its other writers for good.
                throw mustWait(each);
            }
        }
        if (wanted.keys().length == 0) {
            return shard.closeForRecord();
        }
        puts.add(wanted.toPut());
        return shard.update(puts, RegisterRoom.Limit.RESERVE).thenApply(stamp -> {
            shard.span().requireReaching(stamp);
            return stamp;
        });
    }

    /** Refuses new reservations, and completes once no part is owed for an earlier one. Otherwise it soon fails with a retry hint. */
    CompletableFuture<?> drain() {
        drains++;
        long deadline = loop.nowMicros() + DRAIN_MICROS;
        CompletableFuture<Void> drained = new CompletableFuture<>();
        // The first waits for the parts that a cold start fetches, and the second for the reservations that are still
        // being committed.
        Futures.whenDone(
                loop,
                shard.close(Stamps.NONE).thenCompose(ready -> shard.closeForRecord()),
                present -> awaitParts(drained, deadline),
                drained::completeExceptionally);
        return drained.whenComplete((done, failure) -> {
            drains--;
            refusesUntil = loop.nowMicros() + STAY_CLOSED_MICROS;
        });
    }

    /** Throws if a part is overdue, which would hold up the shard's end. */
    void requirePunctual() {
        for (Held each : held.values()) {
            if (isOverdue(each) && !isSpent(each)) {
                throw mustWait(each);
            }
        }
    }

    private void awaitParts(CompletableFuture<Void> drained, long deadline) {
        Held owed = held.values().stream()
                .filter(each -> !isSpent(each))
                .findFirst()
                .orElse(null);
        if (closed) {
            drained.completeExceptionally(
                    new BraidException(ErrorCode.NOT_LEADER, "Shard " + shard.id() + " has another leader.", 10));
        } else if (owed == null) {
            drained.complete(null);
        } else if (loop.nowMicros() > deadline) {
            drained.completeExceptionally(mustWait(owed));
        } else {
            loop.schedule(DRAIN_STEP_MICROS, () -> awaitParts(drained, deadline));
        }
    }

    /** Returns whether a batch must wait for an older part. */
    boolean holdUp(Batch batch) {
        return !obstaclesTo(batch).isEmpty();
    }

    private void admit(Batch batch) {
        List<Held> obstacles = obstaclesTo(batch);
        if (!obstacles.isEmpty()) {
            obstacles.forEach(each -> each.holdsUpAWrite = true);
            throw mustWait(obstacles.get(0));
        }
    }

    private List<Held> obstaclesTo(Batch batch) {
        return held.isEmpty()
                ? List.of()
                : held.values().stream()
                        .filter(each -> isOverdue(each) && !isSpent(each) && !each.reservation.isOfSession(batch))
                        .filter(each -> each.stamp < turnOf(batch) && sharesAKey(each.reservation, batch))
                        .toList();
    }

    /** Parts go in the order of their reservations, so two intakes never wait for each other. */
    private long turnOf(Batch batch) {
        return !Batch.isPermanent(batch.session())
                ? Long.MAX_VALUE
                : held.values().stream()
                        .filter(each -> each.reservation.isOfSession(batch) && !isSpent(each))
                        .filter(each -> each.reservation.round() < batch.number())
                        .mapToLong(each -> each.stamp)
                        .max()
                        .orElse(Long.MIN_VALUE);
    }

    private boolean isOverdue(Held each) {
        return loop.nowMicros() - each.since > Deadlines.LIFE_MICROS;
    }

    private boolean isSpent(Held each) {
        return shard.lastPartFrom(each.reservation.intake()) >= Round.leastLastPart(each.reservation.round());
    }

    private void note(Register register, long since) {
        held.put(register.key(), new Held(register, since));
        sweepSoon();
    }

    private void sweepSoon() {
        if (!isSweepDue && !held.isEmpty()) {
            isSweepDue = true;
            loop.schedule(SWEEP_MICROS, () -> {
                isSweepDue = false;
                held.values().stream()
                        .filter(each -> isOverdue(each) && !each.isBeingChecked)
                        .toList()
                        .forEach(this::removeUnlessNeeded);
                sweepSoon();
            });
        }
    }

    private void removeUnlessNeeded(Held each) {
        Reservation reservation = each.reservation;
        var check = new CheckReservation(reservation.intake(), shard.id(), reservation.id());
        each.isBeingChecked = true;
        CompletableFuture<Boolean> isNeeded = isSpent(each)
                ? CompletableFuture.completedFuture(false)
                : context.leaders().call(check).thenApply(TopicProtocol.ReservationState::isNeeded);
        Futures.whenDone(
                loop,
                isNeeded.thenCompose(needed -> needed
                        ? CompletableFuture.completedFuture(each.stamp)
                        : shard.update(List.of(reservation.toRemoval()))),
                done -> each.isBeingChecked = false,
                refusal -> each.isBeingChecked = false);
    }

    private BraidException mustWait(Held obstacle) {
        return new BraidException(
                ErrorCode.BUSY,
                "Shard %d first needs a Kafka producer's older write of the same key, which shard %d has."
                        .formatted(shard.id(), obstacle.reservation.intake()),
                20);
    }

    /** A malformed batch is refused later. */
    private static boolean sharesAKey(Reservation reservation, Batch batch) {
        ChangeFormat change = new ChangeFormat();
        try {
            for (ByteReader in = batch.changes().reader(); in.hasRemaining(); ) {
                long partition = in.readVarint();
                change.read(in);
                if (change.hasKey() && reservation.has(Reservation.hashOf(partition, change))) {
                    return true;
                }
            }
            return false;
        } catch (MalformedException e) {
            return false;
        }
    }
}
