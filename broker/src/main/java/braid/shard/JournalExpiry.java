package braid.shard;

import braid.catalog.Catalog;
import braid.history.History;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.Stamps;
import java.util.HashMap;
import java.util.Map;

/**
 * Gets every value out of the journal before retention removes it from history, however quiet the node is.
 *
 * <p>That takes two steps. A shard's leader asks for a checkpoint, which makes the entries before it obsolete on all
 * replicas. Then each node purges its journal, because obsolete records stay in its files until they are written over.
 * Neither step is taken unless something was written since the last, so an idle cluster falls silent.
 *
 * <p>Changes can leave history sooner: by size, by a lowered retention or a table's shorter one, by a drop, or with a replica that moves away. The journal is
 * then purged at once, unless it has lost them already. Those that an intake forwarded to other shards
 * have an {@link ErasureNote} instead.
 */
final class JournalExpiry {
    private static final long ROUND_MICROS = 1_000_000;

    /** Together three quarters of the retention, which leaves the rest for rounds, elections and the disk. */
    private static final int CHECKPOINTS_PER_RETENTION = 4;

    private static final int PURGES_PER_RETENTION = 2;

    /** A node does not know how old what it starts with is. It takes each step once, when it should have caught up. */
    private static final long CATCH_UP_MICROS = 30_000_000;

    private static final long LEAST_PURGES_APART_MICROS = 5_000_000;

    /** A busy cluster renews those notes with every trim. */
    private static final long NOTES_APART_MICROS = 60_000_000;

    private final Loop loop;
    private final Catalog catalog;
    private final Shards shards;
    private final Map<Integer, Long> writtenSinceMicros = new HashMap<>();
    /** By shard, the stamp up to which its changes are out of the journal. */
    private final Map<Integer, Long> erasedThrough = new HashMap<>();

    /** The same for all its entries. */
    private final Map<Integer, Long> purgedThrough = new HashMap<>();

    /** By shard, the stamp of the first note that has come since its entries were last purged. */
    private final Map<Integer, Long> noted = new HashMap<>();

    private long notesDueAtMicros = Long.MIN_VALUE;
    private long changedSinceMicros;
    private long purgedAtMicros = Long.MIN_VALUE / 2;

    JournalExpiry(Loop loop, Catalog catalog, Shards shards) {
        this.loop = loop;
        this.catalog = catalog;
        this.shards = shards;
        this.changedSinceMicros = loop.nowMicros();
    }

    void start() {
        loop.every(ROUND_MICROS, () -> {
            checkpointAfter(catalog.retentionMillis() / CHECKPOINTS_PER_RETENTION);
            purgeAfter(catalog.retentionMillis() / PURGES_PER_RETENTION);
            if (loop.nowMicros() >= notesDueAtMicros) {
                followNotes();
            }
            if (holdsWhatHistoryHasLost() && loop.nowMicros() - purgedAtMicros >= LEAST_PURGES_APART_MICROS) {
                purge();
            }
        });
        if (!shards.all().isEmpty() || !shards.replicas().removedShards().isEmpty()) {
            loop.schedule(CATCH_UP_MICROS, () -> checkpointAfter(0));
            loop.schedule(2 * CATCH_UP_MICROS, this::purge);
        }
    }

    private void checkpointAfter(long millis) {
        writtenSinceMicros.keySet().removeIf(id -> shards.get(id) == null);
        for (Shard shard : shards.all()) {
            if (!shard.isWrittenSinceSeal()) {
                writtenSinceMicros.remove(shard.id());
            } else if (millisSince(writtenSinceMicros.computeIfAbsent(shard.id(), id -> loop.nowMicros())) >= millis
                    && shard.replica().isLeader()) {
                writtenSinceMicros.remove(shard.id());
                Futures.whenDone(loop, shard.submit(new Command.Seal(false)), stamp -> {}, deposed -> {});
            }
        }
    }

    private void purgeAfter(long millis) {
        if (!shards.replicas().isChangedSincePurge()) {
            changedSinceMicros = loop.nowMicros();
        } else if (millisSince(changedSinceMicros) >= millis) {
            purge();
        }
    }

    private void followNotes() {
        noted.entrySet().removeIf(note -> note.getValue() <= purgedThrough.getOrDefault(note.getKey(), Stamps.NONE));
        boolean isCheckpointed = false;
        for (Shard shard : shards.all()) {
            if (ErasureNote.stampIn(shard) <= purgedThrough.getOrDefault(shard.id(), Stamps.NONE)) {
                continue;
            }
            long stamp = noted.computeIfAbsent(shard.id(), id -> ErasureNote.stampIn(shard));
            if (shard.checkpointedStamp() >= stamp) {
                isCheckpointed = true;
            } else if (shard.replica().isLeader() && shard.isWrittenSinceSeal()) {
                Futures.whenDone(loop, shard.submit(new Command.Seal(false)), done -> {}, deposed -> {});
            }
        }
        if (isCheckpointed) {
            notesDueAtMicros = loop.nowMicros() + NOTES_APART_MICROS;
            purge();
        }
    }

    /** A trim counts once its checkpoint is saved, since only what that replaces can be purged. */
    private boolean holdsWhatHistoryHasLost() {
        shards.all()
                .forEach(shard -> erasedThrough.putIfAbsent(
                        shard.id(), shard.logs().history().trims().highest()));
        return erasedThrough.entrySet().stream().anyMatch(erased -> {
            Shard shard = shards.get(erased.getKey());
            if (shard == null) {
                return true;
            }
            History history = shard.logs().history();
            return Math.min(history.trims().highest(), history.checkpointedThrough()) > erased.getValue();
        });
    }

    private void purge() {
        changedSinceMicros = loop.nowMicros();
        purgedAtMicros = loop.nowMicros();
        erasedThrough.clear();
        shards.all()
                .forEach(shard ->
                        erasedThrough.put(shard.id(), shard.logs().history().checkpointedThrough()));
        shards.all().forEach(shard -> purgedThrough.put(shard.id(), shard.checkpointedStamp()));
        shards.replicas().purgeJournal();
    }

    private long millisSince(long micros) {
        return (loop.nowMicros() - micros) / 1000;
    }
}
