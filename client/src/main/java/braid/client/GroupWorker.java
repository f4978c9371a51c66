package braid.client;

import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Stamps;
import braid.protocol.GroupProtocol.Grant;
import braid.protocol.ReadProtocol.Described;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker of a group. It is given streams and resumes each where the group left it. Hand-offs need no handling: a
 * stream waits at one until the group has processed its givers, so each key stays in order across all workers.
 *
 * <p>Unless progress is manual, a poll says that the batch before it is done. Closing does not, as it may follow an
 * exception; to stop without repeats, call {@link #done} first.
 */
public final class GroupWorker implements Source {
    private static final Logger LOG = LoggerFactory.getLogger(GroupWorker.class);

    private final LoopGate gate;
    private final GroupOptions options;
    private final SubscriptionSet intake;
    private final HeldStreams holdings;
    private final Membership membership;
    private volatile Optional<Instant> trimmedThrough = Optional.empty();
    private final BitSet streamsWithOwnCursor = new BitSet();
    private @Nullable Batch inHand;

    /** The stamp at which the group starts, once a saved cursor has shown that the copy began before that. */
    private long lateStart = Stamps.NONE;

    /** The next batch, which waits for the coordinator's word on a recovery. */
    private @Nullable Batch withheld;

    private volatile @Nullable CompletableFuture<Void> left;
    private volatile boolean finished;

    private GroupWorker(LoopGate gate, Nodes nodes, GroupOptions options, SubscriptionSet intake) {
        this.gate = gate;
        this.options = options;
        this.intake = intake;
        this.holdings = new HeldStreams(intake.scan.feed().homes().size());
        this.membership = new Membership(nodes, options, intake, holdings);
    }

    static CompletableFuture<GroupWorker> join(LoopGate gate, PageRouter switchboard, GroupOptions options) {
        ReaderOpener opener = new ReaderOpener(gate, switchboard, options.reading);
        return opener.describe(options.choice.streams())
                .thenCompose(described -> opener.openIntake(described, List.of())
                        .thenCompose(intake ->
                                new GroupWorker(gate, switchboard.nodes, options, intake).enter(opener, described)));
    }

    @Override
    public Feed feed() {
        return intake.scan.feed();
    }

    /** Returns the streams that the worker is reading, as of its last poll. */
    public List<Integer> streams() {
        return holdings.opened().stream().map(holding -> holding.grant.stream()).toList();
    }

    @Override
    public @Nullable Batch poll(Duration timeout) {
        return intake.inbox.await(this, timeout);
    }

    @Override
    public @Nullable Batch poll() {
        try {
            return take();
        } catch (BraidException why) {
            if (why.code() == ErrorCode.CURSOR_UNSAFE) {
                gate.execute(membership::acknowledgeLoss);
            }
            throw why;
        }
    }

    private @Nullable Batch take() {
        if (left != null) {
            throw new BraidException(ErrorCode.CLOSED, "The worker has left its group.");
        }
        if (membership.onPoll()) {
            reportSoon();
        }
        if (inHand != null && !options.manualProgress) {
            done(inHand.cursor());
        }
        inHand = null;
        // Asked first, since an answer that renews the lease may also bring chores. Own cursors are fenced by epoch.
        boolean mayRead = options.store != null || membership.hasLease();
        doChores();
        requireNoStreamSkips();
        if (!mayRead) {
            intake.inbox.sleep();
            return null;
        }
        Batch batch = withheld != null ? withheld : intake.inbox.take();
        withheld = batch != null && options.store == null && !membership.mayDeliver(batch) ? batch : null;
        if (withheld != null) {
            intake.inbox.sleep();
            return null;
        }
        if (batch != null && holdings.onDelivered(batch)) {
            reportSoon();
        }
        finished = batch == null
                && intake.lastStamp != SubscriptionSet.NEVER
                && holdings.areDeliveredThrough(intake.lastStamp);
        inHand = batch;
        return batch;
    }

    /**
     * Says that a stream is processed up to a cursor, or with own cursors, saved. It costs no message: the group hears
     * within seconds, and at once if a hand-off waits. Any thread may call. Throws {@code FENCED} for a stream that has
     * gone.
     */
    public void done(Cursor cursor) {
        intake.checkIsOwn(cursor.withFirstLayout(cursor.firstLayout()));
        if (holdings.markDone(cursor)) {
            reportSoon();
        }
    }

    /** Completes when all that is done is durable in the cluster. Fails with {@code FENCED} if a stream has gone. */
    public CompletableFuture<Void> commit() {
        List<HeldStream> held = holdings.opened();
        return gate.submit(() -> membership.commit(held));
    }

    /** Commits what is done, and gives the streams to the other workers at once. For the thread that polls. */
    public CompletableFuture<Void> leave() {
        CompletableFuture<Void> leaving = left;
        if (leaving == null) {
            List<HeldStream> held = holdings.opened();
            try {
                held.forEach(this::release);
            } finally {
                intake.close("worker");
                leaving = gate.submit(() -> membership.leave(held));
                left = leaving;
            }
        }
        return leaving;
    }

    @Override
    public void onReady(Runnable callback) {
        intake.inbox.onReady(callback, this::close);
    }

    @Override
    public @Nullable BraidException obstacle() {
        BraidException failure = intake.obstacle();
        failure = failure != null ? failure : membership.obstacle();
        return failure != null ? failure : holdings.obstacle(intake.lastStamp);
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    /** Leaves, and where it may, waits until it has. Use {@link #leave()} to learn whether that worked. */
    @Override
    public void close() {
        CompletableFuture<Void> leaving = leave();
        try {
            if (gate.mayBlock()) {
                gate.await(leaving);
            }
        } catch (BraidException why) {
            LOG.warn("Group '{}' may repeat this worker's last changes: {}", options.group, why.getMessage());
        }
    }

    private CompletableFuture<GroupWorker> enter(ReaderOpener opener, Described described) {
        intake.learnOfNodes();
        return Groups.makingIfNew(
                        membership::join, options.hasStart ? () -> opener.locateGroup(described, options.group) : null)
                .whenComplete((joined, error) -> {
                    if (error != null) {
                        intake.close("worker");
                    }
                })
                .thenApply(joined -> {
                    trimmedThrough = joined.trimmedThrough();
                    return this;
                });
    }

    /** Returns what {@link Reader#trimmedThrough} would for the group, if that was reading from the earliest when this worker joined. */
    public Optional<Instant> trimmedThrough() {
        return trimmedThrough;
    }

    private void doChores() {
        HeldStreams.Chore chore = holdings.nextChore();
        if (chore == null) {
            return;
        }
        try {
            for (; chore != null; chore = holdings.nextChore()) {
                if (chore.open()) {
                    open(chore.holding());
                } else {
                    release(chore.holding());
                }
            }
        } finally {
            intake.connect();
            reportSoon();
        }
    }

    private void open(HeldStream holding) {
        Grant grant = holding.grant;
        Cursor own = options.store == null ? null : options.store.gained(grant.stream(), grant.epoch());
        if (own == null && holding.startInDoubt) {
            requireNoLostStart(grant);
        }
        Cursor start = own == null ? grant.start() : own;
        if (start.stream() != grant.stream()) {
            throw new BraidException(
                    ErrorCode.CURSOR_FOREIGN,
                    "The store gave a cursor of stream %d for stream %d.".formatted(start.stream(), grant.stream()));
        }
        // A cursor that does not say which layout it is of follows moves, as its group does.
        Cursor followingMoves = start.withFirstLayout(start.firstLayout());
        holdings.onOpened(holding, intake.open(followingMoves, grant.epoch()), followingMoves, options.store != null);
        if (own != null) {
            streamsWithOwnCursor.set(grant.stream());
            if (own.compareTo(grant.start()) < 0
                    && !Start.earliest().isSurely(grant.start(), feed(), intake.scan.dates())) {
                lateStart = grant.start().position().stamp();
            }
        }
    }

    /** A loss can bring back a dropped group in place of its successor, which may have started earlier or later. */
    private void requireNoLostStart(Grant grant) {
        if (!options.hasStart || !options.reading.start.isSurely(grant.start(), feed(), intake.scan.dates())) {
            throw new BraidException(
                    ErrorCode.CURSOR_UNSAFE,
                    ("Stream %d has no saved cursor, and a restore or a forced recovery may have changed the start of group '%s'."
                                    + " Repeat any lost drop, check your copy, then run 'braid group resume %2$s --force'.")
                            .formatted(grant.stream(), options.group));
        }
    }

    /** In a copy that is older than its group, a stream without a saved cursor would skip its changes up to the group's start. */
    private void requireNoStreamSkips() {
        if (lateStart == Stamps.NONE) {
            return;
        }
        int unproven = streamsWithOwnCursor.nextClearBit(0);
        if (feed().keptLayouts().stream()
                .anyMatch(layout -> layout.since() <= lateStart && unproven < layout.streams())) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("A saved cursor is older than the start of group '%s', and this worker has been given none for stream %d, which may"
                                    + " therefore skip changes. Drop the group, and start at earliest. Beforehand, delete the cursor of"
                                    + " any stream that got its first one in this group.")
                            .formatted(options.group, unproven));
        }
        lateStart = Stamps.NONE;
    }

    private void release(HeldStream holding) {
        Subscription subscription = holding.subscription;
        if (subscription != null) {
            intake.drop(subscription);
            if (withheld != null && withheld.stream() == holding.grant.stream()) {
                withheld = null;
            }
            options.onLost.accept(holding.grant.stream());
            if (options.store != null) {
                options.store.lost(holding.grant.stream(), holding.grant.epoch());
            }
        }
        holdings.onClosed(holding);
    }

    private void reportSoon() {
        gate.execute(membership::syncSoon);
    }
}
