package braid.recovery.salvage;

import braid.compaction.StoredValues;
import braid.model.ErasedKeys;
import braid.model.Piece;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.recovery.salvage.LostChanges.TablePart;
import braid.shard.ErasedKeyNotes;
import braid.shard.Shard;
import braid.shard.loss.StoredShard;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * All that a replica holds of its tables: latest values as far as retention has trimmed a table, then history, and then the log, each as
 * the erasures leave it. Whoever asks what would be lost with a replica asks here. Reading blocks.
 */
final class ShardHoldings {
    private final StoredShard replica;
    private final StoredValues values;
    private final ErasedKeys erased;

    ShardHoldings(StoredShard replica) throws IOException {
        this.replica = replica;
        this.values = new StoredValues(replica.disk(), replica.log().shard(), replica.state());
        this.erased = ErasedKeyNotes.in(replica.state(), Long.MAX_VALUE);
    }

    /** Returns whether a replica that is set aside may hold anything. It does not block. */
    static boolean areAnyIn(Shard shard) {
        return shard.lastLoggedChange() > shard.logs().history().trimmedThrough() || StoredValues.areListedIn(shard);
    }

    /** Hands over what it holds of a table after a stamp, and each key's changes in the order in which they were saved. */
    void read(int table, long after, Consumer<Piece> use) throws IOException {
        Consumer<Piece> unlessErased = unlessErased(use);
        // Where history really begins shows only in reading it.
        boolean[] areValuesDue = {beginsWithValues(table, after)};
        replica.read(table, after, piece -> {
            if (areValuesDue[0]) {
                areValuesDue[0] = false;
                values.read(table, after, piece.stamp() - 1, unlessErased);
            }
            unlessErased.accept(piece);
        });
        if (areValuesDue[0]) {
            values.read(table, after, Long.MAX_VALUE, unlessErased);
        }
    }

    /** Returns up to where it has values of a table that another replica with the same log has lost, or 0. */
    long valuesBeyond(int table, TableStamps lostElsewhere) {
        return values.throughIfBetter(table, lostElsewhere.of(table));
    }

    void readValues(int table, long through, Consumer<Piece> use) {
        values.read(table, Stamps.NONE, through, unlessErased(use));
    }

    /** Returns what an operator must know of a table's changes after a stamp that {@link #read} cannot give. */
    Stream<String> caveatsOf(TablePart table, long after) {
        if (!beginsWithValues(table.id(), after)) {
            return Stream.empty();
        }
        String trimmed =
                "Table %s begins with latest values, since retention had removed its older changes. Deletes among those may be missing."
                        .formatted(table.name());
        String lacking = "This node was still copying latest values of table %s in shard %d. Put another node's too."
                .formatted(table.name(), replica.log().shard());
        boolean lacksSome = values.lackSome(table.id(), after, replica.trimmedThrough(table.id()));
        return (lacksSome ? List.of(trimmed, lacking) : List.of(trimmed)).stream();
    }

    private Consumer<Piece> unlessErased(Consumer<Piece> use) {
        return piece -> use.accept(Objects.requireNonNullElse(erased.eraseIn(piece), piece));
    }

    private boolean beginsWithValues(int table, long after) {
        return after < replica.trimmedThrough(table) && values.areKept(table);
    }
}
