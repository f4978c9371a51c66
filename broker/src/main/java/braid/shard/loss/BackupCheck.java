package braid.shard.loss;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Edition;
import braid.catalog.Fact;
import braid.catalog.Schema;
import braid.host.Disk;
import braid.model.BraidException;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.wire.Records;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Tells a backup from a newer folder by the time at which the operator says that it was taken. The nodes cannot: beside one older
 * folder, two newer ones look like a backup in which a replica was behind.
 */
public final class BackupCheck {
    /** An entry is dated at the end of the tick in which it is made, and the load never calls for a longer one. */
    private static final long LONGEST_TICK_MILLIS = 40;

    private BackupCheck() {}

    /** Throws if a stopped node's folder was written after a time. Otherwise returns when it last was, if ever. Blocks. */
    public static Optional<Instant> requireTakenBy(Disk disk, Instant taken) throws IOException {
        Optional<Instant> written = lastWrite(disk);
        if (written.filter(taken.plusMillis(LONGEST_TICK_MILLIS)::isBefore).isPresent()) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("Nothing was changed: this folder was last written at %s, so it is no backup from %s. Put the backup in its"
                                    + " place. If it is the backup, give the time at which that was finished, by the nodes' clocks.")
                            .formatted(written.get(), taken));
        }
        return written;
    }

    /** The catalog's own log is left out, since its stamps leap ahead at a forced recovery. */
    private static Optional<Instant> lastWrite(Disk disk) throws IOException {
        List<Fact> copy = CatalogCopy.factsOn(disk);
        Dates inherited = copy.stream()
                .filter(fact -> fact.key().equals(Schema.DATES.key("")) && !fact.isRemoved())
                .map(fact -> Records.decode(Dates.class, fact.value()))
                .findAny()
                .orElse(Dates.NONE);
        long epoch = Edition.of(copy).epoch();
        return StoredShard.allOn(disk).stream()
                .filter(replica -> replica.log().shard() != Catalog.SHARD
                        && replica.log().end().index() > 0)
                .map(replica -> replica.lastWrite(inherited, epoch))
                .max(Comparator.naturalOrder());
    }
}
