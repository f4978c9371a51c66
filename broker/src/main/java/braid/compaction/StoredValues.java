package braid.compaction;

import braid.compaction.CompactionProtocol.NotedListing;
import braid.compaction.TableValues.Listing;
import braid.host.Disk;
import braid.latest.DamagedValuesException;
import braid.latest.StoredRows;
import braid.latest.ValueFile;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Piece;
import braid.model.Stamps;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.wire.Records;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The latest values of a replica that is stopped or set aside. Reading them changes nothing, and blocks. */
public final class StoredValues {
    private final Disk disk;
    private final int shard;
    private final Registers registers;
    private final Set<String> names;

    public StoredValues(Disk disk, int shard, Registers registers) throws IOException {
        this.disk = disk;
        this.shard = shard;
        this.registers = registers;
        this.names = Set.copyOf(disk.list(ValueFile.Name.PREFIX + shard + "."));
    }

    /** Returns whether a replica's log, applied or not, lists the values of any table. */
    public static boolean areListedIn(Shard shard) {
        return !TableValues.loggedListingsIn(shard).stream().allMatch(Listing::isReleased);
    }

    public boolean areKept(int table) {
        Listing listing = TableValues.listingIn(registers, table);
        return listing != null && !listing.isReleased();
    }

    /** Returns the stamp up to which the files have a table's values, if another replica has lost more of them than this one. Otherwise 0. */
    public long throughIfBetter(int table, long lostElsewhere) {
        Listing listing = TableValues.listingIn(registers, table);
        return listing != null && !listing.files().isEmpty() && ValueLosses.notedIn(listing) < lostElsewhere
                ? listing.through()
                : Stamps.NONE;
    }

    /** Returns whether the replica was still copying a file that may have rows between two stamps. */
    public boolean lackSome(int table, long after, long through) {
        return !between(listed(table), after, through).stream().allMatch(this::isHere);
    }

    /** Hands over a table's rows between two stamps, each key's in the order in which they were saved. */
    public void read(int table, long after, long through, Consumer<Piece> use) {
        List<ValueFile> files = new ArrayList<>();
        if (lackSome(table, after, through)) {
            // A replica keeps the files that a merge replaces until it has the new one.
            ValueFolder.noteOn(disk, new ValueFolder.Owner(shard, table))
                    .map(note -> Records.decode(NotedListing.class, note).listing())
                    .ifPresent(noted -> files.addAll(between(noted.files(), after, through)));
        }
        try {
            StoredRows.read(
                    disk,
                    Stream.concat(files.stream(), between(listed(table), after, through).stream())
                            .distinct()
                            .filter(this::isHere)
                            .toList(),
                    after,
                    through,
                    use);
        } catch (DamagedValuesException damage) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "This folder's latest values of shard %d are damaged (%s). Take that shard from another node's folder, and name the others with --shards."
                            .formatted(shard, damage.getMessage()));
        }
    }

    private List<ValueFile> listed(int table) {
        Listing listing = TableValues.listingIn(registers, table);
        return listing == null ? List.of() : listing.files();
    }

    private boolean isHere(ValueFile file) {
        return names.contains(file.name().finished());
    }

    /** Each file's rows are older than those of the next. */
    private static List<ValueFile> between(List<ValueFile> files, long after, long through) {
        return IntStream.range(0, files.size())
                .filter(at -> files.get(at).firstStamp() <= through
                        && (at == files.size() - 1 || files.get(at + 1).firstStamp() > after))
                .mapToObj(files::get)
                .toList();
    }
}
