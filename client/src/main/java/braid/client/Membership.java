package braid.client;

import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Lineage;
import braid.model.Stamps;
import braid.protocol.GroupProtocol;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.GroupProtocol.Join;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.LogEnd;
import braid.protocol.GroupProtocol.Member;
import braid.protocol.GroupProtocol.Purpose;
import braid.protocol.GroupProtocol.Report;
import braid.protocol.GroupProtocol.ShowGroup;
import braid.protocol.GroupProtocol.Sync;
import braid.protocol.GroupProtocol.Synced;
import braid.protocol.ReadProtocol.Located;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A worker's conversation with its group's coordinator. Owned by the loop, but for {@link #hasLease()}, {@link #onPoll()}, {@link #obstacle()} and {@link #mayDeliver}. */
final class Membership {
    private static final long SKIPS_MICROS = 2_500_000;

    private record Commit(List<HeldStream> held, CompletableFuture<Void> result, long deadline) {}

    private final Nodes nodes;
    private final Loop loop;
    private final GroupOptions options;
    private final SubscriptionSet intake;
    private final HeldStreams holdings;
    private final List<Commit> commits = new ArrayList<>();
    private Route route;
    private Member member;
    private long revision;
    private LogEnd logEnd = new LogEnd(Stamps.NONE, Lineage.UNKNOWN_EPOCH);
    /** Only the answer to the latest request leads to another. */
    private long latest;

    /** A refusal of a request up to this one is stale: a later one was answered, or the route has moved on since. */
    private long staleThrough;

    private volatile @Nullable BraidException obstacle;

    private boolean joined;
    private boolean syncIsDue;
    private boolean rejoinIsDue;
    private boolean watchesSkips;
    private Set<Cursor> durable = Set.of();
    private boolean leaving;
    private @Nullable CompletableFuture<Void> left;
    private @Nullable BraidException ended;

    /** The request that the coordinator refused for a loss, until the program has had that error. */
    private @Nullable Sync unsafe;

    private CompletableFuture<?> lossAcknowledged = CompletableFuture.completedFuture(null);
    private volatile long leaseEnd = Long.MIN_VALUE;
    private volatile int recoveries;
    private volatile long polledAt;

    /** Whether it has stopped asking, for want of a poll. */
    private volatile boolean awaitsPoll;

    /** A restore makes the cluster forget its last grants, but not this worker. */
    private long highestEpoch;

    Membership(Nodes nodes, GroupOptions options, SubscriptionSet intake, HeldStreams holdings) {
        this.nodes = nodes;
        this.loop = nodes.loop;
        this.options = options;
        this.intake = intake;
        this.holdings = holdings;
        this.route = nodes.route(options.reading.via);
        this.member = newMember();
        this.polledAt = loop.nowMicros();
    }

    /** Returns whether the group cannot yet have given this worker's streams away for silence. */
    boolean hasLease() {
        return loop.nowMicros() < leaseEnd;
    }

    /** Notes a poll, and returns whether the conversation must be taken up again. */
    boolean onPoll() {
        polledAt = loop.nowMicros();
        return awaitsPoll;
    }

    /** Returns why the coordinator cannot be reached just now, or null. */
    @Nullable
    BraidException obstacle() {
        return obstacle;
    }

    /** A batch from after a recovery waits until the coordinator has said that the recovery does not stop the group. */
    boolean mayDeliver(Batch batch) {
        return batch.page().lineage().recoveries() <= recoveries;
    }

    CompletableFuture<Synced> join(@Nullable Located start) {
        Kind kind = options.store == null ? Kind.CHECKPOINTS : Kind.OWN_CURSORS;
        long minEpoch = Math.max(options.minEpoch, Math.min(highestEpoch + 1, GroupProtocol.HIGHEST_MIN_EPOCH));
        TicketedRequest<Synced> join = new TicketedRequest<>(
                () -> nodes.call(new GetGroupTicket(options.group), options.reading.via),
                ticket -> nodes.call(
                        new Join(options.group, intake.scan.feed().id(), kind, member, start, ticket, minEpoch),
                        options.reading.via));
        long sentAt = loop.nowMicros();
        return join.send().thenApply(synced -> {
            joined = true;
            onSynced(synced, sentAt);
            syncSoon();
            return synced;
        });
    }

    /** Reports at the end of this turn of the loop, without waiting for the open request to be answered. */
    void syncSoon() {
        if (!syncIsDue) {
            syncIsDue = true;
            loop.execute(this::sync);
        }
    }

    /** Commits the progress of the streams that the consumer believes it holds. */
    CompletableFuture<Void> commit(List<HeldStream> held) {
        if (left != null) {
            return left; // The leave commits all that is done.
        } else if (!leaving && holdings.takeLostProgress()) {
            acknowledgeLoss();
            return CompletableFuture.failedFuture(ended != null ? ended : fenced());
        } else if (!joined) {
            holdings.onCommitFailed(held);
            if (!leaving && !held.isEmpty()) {
                acknowledgeLoss();
            }
            return held.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(ended != null ? ended : fenced());
        }
        Commit commit = new Commit(held, new CompletableFuture<>(), loop.nowMicros() + nodes.timeoutMicros);
        commits.add(commit);
        syncSoon();
        return commit.result;
    }

    CompletableFuture<Void> leave(List<HeldStream> held) {
        leaving = true;
        CompletableFuture<Void> committed = commit(held);
        left = lossAcknowledged.thenCompose(sent -> committed);
        return left;
    }

    /**
     * Tells the coordinator that its {@code CURSOR_UNSAFE} has reached the program. Otherwise the group stops once this worker has
     * dropped out, since nobody may know of the loss.
     */
    void acknowledgeLoss() {
        Sync refused = unsafe;
        unsafe = null;
        if (refused != null && !nodes.isClosed()) {
            Sync again = new Sync(
                    refused.group(),
                    refused.member(),
                    Purpose.COMMIT,
                    refused.revision(),
                    refused.streams(),
                    refused.reports(),
                    refused.known(),
                    Integer.MAX_VALUE);
            lossAcknowledged = nodes.call(again, options.reading.via).handle((synced, refusal) -> true);
        }
    }

    private void sync() {
        syncIsDue = false;
        if (rejoinIsDue) {
            rejoin();
        }
        if (!joined || nodes.isClosed()) {
            return;
        }
        if (!leaving && mustAwaitPoll() && !hasProgressToCommit()) {
            boolean isHeld = hasLease() && commits.stream().noneMatch(commit -> holdings.isAnyFenced(commit.held));
            settle(List.copyOf(commits), isHeld ? null : fenced());
            return;
        }
        boolean leaseRunsOut = leaseEnd < loop.nowMicros() + member.sessionMillis() * 1000L / 2;
        Purpose purpose =
                leaving ? Purpose.LEAVE : commits.isEmpty() && !leaseRunsOut ? Purpose.LISTEN : Purpose.COMMIT;
        Sync sync = new Sync(
                options.group,
                member.id(),
                purpose,
                revision,
                holdings.streamsKnown(),
                holdings.reports(),
                logEnd,
                recoveries);
        // The reports say nothing of a stream that is known to be gone.
        List<Commit> hopeless = commits.stream()
                .filter(commit -> holdings.isAnyFenced(commit.held))
                .toList();
        if (!hopeless.isEmpty()) {
            settle(hopeless, fenced());
        }
        List<Commit> covered = List.copyOf(commits);
        long number = ++latest;
        long sentAt = loop.nowMicros();
        Futures.whenDone(
                loop,
                route.link().call(sync),
                synced -> {
                    if (!joined || sync.member() != member.id()) {
                        return;
                    }
                    staleThrough = Math.max(staleThrough, number);
                    onSynced(synced, sentAt);
                    joined = purpose != Purpose.LEAVE;
                    settle(covered, synced.committed() ? null : fenced());
                    if (purpose == Purpose.COMMIT && synced.committed()) {
                        durable = progressIn(sync.reports());
                    }
                    if (number == latest) {
                        route = nodes.route(options.reading.via);
                        syncSoon();
                    }
                },
                refusal -> {
                    // A refusal can take seconds, so a worker that commits often never gets one for its latest request.
                    if (number > staleThrough && joined && (number == latest || !leaving)) {
                        staleThrough = latest;
                        unsafe = refusal.code() == ErrorCode.CURSOR_UNSAFE ? sync : null;
                        onRefused(refusal);
                    }
                });
    }

    /** Returns whether the poll timeout has passed. The worker then sends nothing that would keep it in the group. */
    private boolean mustAwaitPoll() {
        awaitsPoll = loop.nowMicros() - polledAt > options.pollTimeoutMicros;
        if (awaitsPoll) {
            intake.inbox.nudge(); // One that only waits for a batch polls now, long before its session ends.
            watchSkips();
        }
        return awaitsPoll;
    }

    /** Without a poll there is only so much progress, so such commits cannot keep the streams for good. */
    private boolean hasProgressToCommit() {
        return !commits.isEmpty() && !durable.containsAll(progressIn(holdings.reports()));
    }

    private static Set<Cursor> progressIn(List<Report> reports) {
        return reports.stream().map(Report::done).filter(Objects::nonNull).collect(Collectors.toSet());
    }

    /** The worker may be stuck on a bad change, of which a skip must still free it. */
    private void watchSkips() {
        if (watchesSkips) {
            return;
        }
        watchesSkips = true;
        Runnable again = () -> loop.schedule(SKIPS_MICROS, () -> {
            watchesSkips = false;
            if (awaitsPoll && !leaving && !nodes.isClosed()) {
                watchSkips();
            }
        });
        Futures.whenDone(
                loop,
                nodes.call(new ShowGroup(options.group), options.reading.via),
                status -> {
                    if (awaitsPoll) {
                        intake.scan.setSkips(status.skippedChanges());
                    }
                    again.run();
                },
                refusal -> again.run());
    }

    private void onSynced(Synced synced, long sentAt) {
        obstacle = null;
        if (synced.revision() < revision) {
            return; // Overtaken by a later answer.
        }
        revision = synced.revision();
        logEnd = synced.logEnd();
        intake.scan.setSkips(synced.skips());
        boolean hadLease = hasLease();
        boolean news = holdings.apply(synced) || synced.recoveries() != recoveries;
        recoveries = synced.recoveries();
        synced.grants().forEach(grant -> highestEpoch = Math.max(highestEpoch, grant.epoch()));
        leaseEnd = Math.max(leaseEnd, sentAt + member.sessionMillis() * 1000L);
        if (news || !hadLease) {
            intake.inbox.nudge();
        }
    }

    private void onRefused(BraidException why) {
        if (why.isRetryable()) {
            obstacle = why;
            long now = loop.nowMicros();
            settle(commits.stream().filter(commit -> commit.deadline < now).toList(), why);
            joined = !leaving || !commits.isEmpty();
            long refused = latest;
            loop.schedule(route.moveOn(why), () -> {
                if (refused == latest) {
                    syncSoon();
                }
            });
            return;
        }
        joined = false;
        holdings.fenceAll();
        intake.inbox.nudge();
        if (!leaving && !commits.isEmpty()) {
            acknowledgeLoss();
        }
        settle(List.copyOf(commits), why);
        if (why.code() == ErrorCode.FENCED) {
            member = newMember();
            revision = 0;
            rejoin();
        } else {
            ended = why;
            intake.fail(why);
        }
    }

    private void rejoin() {
        rejoinIsDue = !leaving && mustAwaitPoll();
        if (leaving || rejoinIsDue) {
            return;
        }
        Futures.whenDone(loop, join(null), done -> {}, refusal -> {
            if (refusal.isRetryable()) {
                obstacle = refusal;
                loop.schedule(refusal.retryAfterMillis() * 1000L, this::rejoin);
            } else if (refusal.code() == ErrorCode.NOT_FOUND) {
                endWithoutGroup(refusal);
            } else {
                intake.fail(refusal);
            }
        });
    }

    /** The group may have been lost since the worker was fenced. Only the last answer's place in the log tells that from a drop. */
    private void endWithoutGroup(BraidException missing) {
        Sync last = new Sync(options.group, member.id(), Purpose.COMMIT, 0, 0, List.of(), logEnd, recoveries);
        Futures.whenDone(
                loop,
                nodes.call(last, options.reading.via),
                synced -> intake.fail(missing),
                refusal -> intake.fail(refusal.code() == ErrorCode.CURSOR_UNSAFE ? refusal : missing));
    }

    private void settle(List<Commit> settled, @Nullable BraidException failure) {
        commits.removeAll(settled);
        for (Commit commit : settled) {
            if (failure == null) {
                commit.result.complete(null);
            } else {
                holdings.onCommitFailed(commit.held);
                commit.result.completeExceptionally(failure);
            }
        }
    }

    private Member newMember() {
        long id = loop.random().nextLong(1, Long.MAX_VALUE);
        String name = options.workerName.isEmpty() ? "worker-%06x".formatted(id & 0xFF_FFFF) : options.workerName;
        return new Member(id, name, options.choice, options.sessionMillis);
    }

    private static BraidException fenced() {
        return new BraidException(
                ErrorCode.FENCED,
                "A stream has gone to another worker, which resumes from its last checkpoint. Poll to carry on.");
    }
}
