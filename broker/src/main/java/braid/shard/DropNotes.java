package braid.shard;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.Edition;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.peer.Leaders;
import braid.shard.ShardProtocol.NoteDrops;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.move.Inheritance;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Notes in each shard's log which tables were dropped, before one's name is used again. A node that is cut off from the catalog
 * would otherwise acknowledge the new table's writes, and save them in the old one.
 *
 * <p>A note binds only a leader whose copy of the catalog is older. So a table that a recovery brings back takes writes again.
 */
public final class DropNotes implements Inheritance.Part {
    private static final String KEY = "dropped-tables";

    private record Note(Edition edition, PartitionSet tables) {}

    public DropNotes() {}

    @Override
    public boolean joins(String key) {
        return key.equals(KEY);
    }

    @Override
    public List<Registers.Register> bequest(Shard ended, long from, long to) {
        return Stream.ofNullable(ended.registers().get(KEY)).toList();
    }

    @Override
    public Bytes join(String key, List<Bytes> values) {
        return values.stream()
                .reduce((one, other) -> editionOf(other).isAfter(editionOf(one)) ? other : one)
                .orElseThrow();
    }

    private static Edition editionOf(Bytes note) {
        return Records.decode(Note.class, note).edition;
    }

    /** Completes once every open shard has noted the drops that this copy of the catalog has now. */
    public static CompletableFuture<?> tellAll(Leaders leaders, Catalog catalog) {
        Edition edition = catalog.edition();
        PartitionSet tables = catalog.droppedTables().ids();
        return leaders.acrossMoves(map -> Futures.all(map.now().shards().stream()
                .map(shard -> leaders.call(new NoteDrops(shard, edition, tables)))
                .toList()));
    }

    /** Refuses a table that was dropped unknown to this node's copy of the catalog. */
    public static void requireCurrent(int table, Shard shard, Catalog catalog) {
        if (aheadOf(catalog, shard).hasSomeOf(table)) {
            throw refusal(table);
        }
    }

    /** Returns the dropped tables, or none if the copy of the catalog knows as much. */
    public static PartitionSet aheadOf(Catalog catalog, Shard shard) {
        Note note = noteIn(shard);
        return !note.tables.isEmpty() && note.edition.isAfter(catalog.edition()) ? note.tables : PartitionSet.NONE;
    }

    public static BraidException refusal(int table) {
        return new BraidException(
                ErrorCode.UNAVAILABLE, "Table " + table + " was dropped, and this node has yet to hear what followed.");
    }

    static CompletableFuture<Stamped> note(Shard shard, NoteDrops request) {
        Registers.Register present = shard.registers().get(KEY);
        Note known = noteIn(shard);
        Note newest = known.edition.isAfter(request.edition()) ? known : new Note(request.edition(), request.tables());
        return shard.update(List.of(new Registers.Put(
                        KEY,
                        present == null ? Registers.Put.ABSENT : present.stamp(),
                        Records.encode(Note.class, newest))))
                .thenApply(stamp -> {
                    shard.span().requireReaching(stamp); // Its successors may have begun without this note.
                    return new Stamped(stamp);
                })
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CONFLICT)
                        ? Futures.refused(ErrorCode.BUSY, "Shard " + shard.id() + " is noting another drop.")
                        : CompletableFuture.failedFuture(error));
    }

    private static Note noteIn(Shard shard) {
        Registers.Register stored = shard.registers().get(KEY);
        return stored == null
                ? new Note(Edition.NONE, PartitionSet.NONE)
                : Records.decode(Note.class, requireNonNull(stored.value()));
    }
}
