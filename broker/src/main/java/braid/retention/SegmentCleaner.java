package braid.retention;

import braid.history.History;
import braid.history.Loans;
import braid.history.StoredFile;
import braid.host.Loop;
import braid.journal.KeptSegments;
import braid.link.Futures;
import braid.partition.Storage;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the journal's retired segments, oldest first, once no history points into them.
 *
 * <p>A segment holds all of a node's shards, and retention trims each by itself. Usually they follow each other closely, and
 * the segment goes at no cost. If a shard has left, or some are trimmed much further than others, what is still needed
 * of the oldest segment is copied into the history files. That is the second write that keeping it had saved, so nothing
 * is ever written more than twice.
 */
public final class SegmentCleaner {
    /** Copying begins when more than this part of the retired segments is of no use. Up to a quarter never was. */
    static final int WASTE_DIVISOR = 3;

    /** Changes whose file was deleted leave the segments within this part of the time that history lasts. Other shards need half of it. */
    private static final int ERASURES_PER_RETENTION = 4;

    /** About how long a trim takes once it is due. */
    private static final long TRIM_MILLIS = 3_000;

    /** From that time on, the segments up to an id hold changes that should be gone. */
    private record Deletion(long atMicros, int throughSegment, long historyMillis) {}

    private final Loop loop;
    private final Shards shards;
    private final Storage storage;
    private final KeptSegments segments;
    private final LongSupplier retentionMillis;
    private final ArrayDeque<Deletion> deletions = new ArrayDeque<>();
    private int noted;
    private int overdueThrough;
    private long wastedBytes;

    private boolean copying;

    public SegmentCleaner(Loop loop, Shards shards, Storage storage, LongSupplier retentionMillis) {
        this.loop = loop;
        this.shards = shards;
        this.storage = storage;
        this.segments = shards.replicas().keptSegments();
        this.retentionMillis = retentionMillis;
    }

    /** Returns about how much of the retired segments no history needs. */
    long wastedBytes() {
        return wastedBytes;
    }

    public void round() {
        noteDeletions();
        // Most nodes keep nothing, and need not go through their files.
        Loans loans = segments.oldestRetired() == KeptSegments.NONE ? Loans.NONE : loansFrom(segments.oldestRetired());
        if (loans == null) {
            return;
        }
        segments.deleteBefore(loans.first());
        wastedBytes = Math.max(0, segments.retiredBytes() - loans.bytes());
        int oldest = segments.oldestRetired();
        boolean due = oldest <= Math.max(overdueThrough, segments.evictedThrough())
                || wastedBytes > segments.retiredBytes() / WASTE_DIVISOR;
        if (due && oldest != KeptSegments.NONE && !copying) {
            copying = true;
            Futures.whenDone(
                    loop,
                    Futures.all(shards.all().stream()
                            .map(shard -> shard.logs().history().borrowing().giveBack(oldest))
                            .toList()),
                    done -> onCopied(oldest),
                    later -> copying = false);
        }
    }

    private void onCopied(int segment) {
        copying = false;

        Loans loans = loansFrom(segment);
        if (loans != null && loans.first() > segment) {
            round();
        }
    }

    private void noteDeletions() {
        if (storage.lastSegmentWithDeletions() > noted) {
            noted = storage.lastSegmentWithDeletions();
            deletions.add(new Deletion(loop.nowMicros(), noted, historyMillis()));
        }
        while (!deletions.isEmpty() && isOverdue(deletions.element())) {
            overdueThrough = deletions.remove().throughSegment;
        }
    }

    private boolean isOverdue(Deletion deletion) {
        long lastsMillis = Math.min(retentionMillis.getAsLong(), deletion.historyMillis);
        return (loop.nowMicros() - deletion.atMicros) / 1000 >= lastsMillis / ERASURES_PER_RETENTION + TRIM_MILLIS;
    }

    /** Returns how far back the largest history reaches. Under a size limit that is far less than the retention. */
    private long historyMillis() {
        return shards.all().stream()
                .map(shard -> shard.logs().history())
                .max(Comparator.comparingLong(History::bytesStored))
                .flatMap(history -> history.endedFiles().stream()
                        .filter(StoredFile::isEnded)
                        .findFirst())
                .map(oldest -> storage.clock().millis() - oldest.endedAtMillis())
                .orElse(0L);
    }

    private @Nullable Loans loansFrom(int segment) {
        Loans all = Loans.NONE;
        for (Shard shard : shards.all()) {
            Loans loans = shard.logs().history().borrowing().from(segment);
            if (loans == null) {
                return null;
            }
            all = all.plus(loans);
        }
        return all;
    }
}
