package braid.shard;

import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.shard.ShardProtocol.OpenWatch;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The mergers that read one replica. They are sent away when it cannot tell being idle from being behind. */
final class MergerSubscriptions {
    /** Long enough for an ordinary election, which is no reason to move. */
    private static final long GRACE_MICROS = 200_000;

    /** Quiet watches take turns at hearing how far the shard has come, so thousands cost no more than this many. */
    private static final int HEARTBEATS_A_SECOND = 128;

    private static final int HEARTBEATS_A_STEP = 16;
    private static final long STEP_MICROS = 1_000_000L * HEARTBEATS_A_STEP / HEARTBEATS_A_SECOND;

    final PieceCuts cuts;

    private final Shard shard;
    private final NodeContext context;

    /** In the order of their turns for a heartbeat. */
    private final Set<MergerSubscription> open = new LinkedHashSet<>();

    /** Those that have news, or wait for a stamp. An entry costs nothing for the others. */
    private final Set<MergerSubscription> due = new LinkedHashSet<>();

    private long registerChanges;

    private int recoveriesAtLastPump;
    private Loop.@Nullable Timer grace;
    private long noteVersion = Stamps.NONE;
    private int notedRecoveries;

    MergerSubscriptions(Shard shard, NodeContext context) {
        this.shard = shard;
        this.context = context;
        this.cuts = new PieceCuts(shard.replica(), shard.logs()::watchedBounds, context.peers());
    }

    void add(MergerSubscription watch) {
        open.add(watch);
        readNote();
        shard.replica().wantPromptCommits(true);
    }

    void remove(MergerSubscription watch) {
        open.remove(watch);
        due.remove(watch);
        shard.replica().wantPromptCommits(!open.isEmpty());
    }

    /** See {@link SuccessorStarts}. */
    CompletableFuture<PartitionSet> partitionsToRead(OpenWatch watch) {
        return new SuccessorStarts(context.catalog(), context.leaders()).partitionsToRead(shard, watch);
    }

    int size() {
        return open.size();
    }

    boolean canServe() {
        return shard.replica().isTrusted() && shard.replica().isInTouch() && !shard.isHeld() && !isUnreadable();
    }

    /** An only copy still serves what is in memory. */
    private boolean isUnreadable() {
        return shard.logs().history().areReadsHung()
                && shard.replica().members().voters().size() > 1;
    }

    /** Returns how many recoveries the cluster has had. The shard's log may tell of one before this node's catalog does. */
    int recoveries() {
        return Math.max(notedRecoveries, context.catalog().recoveries().size());
    }

    /** Returns a number that rises with each change of the shard's registers. */
    long registerChanges() {
        return registerChanges;
    }

    void pumpAfterNextEntry(MergerSubscription watch) {
        if (watch.isOpen()) {
            due.add(watch);
        }
    }

    void pump() {
        if (recoveries() != recoveriesAtLastPump) {
            recoveriesAtLastPump = recoveries();
            due.addAll(open);
        }
        if (!due.isEmpty()) {
            List<MergerSubscription> now = List.copyOf(due);
            now.forEach(due::remove); // Clearing would cost as much as the set was ever large.
            now.forEach(MergerSubscription::pump);
        }
    }

    /** Lets quiet watches learn how far the shard has come. Call it once a second. */
    void heartbeat() {
        onStatusChanged();
        cuts.tellLeader();
        heartbeat(Math.min(HEARTBEATS_A_SECOND, open.size()));
    }

    private void heartbeat(int count) {
        for (int left = Math.min(count, HEARTBEATS_A_STEP); left > 0 && !open.isEmpty(); left--) {
            MergerSubscription watch = open.iterator().next();
            open.remove(watch);
            open.add(watch);
            watch.heartbeat();
        }
        if (count > HEARTBEATS_A_STEP) {
            context.loop().schedule(STEP_MICROS, () -> heartbeat(count - HEARTBEATS_A_STEP));
        }
    }

    void onRegistersChanged() {
        readNote();
        registerChanges++;
    }

    void onStatusChanged() {
        if (canServe() && grace != null) {
            grace.cancel();
            grace = null;
        } else if (!canServe() && grace == null && !open.isEmpty()) {
            grace = context.loop().schedule(GRACE_MICROS, () -> {
                grace = null;
                refuseAll();
            });
        }
    }

    void refuseAll() {
        BraidException reason = refusal();
        List.copyOf(open).forEach(watch -> watch.end(reason));
    }

    BraidException refusal() {
        if (shard.isHeld()) {
            return shard.awaitingRecord();
        }
        String why = isUnreadable()
                ? "cannot read its disk"
                : shard.replica().isTrusted() ? "is out of touch with a majority" : "has not caught up";
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "Waiting for shard %d, on nodes %s: its replica on node %d %s."
                        .formatted(shard.id(), context.catalog().replicasOf(shard.id()), context.self(), why));
    }

    private void readNote() {
        long version = RecoveryNote.versionIn(shard.registers());
        if (version != noteVersion) {
            noteVersion = version;
            notedRecoveries = RecoveryNote.in(shard.registers()).records().size();
        }
    }
}
