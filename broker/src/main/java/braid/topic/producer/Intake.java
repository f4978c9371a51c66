package braid.topic.producer;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog.Recovery;
import braid.host.HeapShare;
import braid.host.Loop;
import braid.link.Futures;
import braid.link.LinkProtocol.Failure;
import braid.link.Pacer;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Owners;
import braid.model.ShardMap;
import braid.model.Words;
import braid.peer.NodeContext;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.Outcome;
import braid.protocol.KafkaProtocol.Produced;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.LeaderTime;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.DropNotes;
import braid.shard.ErasureNote;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.loss.Confirmations;
import braid.shard.loss.LossJudge;
import braid.shard.write.LeaderStopwatch;
import braid.topic.broker.TopicProtocol.Backlog;
import braid.topic.broker.TopicProtocol.CheckReservation;
import braid.topic.broker.TopicProtocol.EraseParts;
import braid.topic.broker.TopicProtocol.ReservationState;
import braid.wire.Records;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Saves the batches of idempotent Kafka producers once and in order, though each spans many shards.
 *
 * <p>A shard that is sent only its own keys sees gaps in a producer's numbers, and cannot tell a batch that has
 * overtaken another from the next one. So batches are first put in order here, in <em>rounds</em>. One log entry holds
 * a round's changes, already divided by shard, and the producers' new marks. The leader then forwards the parts on the
 * session that has this shard's number, and answers once they are all saved. A new leader forwards whatever rounds it
 * finds, and the shards drop the repeats. A batch is therefore saved whole or not at all, even if its producer dies.
 *
 * <p>A shard that takes no part for a while is <em>stalled</em>. Rounds that wait only for such shards are <em>set
 * aside</em>, and others pass them. A batch that needs a stalled shard is refused for now, as is any that follows an
 * unsaved one of its producer and partition: a client takes the answer to a batch for that to all earlier ones.
 *
 * <p>A round is committed only once each of its shards has a {@link braid.topic.broker.Reservation} for its keys. So however late a part comes,
 * it cannot land over a newer write. A shard does not end while it has a reservation, so no part has to follow a move.
 *
 * <p>A forced recovery ends the promise. A part for the recovered shard may have been acknowledged and then lost, and to save it
 * again would put it after newer writes. The intake drops such parts, or all if its own shard was recovered, and has
 * {@link ProducerSequences} end the producers.
 */
public final class Intake {
    private static final String PREFIX = "intake/";
    private static final String HEAD = PREFIX + "head";

    /** One round is forwarded while the next is committed. Beyond that, rounds grow instead. */
    private static final int OPEN_ROUNDS = 2;

    private static final int ROUND_BYTES = KafkaProtocol.PRODUCE_BYTES;
    private static final long WAITING_BYTES = 16 << 20;

    /** What rounds may hold in all, so that some room is left even if two full ones are set aside. */
    private static final long STORED_BYTES = OPEN_ROUNDS * ROUND_BYTES + ROUND_BYTES / 4;

    /** Longer than a failover. */
    private static final long STALL_MICROS = 2_500_000;

    /** A round that is planned this long before a tick is committed by the time that the proxies send. */
    private static final long LEAD_MICROS = 2_000;

    private static final long MOVE_PAUSE_MICROS = 10_000;
    private static final long TIDY_MICROS = 1_000_000;
    private static final Outcome SAVED = new Outcome(null);
    private static final Outcome UNCONFIRMED = new Outcome(Failure.of(new BraidException(
            ErrorCode.UNAVAILABLE, "A shard that saved a part of the batch is down, or was recovered by force.")));

    /** Above the stamps that were once used as numbers. */
    private static final long FIRST_NUMBER = 1L << 62;

    /** More numbers than an intake can use between two recoveries. */
    private static final long NUMBERS_PER_RECOVERY = 1L << 46;

    /**
     * What every entry of the intake writes.
     *
     * @param number the highest that a round or a batch has had
     * @param uptime for how many microseconds the intake has had a leader
     * @param recoveries how many of the cluster's forced recoveries it has dealt with
     */
    private record Head(long number, long uptime, int recoveries) {
        /** Release 0.3.0 did not count recoveries. */
        boolean isUncounted() {
            return number > 0 && number < FIRST_NUMBER;
        }
    }

    /** Each batch has its shards, which are none if it is refused already, and its outcome so far. Some are repeats. */
    private record Submission(
            List<ProducerBatch> batches,
            List<BitSet> shards,
            long bytes,
            @Nullable LeaderTime deadline,
            List<Outcome> outcomes,
            BitSet repeats,
            CompletableFuture<Produced> answer) {}

    private static final class OpenRound {
        final List<Submission> unanswered;
        final BitSet unsaved;
        Round stored;

        OpenRound(Round round, List<Submission> submissions) {
            this.stored = round;
            this.unanswered = new ArrayList<>(submissions);
            this.unsaved = round.shards();
        }
    }

    private final NodeContext context;
    private final Shard shard;
    private final ProducerRoster roster;
    private final Forwarder forwarder;
    private final Reserver reserver;
    private final Confirmations confirmations;
    private final Pacer pacer;
    private final ArrayDeque<Submission> waiting = new ArrayDeque<>();

    /** Those waiting submissions that the next round is planned for. */
    private final Set<Submission> planned = Collections.newSetFromMap(new IdentityHashMap<>());

    private final ArrayDeque<OpenRound> open = new ArrayDeque<>();
    private final List<Round> finished = new ArrayList<>();
    private final Loop.Timer tidier;

    private BitSet stalled = new BitSet();

    /** Those by which the waiting batches' shards were found. */
    private Owners owners = ShardMap.NONE.now();

    /** Whether the last plan met a shard that is ending, so that the next waits a moment for its successors. */
    private boolean awaitsMove;

    private IntakeRegistration introductions;
    private ProducerSequences producers;
    private Head head;
    private long waitingBytes;

    /** The highest number of the entry that was proposed last. */
    private long proposedNumber;

    /** The stamp of the head as this leader knows it. A round that it has missed then makes the next one fail. */
    private long headStamp;

    /** The loop's time at which the uptime would have been 0. */
    private final long startedAt;

    /** Whether a shard has numbers from this intake that the intake does not know, so that its own log went back. */
    private boolean behind;

    private boolean committing;
    private boolean closed;

    public Intake(NodeContext context, Shard shard, ProducerRoster roster, Consumer<Batch> proxy) {
        this.context = context;
        this.shard = shard;
        this.forwarder = new Forwarder(context.loop(), proxy);
        this.reserver = new Reserver(context, shard.id(), STALL_MICROS, this::onReserved, this::awaitMove);
        this.confirmations = new Confirmations(context);
        this.pacer = new Pacer(context.loop(), context.beat()::micros, this::planRound);
        this.roster = roster;
        this.producers = new ProducerSequences(context, shard, PREFIX, roster);
        this.introductions = new IntakeRegistration(context, shard.id(), this::onIntroduced);
        this.head = readHead();
        this.startedAt = context.loop().nowMicros() - head.uptime;
        this.tidier = context.loop().every(TIDY_MICROS, this::tidy);
        load();
    }

    public static boolean existsIn(Shard shard) {
        return shard.registers().get(HEAD) != null;
    }

    public CompletableFuture<Produced> submit(List<ProducerBatch> batches, @Nullable LeaderTime deadline) {
        long bytes = batches.stream().mapToLong(ProducerBatch::weight).sum();
        if (bytes > ROUND_BYTES) {
            throw new BraidException(ErrorCode.TOO_LARGE, "One request may produce " + ROUND_BYTES + " bytes.");
        }
        long ample = Math.max(WAITING_BYTES, HeapShare.INTAKE.ampleOf(context.host()));
        if (waitingBytes + bytes > Math.max(ROUND_BYTES, HeapShare.INTAKE.of(context.host(), ample))) {
            throw new BraidException(ErrorCode.OVERLOADED, "The intake of shard " + shard.id() + " is behind.");
        }
        LeaderTime now = shard.tenure().now();
        if (LeaderStopwatch.hasPassed(deadline, now)) {
            return CompletableFuture.completedFuture(Produced.late(now));
        }
        Submission submission = new Submission(
                batches,
                new ArrayList<>(),
                bytes,
                deadline,
                new ArrayList<>(),
                new BitSet(),
                new CompletableFuture<>());
        followMoves();
        batches.forEach(batch -> validate(batch, submission));
        submission.shards.forEach(introductions::begin);
        waiting.add(submission);
        waitingBytes += bytes;
        long begunAt = context.loop().nowMicros();
        advance();
        return submission.answer.thenCompose(produced -> confirm(submission, produced, begunAt));
    }

    /** Asks the shards again about what they did not save just now, in case a recovery has given it up meanwhile. */
    private CompletableFuture<Produced> confirm(Submission submission, Produced produced, long begunAt) {
        boolean slow = context.loop().nowMicros() - begunAt > Confirmations.FRESH_MICROS;
        if (produced.wasLate() || (!slow && submission.repeats.isEmpty())) {
            return CompletableFuture.completedFuture(produced);
        }
        List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
        for (int i = 0; i < submission.batches.size(); i++) {
            Outcome outcome = submission.outcomes.get(i);
            boolean doubted = submission.repeats.get(i) || (slow && outcome.equals(SAVED));
            outcomes.add(confirmations
                    .confirm(doubted ? submission.shards.get(i) : new BitSet(), head.recoveries)
                    .handle((kept, doubt) -> doubt == null ? outcome : UNCONFIRMED));
        }
        return Futures.all(outcomes).thenApply(all -> new Produced(all, produced.time()));
    }

    public void onAnswer(Ack ack) {
        if (forwarder.isPassed(ack)) {
            behind = true;
            advance();
        } else if (forwarder.onAnswer(ack)) {
            OpenRound round = open.stream()
                    .filter(each -> each.stored.number() < ack.number())
                    .reduce((earlier, later) -> later)
                    .orElseThrow();
            if (!forwarder.holds(ack.shard(), round.stored.lastNumber())) {
                round.unsaved.clear(ack.shard());
            }
            stalled.clear(ack.shard());
            advance();
        }
    }

    public Backlog backlogFor(int target, int recoveries) {
        advance();
        if (hasLoss() || head.recoveries < recoveries) {
            throw recovering();
        }
        List<Batch> parts = new ArrayList<>();
        LongStream.Builder stamps = LongStream.builder();
        for (Round round : storedRounds()) {
            round.batches().stream().filter(part -> part.shard() == target).forEach(part -> {
                parts.add(part);
                stamps.add(round.madeAfter());
            });
        }
        return new Backlog(parts, stamps.build().toArray());
    }

    /** A round that is not being planned here was proposed before the entry that this commits, or is never committed. */
    public CompletableFuture<ReservationState> check(CheckReservation asked) {
        Reserver.Plan plan = reserver.plan();
        return (plan != null && plan.id == asked.id()) || isStored(asked)
                ? CompletableFuture.completedFuture(new ReservationState(true))
                : shard.closeForRecord().thenApply(present -> new ReservationState(isStored(asked)));
    }

    private boolean isStored(CheckReservation asked) {
        return storedRounds().stream()
                .anyMatch(round ->
                        round.reservation() == asked.id() && round.shards().get(asked.target()));
    }

    /** The checkpoint that this brings about must not have the parts either, so their rounds go first. */
    public CompletableFuture<Long> erase(EraseParts parts) {
        boolean areStored = storedRounds().stream()
                .flatMap(round -> round.batches().stream())
                .anyMatch(part -> part.shard() == parts.target() && part.number() <= parts.through());
        if (areStored) {
            throw new BraidException(
                    ErrorCode.BUSY, "The intake of shard " + shard.id() + " still has those parts.", 200);
        }
        return ErasureNote.cover(shard, storedHeadStamp());
    }

    public void onShardsMoved() {
        advance();
    }

    public void resendTo(List<Integer> shards) {
        forwarder.resendTo(shards);
    }

    public void close() {
        closed = true;
        tidier.cancel();
        reserver.close();
        introductions.close();
        refuseAll(moved());
    }

    private BraidException moved() {
        return new BraidException(ErrorCode.NOT_LEADER, "The intake of shard " + shard.id() + " has moved.", 10);
    }

    private void load() {
        behind &= headStamp == storedHeadStamp(); // Or the unknown numbers may be those of an entry that it had missed.
        headStamp = storedHeadStamp();
        head = readHead();
        List<Put> renames = renames();
        if (!renames.isEmpty()) {
            committing = true;
            context.loop().execute(() -> commit(renames, head.number, head.recoveries, List.of(), this::load));
        } else if (!hasLoss()) {
            forward(storedRounds(), List.of());
        }
    }

    /** Up to release 0.6.0, a round's key had the digits of its node's locale. */
    private List<Put> renames() {
        List<Put> puts = new ArrayList<>();
        for (Register register : shard.registers().under(Round.KEYS)) {
            Round round = Round.in(register);
            if (!round.key().equals(register.key())) {
                puts.addAll(List.of(new Put(register.key(), Put.ANY, null), round.toPut()));
            }
        }
        return puts;
    }

    private List<Round> storedRounds() {
        return shard.registers().under(Round.KEYS).stream()
                .map(Round::in)
                .sorted(Comparator.comparingLong(Round::number))
                .toList();
    }

    private boolean hasLoss() {
        return behind || head.isUncounted() || context.catalog().recoveries().size() > head.recoveries;
    }

    /** Commits the rounds without the parts that must not be saved now, and starts again from them. */
    private void recordLoss() {
        List<Recovery> all = context.catalog().recoveries();
        List<Recovery> news =
                all.stream().skip(head.recoveries).filter(this::mayBeNews).toList();
        int recoveries = Math.max(head.recoveries, all.size());
        IntPredicate recovered = id -> news.stream().anyMatch(recovery -> recovery.concerns(id));
        boolean own = behind || recovered.test(shard.id());
        List<Put> puts = new ArrayList<>();
        if (behind || LossJudge.recoveriesThroughLastLoss(news) > 0) {
            puts.add(producers.loss(uptime(), LossJudge.recoveriesThroughLastLoss(all)));
        }
        for (Round round : storedRounds()) {
            List<Batch> kept = round.batches().stream()
                    .filter(part -> !own && !recovered.test(part.shard()))
                    .map(part -> withRecoveries(part, recoveries))
                    .toList();
            puts.add(new Round(round.number(), kept, round.madeAfter(), round.origins(), round.reservation()).toPut());
        }
        long number = Math.max(head.number, FIRST_NUMBER + recoveries * NUMBERS_PER_RECOVERY)
                + (behind ? NUMBERS_PER_RECOVERY : 0);
        behind = false;
        introductions.close();
        introductions = new IntakeRegistration(context, shard.id(), this::onIntroduced);
        refuseAll(recovering());
        commit(puts, number, recoveries, List.of(), this::load);
    }

    /** Without a count, a recovery is taken to be past, unless it is this shard's and no round has followed it. */
    private boolean mayBeNews(Recovery recovery) {
        return !head.isUncounted() || (recovery.concerns(shard.id()) && recovery.keptIn(shard.id()) >= headStamp);
    }

    private BraidException recovering() {
        return new BraidException(ErrorCode.UNAVAILABLE, "The intake of shard " + shard.id() + " is recovering.", 10);
    }

    /** Rounds are answered in order, so a repeat is answered only after the round that holds its first copy. */
    private void advance() {
        followMoves();
        List<Submission> answered = new ArrayList<>();
        for (OpenRound round :
                open.stream().takeWhile(each -> !hasLoss() && isSettled(each)).toList()) {
            round.unanswered.forEach(this::refuseHeldUp);
            answered.addAll(round.unanswered);
            round.unanswered.clear();
            if (round.unsaved.isEmpty()) {
                open.remove(round);
                finished.add(round.stored);
            }
        }
        answered.forEach(each ->
                each.answer.complete(new Produced(each.outcomes, shard.tenure().now())));
        if (!committing && !closed && hasLoss()) {
            recordLoss();
        } else if (isRoundDue()) {
            context.loop().execute(this::commitRound);
        } else if (isPlanDue() && waitingBytes >= ROUND_BYTES / 2) {
            context.loop().execute(this::planRound); // A round can hardly grow, so the tick would only limit the rate.
        } else if (isPlanDue()) {
            pacer.setTick(context.tickMicros(), context.tickMicros() - LEAD_MICROS);
            pacer.request();
        }
    }

    /** Finds the shards of the waiting batches anew, if any have moved. */
    private void followMoves() {
        Owners present = context.catalog().shardMap().now();
        if (owners.equals(present)) {
            return;
        }
        owners = present;
        awaitsMove = false;
        endPlan(new BitSet());
        for (Submission submission : waiting) {
            submission.shards.clear();
            submission.outcomes.clear();
            submission.batches.forEach(batch -> validate(batch, submission));
            submission.shards.forEach(introductions::begin);
        }
    }

    private void awaitMove() {
        endPlan(new BitSet());
        awaitsMove = true;
        context.loop().schedule(MOVE_PAUSE_MICROS, () -> {
            awaitsMove = false;
            advance();
        });
    }

    /** Returns whether a round waits for no shard but stalled ones. */
    private boolean isSettled(OpenRound round) {
        return round.unsaved.stream().allMatch(stalled::get);
    }

    /** Returns whether changes of a batch's producer and partition wait for a stalled shard. */
    private boolean isHeldUp(ProducerBatch batch) {
        return open.stream()
                .anyMatch(
                        round -> round.unsaved.intersects(stalled) && round.stored.hasChangesOf(batch, round.unsaved));
    }

    private void refuseHeldUp(Submission submission) {
        for (int i = 0; i < submission.batches.size() && !stalled.isEmpty(); i++) {
            if (isHeldUp(submission.batches.get(i))) {
                submission.outcomes.set(i, heldUp(stalled));
            }
        }
    }

    private static Outcome heldUp(BitSet shards) {
        return new Outcome(Failure.of(new BraidException(
                ErrorCode.UNAVAILABLE,
                "The batch must wait for shard %s, which takes no writes just now."
                        .formatted(Words.ranges(shards.stream().boxed().toList())))));
    }

    private void findStalled() {
        long since = context.loop().nowMicros() - STALL_MICROS;
        stalled = forwarder.waitingSince(since);
        stalled.or(introductions.pendingSince(since));
        stalled.or(reserver.silent());
    }

    private void onReserved(int target) {
        if (stalled.get(target)) {
            findStalled();
        }
        advance();
    }

    private void onIntroduced() {
        findStalled();
        advance();
    }

    private boolean hasRoom() {
        return open.stream().anyMatch(this::isSettled)
                ? open.stream().allMatch(this::isSettled)
                : open.size() < OPEN_ROUNDS;
    }

    private boolean isPlanDue() {
        return reserver.plan() == null && !awaitsMove && hasRoom() && isReady(waiting.peek()) && !hasLoss();
    }

    private boolean isRoundDue() {
        Reserver.Plan plan = reserver.plan();
        return plan != null && plan.awaitsOnly(stalled) && !committing && hasRoom() && !hasLoss();
    }

    private boolean isReady(@Nullable Submission submission) {
        BitSet awaited = introductions.pendingSince(Long.MAX_VALUE);
        awaited.andNot(stalled);
        return submission != null && submission.shards.stream().noneMatch(awaited::intersects);
    }

    /** Asks the shards to reserve the keys of the next round, perhaps while the last is still being committed. */
    private void planRound() {
        followMoves();
        refuseLate();
        if (!isPlanDue()) {
            return;
        }
        Reserver.Plan plan =
                reserver.new Plan(Math.max(Math.max(head.number, proposedNumber) + 1, FIRST_NUMBER), owners);
        long bytes = 0;
        for (Submission submission : waiting) {
            bytes += submission.bytes;
            if (!isReady(submission) || bytes > ROUND_BYTES) {
                break;
            }
            planned.add(submission);
            for (int i = 0; i < submission.batches.size(); i++) {
                if (submission.outcomes.get(i).refusal() == null
                        && !submission.shards.get(i).intersects(stalled)) {
                    plan(submission, i, plan);
                }
            }
        }
        reserver.begin(plan);
        advance();
    }

    private void plan(Submission submission, int index, Reserver.Plan into) {
        ProducerBatch batch = submission.batches.get(index);
        try {
            into.add(batch, Splitter.feedOf(batch, context.catalog()).tables().get(0));
        } catch (BraidException refusal) {
            submission.outcomes.set(index, new Outcome(Failure.of(refusal)));
        }
    }

    private void endPlan(BitSet withParts) {
        planned.clear();
        reserver.end(withParts);
    }

    private void commitRound() {
        refuseLate();
        Reserver.Plan plan = reserver.plan();
        if (plan == null || !isRoundDue()) {
            return;
        }
        List<Put> puts = new ArrayList<>();
        long room = STORED_BYTES - setAside(puts);
        long number = plan.number;
        Splitter splitter = new Splitter(
                context.catalog(),
                plan.owners,
                Batch.permanentSession(shard.id()),
                number,
                target -> oldestRoundFor(target, number),
                Math.min(waitingBytes, ROUND_BYTES));
        List<Submission> submissions = new ArrayList<>();
        long bytes = 0;
        while (!waiting.isEmpty() && planned.contains(waiting.element())) {
            Submission submission = waiting.remove();
            for (int i = 0; i < submission.batches.size(); i++) {
                if (submission.outcomes.get(i).refusal() == null) {
                    submission.outcomes.set(i, admit(submission, i, plan, splitter, room));
                }
            }
            submissions.add(submission);
            bytes += submission.bytes;
        }
        waitingBytes -= bytes;

        Round round = new Round(
                number,
                splitter.finish().stream()
                        .map(part -> withRecoveries(part, head.recoveries))
                        .toList(),
                shard.nextStamp() - 1,
                splitter.origins(),
                plan.id);
        endPlan(round.shards());
        puts.add(round.toPut());
        producers.takeChanges(puts, uptime());
        commit(puts, round.lastNumber(), head.recoveries, submissions, () -> forward(List.of(round), submissions));
        advance();
    }

    /** Adds the puts that leave only their unsaved parts of the rounds that are set aside, and returns the bytes of those. */
    private long setAside(List<Put> puts) {
        long bytes = 0;
        for (OpenRound round : open.stream().filter(this::isSettled).toList()) {
            if (!round.stored.shards().equals(round.unsaved)) {
                round.stored = round.stored.onlyFor(round.unsaved);
                puts.add(round.stored.toPut());
            }
            bytes += round.stored.bytes();
        }
        return bytes;
    }

    /** A shard must keep its answers to the parts that a next leader would find, and may keep only so many. */
    private long oldestRoundFor(int target, long next) {
        return open.stream()
                .filter(round -> round.unsaved.get(target) || !isSettled(round))
                .mapToLong(round -> round.stored.number())
                .findFirst()
                .orElse(next);
    }

    /** Once in a round, a batch is saved however long that takes, and shards keep newer writes behind it. */
    private void refuseLate() {
        LeaderTime now = shard.tenure().now();
        List<Submission> late = new ArrayList<>();
        waiting.removeIf(each -> LeaderStopwatch.hasPassed(each.deadline, now) && late.add(each));
        late.forEach(each -> waitingBytes -= each.bytes);
        late.forEach(each -> each.answer.complete(Produced.late(now)));
    }

    /** Lets a shard refuse a part from before a recovery, which may still be on its way or with a deposed leader. */
    private static Batch withRecoveries(Batch part, int recoveries) {
        return new Batch(
                part.shard(),
                part.session(),
                part.since(),
                part.number(),
                part.acknowledged(),
                part.changes(),
                part.sparse(),
                recoveries);
    }

    private void validate(ProducerBatch batch, Submission into) {
        try {
            DropNotes.requireCurrent(batch.table(), shard, context.catalog());
            into.shards.add(Splitter.shardsOf(batch, context.catalog(), owners));
            into.outcomes.add(SAVED);
        } catch (BraidException refusal) {
            into.shards.add(new BitSet());
            into.outcomes.add(new Outcome(Failure.of(refusal)));
        }
    }

    private Outcome admit(Submission submission, int index, Reserver.Plan plan, Splitter splitter, long room) {
        ProducerBatch batch = submission.batches.get(index);
        BitSet shards = submission.shards.get(index);
        BitSet unreserved = plan.lacking(batch, shards);
        if (!unreserved.isEmpty()
                || (!stalled.isEmpty()
                        && (shards.intersects(stalled)
                                || isHeldUp(batch)
                                || splitter.weight() + batch.weight() > room))) {
            producers.onHeldUp(batch);
            return heldUp(unreserved.isEmpty() ? stalled : unreserved);
        }
        try {
            splitter.requireTable(batch);
            if (producers.accept(batch, uptime())) {
                splitter.add(batch, shards);
            } else {
                submission.repeats.set(index);
            }
            return SAVED;
        } catch (BraidException refusal) {
            submission.repeats.set(index, refusal.code() == ErrorCode.ALREADY_EXISTS);
            return new Outcome(Failure.of(refusal));
        }
    }

    /** Takes up what a predecessor's last entries have brought, removes the last rounds of a burst, and gives up memory that is short. */
    private void tidy() {
        if (!committing && headStamp != storedHeadStamp()) {
            startOver(List.of(), moved());
        }
        findStalled();
        advance();
        if (!committing && open.stream().allMatch(this::isSettled)) {
            List<Put> puts = new ArrayList<>();
            if (!shard.hasRoomForProducers()) {
                producers.takeChanges(puts, uptime());
            }
            if (!puts.isEmpty() || !finished.isEmpty()) {
                commit(puts, head.number, head.recoveries, List.of(), () -> {});
            }
        }
    }

    private void commit(
            List<Put> puts, long lastNumber, int recoveries, List<Submission> submissions, Runnable onCommitted) {
        Head next = new Head(lastNumber, uptime(), recoveries);
        puts.add(new Put(HEAD, headStamp, Records.encode(Head.class, next)));
        finished.forEach(round -> puts.add(new Put(round.key(), Put.ANY, null)));
        finished.clear();
        proposedNumber = lastNumber;
        committing = true;
        Futures.whenDone(
                context.loop(),
                closed ? CompletableFuture.failedFuture(moved()) : shard.update(puts),
                stamp -> {
                    committing = false;
                    head = next;
                    headStamp = stamp;
                    onCommitted.run();
                    advance();
                },
                refusal -> startOver(submissions, refusal));
    }

    private void forward(List<Round> rounds, List<Submission> submissions) {
        rounds.forEach(round -> open.add(new OpenRound(round, submissions)));
        if (closed) {
            close();
        } else {
            forwarder.add(
                    rounds.stream().flatMap(round -> round.batches().stream()).toList());
        }
    }

    /** The entry may have been committed or not, so only the registers are to be believed. */
    private void startOver(List<Submission> inDoubt, BraidException why) {
        BraidException retry = new BraidException(ErrorCode.NOT_LEADER, why.getMessage(), 10);
        inDoubt.forEach(each -> each.answer.completeExceptionally(retry));
        refuseAll(retry);
        committing = false;
        if (!closed) {
            producers = new ProducerSequences(context, shard, PREFIX, roster);
            load();
        }
    }

    private void refuseAll(BraidException why) {
        List<Submission> refused = new ArrayList<>();
        open.forEach(round -> refused.addAll(round.unanswered));
        refused.addAll(waiting);
        forwarder.close();
        stalled.clear();
        endPlan(new BitSet());
        open.clear();
        finished.clear();
        waiting.clear();
        waitingBytes = 0;
        refused.forEach(each -> each.answer.completeExceptionally(why));
    }

    private long uptime() {
        return context.loop().nowMicros() - startedAt;
    }

    private long storedHeadStamp() {
        Register stored = shard.registers().get(HEAD);
        return stored == null ? Put.ABSENT : stored.stamp();
    }

    private Head readHead() {
        Register stored = shard.registers().get(HEAD);
        return stored == null ? new Head(0, 0, 0) : Records.decode(Head.class, requireNonNull(stored.value()));
    }
}
