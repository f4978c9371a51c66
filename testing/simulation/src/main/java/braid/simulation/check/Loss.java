package braid.simulation.check;

import static braid.simulation.check.Promises.require;

import braid.model.Owners;
import braid.model.Position;
import braid.model.ShardRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A run's one restore, or its forced recoveries of some shards at once: the only events that may take saved changes.
 * What they take stays lost, and whoever wrote or read it is told.
 */
public final class Loss {
    /** The error of a write to a slot, while these shards were open. A writer that has an old map may be told of another shard by name. */
    private record Notice(String writer, long slot, long at, Owners owners, String error) {
        boolean concerns(Write lost) {
            return owners.shardAt(slot) == owners.shardAt(lost.slot())
                    || (lost.savedAmong != null && lost.savedAmong.contains(slot))
                    || error.startsWith("Shard " + lost.savedIn + " ");
        }
    }

    private final ClientHistory history;
    private final long backedUpAt;
    private final Map<Integer, Long> keptByShard = new TreeMap<>();
    private final Map<Integer, Long> logEndByShard = new TreeMap<>();
    private final Map<Integer, Long> answeredAtByShard = new TreeMap<>();
    private final BitSet endedBeforeRecovery = new BitSet();
    private final List<Notice> notices = new ArrayList<>();
    private final Map<Write, Set<Position>> salvaged = new HashMap<>();
    private final Map<Integer, Set<String>> salvagedKeys = new HashMap<>();
    private long endedAt = Write.NEVER;
    private long lastShardAt;
    private boolean traceless;

    Loss(ClientHistory history, long backedUpAt) {
        this.history = history;
        this.backedUpAt = backedUpAt;
    }

    /** A shard is to be recovered by force, and is said to keep all up to a stamp, from a log that may go further. */
    public void ofShard(int shard, long kept, long logEnd) {
        logEndByShard.merge(shard, logEnd, Math::max);
        keptByShard.merge(shard, kept, Math::min);
        lastShardAt = history.now();
        if (history.hasLoggedEnd(shard)) {
            endedBeforeRecovery.set(shard);
        }
    }

    /** The operator has been told that a shard is recovered. */
    public void onRecovered(int shard) {
        answeredAtByShard.putIfAbsent(shard, history.now());
    }

    /** The history that is given up has ended, so every write from now on belongs to the new one. */
    public void onHistoryEnded() {
        endedAt = history.now();
    }

    /** The disks' blocks have gone back, which no node can tell from a power cut. */
    public void onRolledBack() {
        traceless = true;
    }

    boolean isTraceless() {
        return traceless;
    }

    /** A writer has been told that the shard of a write has lost some of its earlier ones. */
    public void onWriterTold(Write write, String error) {
        notices.add(new Notice(
                write.writer, write.slot(), history.now(), history.shards().now(), error));
    }

    /** An operator has got a write out of the folder of a node that a recovery had left out. */
    public void onSalvaged(Write write, Position position) {
        if (write.savedIn < 0) {
            write.savedIn = write.shardAt(position.stamp());
        }
        salvaged.computeIfAbsent(write, first -> new HashSet<>()).add(position);
    }

    public void onKeySalvaged(int table, String key) {
        salvagedKeys.computeIfAbsent(table, first -> new HashSet<>()).add(key);
    }

    /** Returns whether a write to a table with checks of its own may be missing from the cluster. A restore keeps no trace. */
    public boolean excuses(int table, String key) {
        return isRestore() || salvagedKeys.getOrDefault(table, Set.of()).contains(key);
    }

    /** All nodes have returned, so what forced recoveries took was there to be salvaged, and nothing else was. */
    void verifySalvage(List<Write> writes) {
        for (Write write : isRestore() ? List.<Write>of() : writes) {
            Set<Position> found = salvaged.getOrDefault(write, Set.of());
            require(
                    !write.lost || !write.isAcknowledged() || !found.isEmpty(),
                    "An acknowledged write was deleted without a chance to salvage it",
                    write);
            require(
                    write.position == null || !found.contains(write.position),
                    "A write was salvaged that the cluster has",
                    write);
        }
    }

    boolean isRestore() {
        return backedUpAt != Write.NEVER;
    }

    /** Returns whether a write was sent once another was certainly lost. The successor of a shard goes on until that is recovered. */
    boolean isSentAfterLossOf(Write lost, Write next) {
        return (isRestore() || lost.shard() >= next.shard())
                ? hasEndedBefore(next.sentAt)
                : answeredAtByShard.getOrDefault(lost.shard(), Write.NEVER) < next.sentAt;
    }

    /** Returns whether a write may have been lost by a shard that had ended. Its successors then keep its number, and its value. */
    boolean mayBeInherited(Write write) {
        return write.lost && write.possibleShards().anyMatch(this::mayHaveLostItsMiddle);
    }

    /** Returns whether a shard had ended before a recovery cut its log. A restore takes the successors back too, and so leaves no gap. */
    boolean mayHaveLostItsMiddle(int shard) {
        ShardRange range = history.shards().range(shard);
        return endedBeforeRecovery.get(shard)
                && range != null
                && keptByShard.getOrDefault(shard, range.until()) < range.until();
    }

    boolean hasEndedBefore(long moment) {
        return endedAt < moment;
    }

    /**
     * Returns whether a write is of the new history for a reader that differs from it in some shards. Once one of those
     * is recovered, every later write is. Until then nothing of them is lost, and a stream that has given them away goes on.
     */
    boolean isNewTo(Write write, BitSet differing, boolean gaveThemAway) {
        if (wasAnyRecoveredBefore(differing, write.sentAt)) {
            return true;
        }
        boolean anyShardCounts = keptByShard.size() <= 1 || (lastShardAt < write.sentAt && !gaveThemAway);
        return concerns(write) && endedAt < write.sentAt && (anyShardCounts || differing.get(write.shard()));
    }

    /** Returns the shards that are recovered by force, of which a restore has none. */
    BitSet shards() {
        BitSet shards = new BitSet();
        keptByShard.keySet().stream().filter(shard -> shard >= 0).forEach(shards::set);
        return shards;
    }

    /** Returns those of them that may have lost a write which anybody has seen there. */
    BitSet shardsWithLosses() {
        BitSet shards = new BitSet();
        history.writes().stream()
                .filter(write -> write.savedIn >= 0 && mayTake(write))
                .forEach(write -> shards.set(write.savedIn));
        return shards;
    }

    boolean wasAnyRecoveredBefore(BitSet shards, long moment) {
        return shards.stream().anyMatch(shard -> answeredAtByShard.getOrDefault(shard, Write.NEVER) < moment);
    }

    boolean concerns(int shard) {
        return isRestore() || keptByShard.containsKey(shard);
    }

    boolean concerns(Write write) {
        return isRestore() || write.possibleShards().anyMatch(keptByShard::containsKey);
    }

    /** Returns whether a shard that had a write's partition before was recovered after it was sent. That begins an era, as any shard of a stream does. */
    boolean mayRenumber(Write write) {
        return history.shards().before(write.shard()).stream()
                .anyMatch(ended -> ended.contains(write.slot())
                        && keptByShard.getOrDefault(ended.shard(), ended.until()) < ended.until()
                        && write.sentAt < answeredAtByShard.getOrDefault(ended.shard(), Write.NEVER));
    }

    /** Returns whether a write may be gone, or at another position, after the loss. */
    boolean mayTake(Write write) {
        if (!concerns(write) || endedAt < write.sentAt) {
            return false;
        }
        return isRestore()
                ? write.firstKnownAt > backedUpAt
                : write.position == null || write.position.stamp() > keptByShard.getOrDefault(write.shard(), 0L);
    }

    /**
     * Returns whether a reader that opened at a moment need not find an acknowledged write in place: the loss may have moved it
     * since, or a restore took the write back to before its acknowledgement.
     */
    boolean voidsAcknowledgement(Write write, long openedAt) {
        return mayTake(write) && (openedAt < endedAt || (isRestore() && write.acknowledgedAt < endedAt));
    }

    /** Returns whether a write that was acknowledged before the loss stands where no kept log can have had it. */
    boolean isSavedAgain(Write write) {
        if (write.position == null || endedAt < write.acknowledgedAt) {
            return false;
        }
        return isRestore()
                ? backedUpAt < write.sentAt
                : write.position.stamp() > logEndByShard.getOrDefault(write.shard(), 0L);
    }

    /** Returns whether a cursor, first given at a moment, is sure to lie in the history that is kept. */
    boolean spares(long stamp, long givenAt) {
        return isRestore()
                ? givenAt < backedUpAt
                : keptByShard.values().stream().allMatch(kept -> stamp <= kept);
    }

    /** No write of a writer is acknowledged on top of its lost ones without a word. */
    void verifyWritersWereTold(List<Write> writes) {
        for (Write lost :
                writes.stream().filter(write -> write.lost && write.hasReceipt).toList()) {
            writes.stream()
                    .filter(next -> next.writer.equals(lost.writer) && next.isInShardOf(lost))
                    .filter(next -> next.isAcknowledged() && isSentAfterLossOf(lost, next))
                    .findFirst()
                    .ifPresent(next -> require(
                            notices.stream()
                                    .anyMatch(notice -> notice.writer.equals(lost.writer)
                                            && notice.concerns(lost)
                                            && notice.at < next.acknowledgedAt),
                            "A writer was not told that its write was lost",
                            lost,
                            next));
        }
    }
}
