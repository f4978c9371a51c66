package braid.recovery.salvage;

import braid.model.ChangeFormat;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.raft.Eras;
import braid.wire.ByteReader;
import braid.wire.Since;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** What can be salvaged of one replica: from the replica itself, or from the {@link LostFile} that it has left. Reading blocks. */
public interface LostChanges {
    /** A table whose name is not known for certain is called by this and its id. */
    String UNNAMED = "#";

    /**
     * What a lost file holds.
     *
     * @param lastTerm with {@code lastIndex}, where the replica's log ended. Of two logs of one era, the one that ends later is the better.
     * @param lastRecovery the checksum of the last recovery or restore that the node had heard of, or 0
     * @param records for the catalog, a line for each command that the cluster lacks. For a shard, what its changes may lack
     */
    record Contents(
            int shard, long lastTerm, long lastIndex, int lastRecovery, List<TablePart> tables, List<String> records) {
        /** Returns the era in which the log ended. Each recovery ends one, and loses other changes. */
        public long era() {
            return Eras.of(lastTerm);
        }
    }

    /**
     * A table's changes after a stamp, through which the cluster is proven to have them.
     *
     * @param resentThrough up to this stamp they may be a named writer's, which sends lost changes again by itself
     */
    record TablePart(
            int id, String name, long keptThrough, @Since(9) long resentThrough) {}

    /** A piece and the random id of the term that saved it, which tells it from another history's in the same place. */
    record TermPiece(int termId, Piece piece) {}

    /** One change. */
    record Change(TablePart table, int termId, Position position, ChangeFormat content) {
        public boolean mayBeResent() {
            return position.stamp() <= table.resentThrough;
        }
    }

    Contents contents();

    /** Hands over the wanted tables' pieces, and each key's in the order in which they were saved. */
    void readPieces(Predicate<TablePart> wanted, BiConsumer<TablePart, TermPiece> use) throws IOException;

    /** Does the same change by change. */
    default void read(Predicate<TablePart> wanted, Consumer<Change> use) throws IOException {
        readPieces(wanted, (table, each) -> {
            for (Run run : Piece.runsOf(List.of(each.piece))) {
                ByteReader in = run.changes().reader();
                for (long sequence = run.firstSequence(); sequence <= run.lastSequence(); sequence++) {
                    ChangeFormat content = new ChangeFormat();
                    content.read(in);
                    use.accept(new Change(
                            table, each.termId, new Position(run.stamp(), run.partition(), sequence), content));
                }
            }
        });
    }

    /** Reads all the changes, and counts them by their table's name. */
    default Map<String, Long> count() throws IOException {
        Map<String, Long> counts = new TreeMap<>();
        readPieces(any -> true, (table, each) -> counts.merge(table.name, (long) each.piece.changes(), Long::sum));
        return counts;
    }
}
