package braid.client;

import braid.host.Loop;
import braid.link.Futures;
import braid.link.Link;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.LogPoint;
import braid.model.ShardRange;
import braid.protocol.Deadlines;
import braid.protocol.LeaderTime;
import braid.protocol.NamedWriterProtocol.Span;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.GetRoutes;
import braid.protocol.WriteProtocol.OpenSession;
import braid.protocol.WriteProtocol.SessionOpened;
import braid.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A writer's dealings with one shard. Writes become numbered batches, which are sent until acknowledged.
 *
 * <p>Only a refusal of the oldest batch is acted on, since a later one is refused merely for following it. So one
 * fault causes one resend, however many batches it caught.
 */
final class ProducerSession {
    private static final long STALL_MICROS = 800_000;
    /** Longer than a change of leader takes. */
    private static final long PATIENCE_MICROS = 2_000_000;

    /** A proxy that is cut off finds that out only after a longer silence than this. */
    private static final long JUST_NOW_MICROS = 100_000;

    /** Time for a proxy to find a detour to the shard, or that its doubt was wrong. */
    private static final long DETOUR_MICROS = 400_000;

    private static final long ON_A_SPARE_MICROS = 5_000_000;
    private static final long NOT_REFUSED = Long.MAX_VALUE;

    private static final long LOOK_AT_UPLOAD_MICROS = 100_000;
    private static final int UPLOAD_BYTES = 32 << 10;

    private static final int MAX_STALL_DOUBLINGS = 2;
    private static final long MIN_PAUSE_MICROS = 10_000;

    /** A change of leader takes so many tries. They wait for no more than the next tick. */
    private static final int QUICK_RETRIES = 3;

    /** After so long a silence a session first asks whether the shard may have forgotten it, or been retired. */
    private static final long IDLE_MICROS = 300_000_000;
    /** The shard keeps the outcome of every batch in flight. */
    private static final int MAX_BATCHES = 16;

    private static final class InFlight {
        final long number;
        final Bytes changes;
        final List<PendingWrites> writes;
        final @Nullable Span span;
        boolean sent;
        int copies;
        long sentAt;
        long firstSentAt;

        @Nullable
        Ack answer;

        InFlight(long number, Bytes changes, List<PendingWrites> writes, @Nullable Span span) {
            this.span = span;
            this.number = number;
            this.changes = changes;
            this.writes = writes;
        }

        long tableSum() {
            return writes.stream().mapToLong(PendingWrites::tableSum).sum();
        }

        boolean isSaved() {
            return answer != null && answer.failure() == null;
        }
    }

    final ShardRange range;

    /** Whether {@link ProducerSessions} has it among those with work. */
    boolean listed;

    /** This writer's losses in shards that had some of these slots before. The next writes fail with an error that names them all. */
    final Map<ShardRange, BraidException> inheritedLosses = new LinkedHashMap<>();

    /** What its batches say of the writes in earlier shards, or null while it must wait for {@link EarlierWrites}. */
    @Nullable
    Integer ancestry;

    private final int shard;
    private final Loop loop;
    private final Outcomes outcomes;
    private final LateProxies lateProxies;
    private final Deadlines deadlines;
    private final Runnable wantsToSend;
    private final Runnable whenOpened;
    private final IntConsumer doubtsShards;
    private final ArrayDeque<PendingWrites> waiting = new ArrayDeque<>();
    private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>();
    private final SendWindow window = new SendWindow();
    private long bytesWaiting;
    private @Nullable SessionOpened opened;
    private int lastRecovery;
    private long began;
    private boolean hasBegunAnew;
    private long id;
    private long lastNumber;

    /** A point in the shard's log that is not before any acknowledged write, of any session, unless that was reported as lost. */
    private LogPoint reached = LogPoint.START;

    /** The way that the session shares with the others, and the one that it takes: that, or for a while a spare. */
    private Way home;

    private Way way;
    private long leftHomeAt;

    /** Whether the last batch was saved on a spare way. The proxy at home has then had its time. */
    private boolean savedOnASpare;

    /** Since when the way has said that it cannot reach the shard. */
    private long refusedSince = NOT_REFUSED;

    /** Where the present attempt went. A refusal from anywhere else is stale. */
    private @Nullable Link link;

    /** Where the last attempt went. Between quick refusals there is no present one most of the time. */
    private @Nullable Link lastLink;

    private long attempt;
    private boolean windowWasFull;
    private boolean awaitsItsTurn;
    private boolean opening;

    /** Whether the shard may have forgotten the session, which must ask before it sends. */
    private boolean stale;

    /** Whether the shard's last word was {@code MOVED}, and nothing has been sent since. */
    private boolean moved;

    /** When the last copy of an abandoned batch lapses. */
    private long abandonedUntil = Long.MIN_VALUE;

    private boolean paused;
    private long savedAt;
    private long waitingSince;
    private int silentStalls;

    /** How long the last saved batch took from its first copy. While all take long, so long a silence is no sign of a bad proxy. */
    private long lastWaitMicros;

    private int retries;

    /** {@code doubtsShards} hears that the writer's shards may be out of date, with the one that has ended if any. */
    ProducerSession(
            ShardRange range,
            Loop loop,
            Way way,
            Outcomes outcomes,
            LateProxies lateProxies,
            Runnable wantsToSend,
            Runnable whenOpened,
            IntConsumer doubtsShards) {
        this.doubtsShards = doubtsShards;
        this.range = range;
        this.shard = range.shard();
        this.began = range.since();
        this.loop = loop;
        this.deadlines = new Deadlines(loop);
        this.home = way;
        this.way = way;
        this.outcomes = outcomes;
        this.lateProxies = lateProxies;
        this.wantsToSend = wantsToSend;
        this.whenOpened = whenOpened;
    }

    void belongTo(Way shared) {
        if (shared != home) {
            home = shared;
            way = shared;
        }
    }

    void add(PendingWrites write) {
        if (isIdle()) {
            waitingSince = loop.nowMicros();
            lastWaitMicros = waitingSince - savedAt > STALL_MICROS ? 0 : lastWaitMicros;
            if (waitingSince - savedAt > idleMicros()) {
                stale = true;
            }
        }
        waiting.add(write);
        bytesWaiting += write.batchBytes();
    }

    private long idleMicros() {
        return opened == null || opened.stayMicros() == 0
                ? IDLE_MICROS
                : Math.min(IDLE_MICROS, opened.stayMicros() / 2);
    }

    /** Puts writes ahead of those that wait. Nothing has been sent yet. */
    void addFirst(PendingWrites write) {
        add(write);
        waiting.addFirst(waiting.removeLast());
    }

    /** Gives up the writes that are in no batch yet. */
    List<PendingWrites> takeWaiting() {
        List<PendingWrites> unsent = List.copyOf(waiting);
        waiting.clear();
        bytesWaiting = 0;
        return unsent;
    }

    /** Gives up the writes in flight, once the shard {@link #hasMoved}. None can be saved, since the oldest is not. */
    List<PendingWrites> takeUnsaved() {
        List<PendingWrites> unsaved = new ArrayList<>();
        for (InFlight each : inFlight) {
            PendingWrites.returnBytes(each.writes, each.changes);
            unsaved.addAll(each.writes);
        }
        inFlight.clear();
        moved = false;
        return unsaved;
    }

    boolean hasMoved() {
        return moved;
    }

    /** Returns whether every write has its outcome, and no copy of one can still be saved. */
    boolean isSettled() {
        return isIdle() && loop.nowMicros() >= abandonedUntil;
    }

    /** Takes over what an earlier session to the same shard had saved. */
    void goOnFrom(LogPoint earlier) {
        reached = earlier.stamp() > reached.stamp() ? earlier : reached;
    }

    /** Takes over some slots of an ended shard, and with them their part of its pace. */
    void follow(ProducerSession ended) {
        ancestry = null;
        long shared = Math.min(range.to(), ended.range.to()) - Math.max(range.from(), ended.range.from());
        window.inherit(ended.window, (double) shared / (ended.range.to() - ended.range.from()));
    }

    LogPoint reached() {
        return reached;
    }

    /** Returns the checksum of the last recovery that the shard knew of when it was last asked. */
    int lastRecovery() {
        return lastRecovery;
    }

    long began() {
        return began;
    }

    /** Returns whether its shard is another than the one that the writer knew by that number. */
    boolean isMisplaced() {
        return began != range.since();
    }

    /** Returns, once, whether the shard has turned out to begin at another stamp. Its move was then made again. */
    boolean takeNewBeginning() {
        boolean found = hasBegunAnew;
        hasBegunAnew = false;
        return found;
    }

    boolean isOpened() {
        return opened != null && !stale;
    }

    /** Waiting for an earlier session is no sign of a bad proxy. The time serves to open this one. */
    void waitForEarlier() {
        if (isOpened()) {
            waitingSince = loop.nowMicros();
        } else if (!paused && !opening) {
            link = way.link();
            open(link);
        }
    }

    /**
     * Opens the session before it is needed, if it is not open, or is unused and soon stale. A failure costs only that
     * head start.
     */
    void openAhead() {
        if (isIdle()
                && reached.equals(LogPoint.START)
                && (opened == null || loop.nowMicros() - savedAt > IDLE_MICROS / 2)) {
            long before = id;
            Futures.whenDone(
                    loop,
                    way.link().call(new OpenSession(shard)),
                    answer -> {
                        if (isIdle() && id == before && reached.equals(LogPoint.START)) {
                            onOpened(answer);
                        }
                    },
                    refusal -> {});
        }
    }

    boolean isIdle() {
        return waiting.isEmpty() && inFlight.isEmpty();
    }

    /** Returns whether the last {@link #send} found no room on the way. */
    boolean awaitsItsTurn() {
        return awaitsItsTurn;
    }

    /** Hands over the batches that should go now. All sessions of one message get the same time. */
    void send(long now, BiConsumer<Link, Batch> out) {
        awaitsItsTurn = false;
        if (link != null && way.hasAbandoned(link) && !way.leadsTo(link) && !isGivenTime()) {
            rewind();
        }
        if (isIdle() || paused || opening || outcomes.hasStopped()) {
            return;
        }
        if (!inheritedLosses.isEmpty()) {
            BraidException loss = new BraidException(
                    inheritedLosses.values().iterator().next().code(),
                    inheritedLosses.values().stream()
                            .map(Throwable::getMessage)
                            .distinct()
                            .collect(Collectors.joining(" ")));
            inheritedLosses.clear();
            fail(loss);
            return;
        }
        moved = false;
        if (way != home && now - leftHomeAt > ON_A_SPARE_MICROS && refusedSince == NOT_REFUSED && silentStalls == 0) {
            way = home;
        }
        Link through = way.link();
        if (link != null && link != through && inFlight.stream().anyMatch(each -> each.sent)) {
            return; // Later batches could overtake those, and sending those again would add to the load.
        }
        link = through;
        if (opened == null || stale) {
            open(through);
            return;
        }
        if (!through.isWritable()) {
            return;
        }
        if (!inFlight.isEmpty() && inFlight.element().sent) {
            window.onUnanswered(now - inFlight.element().sentAt);
        }
        int bytes = 0;
        for (InFlight each : inFlight) {
            if (!each.sent && !each.isSaved() && window.hasRoom(bytes)) {
                if (!mayGo(each.changes.length(), bytes, now)) {
                    return;
                }
                out.accept(through, sending(each, opened, now));
            }
            bytes += each.changes.length();
        }
        while (window.hasRoom(bytes) && isBatchDue(now) && mayGo(nextBatchBytes(), bytes, now)) {
            InFlight next = nextBatch();
            inFlight.add(next);
            out.accept(through, sending(next, opened, now));
            bytes += next.changes.length();
        }
        windowWasFull = !window.hasRoom(bytes);
    }

    /** With batches in flight it waits to be refused, which also tells it to forget what an earlier leader has said of them. */
    void onNewLeader(LeaderTime time) {
        if (inFlight.isEmpty()) {
            deadlines.onNewLeader(time);
        }
    }

    void onAck(Link from, Ack ack) {
        if (ack.session() == id && !inFlight.isEmpty()) {
            // The answer may be to any copy. Taken for the last one's, it would cut short the life that a slow way
            // needs.
            deadlines.onAck(ack, inFlight.element().firstSentAt);
        }
        if (ack.session() != id || (ack.failure() != null && from != link)) {
            return;
        }
        for (InFlight each : inFlight) {
            // An earlier copy may be saved while the batch waits to go again.
            if (each.number == ack.number() && (each.sent || ack.failure() == null) && !each.isSaved()) {
                each.answer = ack;
                if (from == link) {
                    lateProxies.onAnswered(from, each.sentAt);
                    way.onAnswered(from, each.sentAt);
                }
            }
        }
        while (!inFlight.isEmpty() && inFlight.peek().answer != null) {
            Ack answer = inFlight.peek().answer;
            if (answer.failure() != null) {
                onRefused(answer.failure().toException(), answer.point());
                window.onRefused(answer.failure().code());
                return;
            }
            InFlight saved = inFlight.remove();
            reached = answer.point();
            moved = false;
            way.onSaved();
            onProgress();
            lastWaitMicros = savedAt - saved.firstSentAt;
            window.onSaved(saved.changes.length(), saved.sentAt, savedAt, windowWasFull, way.window.lengthenedMicros());
            outcomes.save(saved.writes, answer);
        }
        if (!waiting.isEmpty() || (!inFlight.isEmpty() && !inFlight.getLast().sent)) {
            wantsToSend.run();
        }
    }

    void onResend(Link from) {
        if (from == link && !isIdle() && !paused) {
            way.window.clear();
            startOver(pauseBeforeRetry(0));
        }
    }

    /** Returns the link on which the batches in flight went. */
    @Nullable
    Link link() {
        return link;
    }

    Way way() {
        return way;
    }

    /** Returns whether a batch that went between two times is unanswered, and none is so large that its upload may take long. */
    boolean waitsForSmallBatch(long after, long before) {
        if (inFlight.isEmpty() || inFlight.element().sentAt >= before) {
            return false;
        }
        return inFlight.stream().allMatch(each -> each.changes.length() <= UPLOAD_BYTES)
                && inFlight.stream()
                        .anyMatch(each ->
                                each.sent && each.answer == null && each.sentAt > after && each.sentAt < before);
    }

    void onLost(Link lost, BraidException why) {
        if (lost != link || isGivenTime()) {
            return;
        }
        if (isIdle()) {
            link = null;
        } else if (why.isRetryable()) {
            waitingSince = loop.nowMicros();
            pauseFor(way.onLost(lost, why));
            if (!way.hasLeftACalm()) {
                window.onSetback();
            }
        } else {
            fail(why);
        }
    }

    /**
     * Sends again if nothing has been saved for a while, since an answer can be lost. If the proxy saves nothing for other shards either,
     * the whole way leaves it. If it does, the session waits longer, and then takes the spare way.
     */
    void watch() {
        long now = loop.nowMicros();
        if (isUploading(now)) {
            deadlines.onSlowWay(now - inFlight.element().sentAt);
            way.onSlowUpload(now - inFlight.element().sentAt);
        }
        if (link != null && isGivenTime()) {
            way.keep(link);
            return;
        }
        boolean servesOthers = now - way.savedAt() < stallMicros();
        if (isIdle() || now - waitingSince <= Math.max(stallMicros(), servesOthers ? PATIENCE_MICROS : 0)) {
            return;
        }
        Link tried = link == null ? lastLink : link;
        if (servesOthers) {
            goRound(tried);
        } else if (tried != null) {
            way.leave(tried);
        }
        // Silence may be overload, which resending at a steady rate would only feed.
        silentStalls = Math.min(silentStalls + 1, MAX_STALL_DOUBLINGS);
        waitingSince = now;
        startOver(0);
    }

    private long stallMicros() {
        return Math.max(
                STALL_MICROS << silentStalls, Math.min(2 * lastWaitMicros, STALL_MICROS << MAX_STALL_DOUBLINGS));
    }

    /** Returns whether much is still on its way to the proxy. */
    private boolean isUploading(long now) {
        return hasMuchInFlight()
                && inFlight.element().sent
                && now - inFlight.element().sentAt > LOOK_AT_UPLOAD_MICROS
                && isBackedUp();
    }

    private boolean isBackedUp() {
        return link != null && link.backlogMicros() > STALL_MICROS / 2;
    }

    /** On a way that has been slow a copy is given its whole life. Another would only share the uplink with it. */
    private boolean isGivenTime() {
        return deadlines.lifeMicros() > STALL_MICROS
                && hasMuchInFlight()
                && loop.nowMicros() - inFlight.element().sentAt < deadlines.lifeMicros()
                && link != null
                && link.isOpen();
    }

    private boolean hasMuchInFlight() {
        return inFlight.stream().mapToInt(each -> each.changes.length()).sum() > UPLOAD_BYTES;
    }

    /** Fails every write, sent or not. */
    void fail(BraidException why) {
        List<PendingWrites> unsent = takeWaiting();
        abandon(why);
        outcomes.fail(unsent, why);
    }

    private void open(Link through) {
        opening = true;
        long asked = attempt;
        Futures.whenDone(
                loop,
                through.call(new OpenSession(shard)),
                answer -> {
                    if (asked == attempt) {
                        opening = false;
                        onOpened(answer);
                        whenOpened.run();
                    }
                },
                refusal -> {
                    if (asked == attempt && refusal.isRetryable()) {
                        onRefused(refusal, reached);
                    } else if (asked == attempt) {
                        doubtsShards.accept(GetRoutes.NO_SHARD);
                        if (refusal.code() == ErrorCode.WRITER_FORGOTTEN && inFlight.isEmpty()) {
                            startOver(STALL_MICROS); // The shard is gone, and has had none of these writes.
                        } else {
                            fail(refusal);
                        }
                    }
                });
    }

    private void onOpened(SessionOpened answer) {
        stale = false;
        if (answer.began() != 0 && answer.began() != began) {
            began = answer.began();
            hasBegunAnew = true;
        }
        ancestry = answer.lastRecovery() == lastRecovery && !hasBegunAnew ? ancestry : null;
        lastRecovery = answer.lastRecovery();
        deadlines.onInTime(answer.time(), loop.nowMicros());
        // Each new session makes the shard forget another's sooner, so this one lasts while the shard remembers it.
        boolean isRemembered = lastNumber > 0 && answer.forgottenThrough() < reached.stamp();
        if (opened == null || (inFlight.isEmpty() && !isRemembered)) {
            opened = answer;
            id = loop.random().nextLong();
            lastNumber = 0;
            onProgress();
        }
    }

    /**
     * A batch costs the shard more than the few changes in it. So once many are unanswered, only about three that are not
     * full go in a round trip: a shard that is behind gets less work for the same writes.
     */
    private boolean isBatchDue(long now) {
        if (waiting.isEmpty() || inFlight.size() >= MAX_BATCHES) {
            return false;
        }
        return inFlight.size() < MAX_BATCHES / 2
                || bytesWaiting >= window.batchBytes()
                || 3 * (now - inFlight.getLast().sentAt) >= now - inFlight.getFirst().sentAt;
    }

    /** Waiting for a turn with nothing on its way is no sign of a bad proxy. */
    private boolean mayGo(int batchBytes, int bytesAhead, long now) {
        if (way.window.tryTake(batchBytes, now, bytesAhead == 0 && !isBackedUp())) {
            return true;
        }
        awaitsItsTurn = bytesAhead == 0;
        waitingSince = awaitsItsTurn ? now : waitingSince;
        return false;
    }

    private int nextBatchBytes() {
        return (int) Math.max(waiting.element().batchBytes(), Math.min(bytesWaiting, window.batchBytes()));
    }

    /** Says anew each time what has been acknowledged, by which a shard that has lost some of that can tell. */
    private Batch sending(InFlight batch, SessionOpened session, long now) {
        batch.sent = true;
        batch.copies++;
        batch.sentAt = now;
        batch.firstSentAt = batch.copies == 1 ? now : batch.firstSentAt;
        if (way.uploadMicros() > 0) {
            deadlines.onSlowWay(way.uploadMicros());
        }
        long acknowledged = lastNumber - inFlight.size();
        return new Batch(
                shard,
                id,
                session.since(),
                batch.number,
                acknowledged,
                batch.changes,
                false,
                Batch.ANY_RECOVERIES,
                "",
                deadlines.next(),
                batch.tableSum(),
                reached,
                batch.span,
                Objects.requireNonNullElse(ancestry, Batch.ANY_ANCESTRY));
    }

    private InFlight nextBatch() {
        if (lastNumber == 0) {
            Spans.putInOrder(waiting);
        }
        List<PendingWrites> writes = new ArrayList<>();
        int size = 0;
        while (!waiting.isEmpty() && (size == 0 || size + waiting.peek().batchBytes() <= window.batchBytes())) {
            size += waiting.peek().batchBytes();
            writes.add(waiting.remove());
        }
        bytesWaiting -= size;
        return new InFlight(++lastNumber, PendingWrites.takeBytes(writes, size), writes, Spans.next(shard, writes));
    }

    private void onProgress() {
        savedAt = loop.nowMicros();
        waitingSince = savedAt;
        silentStalls = 0;
        refusedSince = NOT_REFUSED;
        savedOnASpare = way != home;
        retries = 0;
    }

    /** Hears that the proxy cannot reach the shard, and returns whether the next copy goes to another. */
    private boolean onUnreachable() {
        long now = loop.nowMicros();
        long silentSince = refusedSince == NOT_REFUSED ? now - JUST_NOW_MICROS : refusedSince;
        refusedSince = Math.min(refusedSince, now);
        waitingSince = now;
        if (way.savedAt() < silentSince || now - refusedSince >= DETOUR_MICROS || (savedOnASpare && way == home)) {
            goRound(link);
        }
        return !way.leadsTo(link);
    }

    private void goRound(@Nullable Link failed) {
        leftHomeAt = loop.nowMicros();
        way = way.round(failed);
    }

    private void onRefused(BraidException why, LogPoint logEnd) {
        silentStalls = 0;
        if (why.code() == ErrorCode.TIMED_OUT || why.code() == ErrorCode.WRITER_FORGOTTEN) {
            // A new leader says one of these first. Its log may lack later batches that an earlier leader called saved.
            inFlight.forEach(each -> each.answer = null);
        }
        if (why.code() == ErrorCode.TIMED_OUT) {
            waitingSince = loop.nowMicros(); // Only the leader says so, so the way works.
        }
        if (outcomes.waitsOut(why)) {
            boolean leaves = why.code() == ErrorCode.UNAVAILABLE && onUnreachable();
            // What one proxy has asked for need not hold up the first tries of others.
            boolean isAdviceStale = leaves && retries < QUICK_RETRIES;
            startOver(pauseBeforeRetry(isAdviceStale ? 0 : why.retryAfterMillis() * 1000L));
            return;
        }
        if (why.code() == ErrorCode.MOVED
                || (why.code() == ErrorCode.WRITER_FORGOTTEN && began != 0 && hasSavedNothing())) {
            startOver(STALL_MICROS); // A forced recovery may undo the shard's end, and then no others come.
            moved = true;
            doubtsShards.accept(shard);
            return;
        }
        doubtsShards.accept(GetRoutes.NO_SHARD);
        List<PendingWrites> refused = inFlight.isEmpty() ? List.of() : inFlight.element().writes;
        refused.stream().flatMap(PendingWrites::destinations).forEach(Destination::check);
        BraidException loss = lossOf(refused);
        if (why.code() == ErrorCode.WRITER_FORGOTTEN) {
            reached = logEnd; // The writes that are left lie before it, and another loss may take those too.
            abandon(why);
        } else if (loss != null) {
            abandon(loss);
            failWritesToLostTables(loss);
        } else if (why.code() == ErrorCode.FENCED) {
            // The leader knows of another recovery, or other tables. The destinations are being checked.
            stale = true;
            startOver(MIN_PAUSE_MICROS);
        } else {
            abandon(why);
        }
    }

    private long pauseBeforeRetry(long askedMicros) {
        return askedMicros <= MIN_PAUSE_MICROS && ++retries <= QUICK_RETRIES
                ? 0
                : Math.max(MIN_PAUSE_MICROS, askedMicros);
    }

    /** A shard that is gone can then have had none of the writes, and its refusal is as good as {@code MOVED}. A named writer gets the same from a new shard. */
    private boolean hasSavedNothing() {
        return reached.equals(LogPoint.START)
                && inFlight.stream().allMatch(each -> each.copies == 1 && each.span == null);
    }

    private static @Nullable BraidException lossOf(List<PendingWrites> writes) {
        return writes.stream()
                .flatMap(PendingWrites::destinations)
                .map(Destination::loss)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Each would otherwise take a whole batch of other writes with it. */
    private void failWritesToLostTables(BraidException why) {
        List<PendingWrites> doomed = new ArrayList<>();
        waiting.removeIf(write -> lossOf(List.of(write)) != null && doomed.add(write));
        bytesWaiting -= doomed.stream().mapToLong(PendingWrites::batchBytes).sum();
        outcomes.fail(doomed, why);
    }

    /** Gives up the batches in flight. The writes that wait behind them get a new session, once no copy of the old can be saved. */
    private void abandon(BraidException why) {
        List<InFlight> abandoned = List.copyOf(inFlight);
        inFlight.clear();
        opened = null;
        abandonedUntil = abandoned.isEmpty() ? abandonedUntil : deadlines.lapseAt();
        startOver(abandoned.isEmpty() ? 0 : Math.max(loop.nowMicros(), deadlines.lapseAt()) - loop.nowMicros());
        BraidException doubt = new BraidException(
                why.code(), why.getMessage() + " The write was under way, and may or may not have been saved.");
        for (InFlight each : abandoned) {
            if (each.answer != null && each.isSaved()) {
                reached = each.answer.point();
                outcomes.save(each.writes, each.answer);
            } else {
                outcomes.fail(each.writes, doubt);
            }
        }
    }

    private void startOver(long pauseMicros) {
        window.onSetback();
        pauseFor(pauseMicros);
    }

    private void pauseFor(long pauseMicros) {
        rewind();
        long current = attempt;
        paused = true;
        loop.schedule(pauseMicros, () -> {
            if (current == attempt) {
                paused = false;
                wantsToSend.run();
            }
        });
    }

    private void rewind() {
        attempt++;
        lastLink = link == null ? lastLink : link;
        link = null;
        opening = false;
        for (InFlight each : inFlight) {
            if (!each.isSaved()) {
                each.sent = false;
                each.answer = null;
            }
        }
    }
}
