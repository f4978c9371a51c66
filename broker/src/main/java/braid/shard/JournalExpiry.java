package braid.shard;

import braid.catalog.Catalog;
import braid.host.Loop;
import braid.link.Futures;
import java.util.HashMap;
import java.util.Map;

/**
 * Gets every value out of the journal before retention removes it from history, however quiet the node is.
 *
 * <p>That takes two steps. A shard's leader asks for a checkpoint, which makes the entries before it obsolete on all
 * replicas. Then each node purges its journal, because obsolete records stay in its files until they are written over.
 * Neither step is taken unless something was written since the last, so an idle cluster falls silent.
 */
final class JournalExpiry {
    private static final long ROUND_MICROS = 1_000_000;

    /** Together three quarters of the retention, which leaves the rest for rounds, elections and the disk. */
    private static final int CHECKPOINTS_PER_RETENTION = 4;

    private static final int PURGES_PER_RETENTION = 2;

    /** A node does not know how old what it starts with is. It takes each step once, when it should have caught up. */
    private static final long CATCH_UP_MICROS = 30_000_000;

    private final Loop loop;
    private final Catalog catalog;
    private final Shards shards;
    private final Map<Integer, Long> writtenSinceMicros = new HashMap<>();
    private long changedSinceMicros;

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
        });
        if (!shards.all().isEmpty() || !shards.replicas().removedShards().isEmpty()) {
            loop.schedule(CATCH_UP_MICROS, () -> checkpointAfter(0));
            loop.schedule(2 * CATCH_UP_MICROS, shards.replicas()::purgeJournal);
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
            changedSinceMicros = loop.nowMicros();
            shards.replicas().purgeJournal();
        }
    }

    private long millisSince(long micros) {
        return (loop.nowMicros() - micros) / 1000;
    }
}
