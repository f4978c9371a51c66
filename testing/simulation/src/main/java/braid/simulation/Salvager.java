package braid.simulation;

import static braid.model.Invariants.check;

import braid.host.Disk;
import braid.model.ChangeFormat;
import braid.model.Position;
import braid.recovery.LeftOutFolder;
import braid.wire.ByteReader;
import java.io.IOException;
import java.util.List;

/** Takes the changes that an operator gets out of a stopped node's folder, as with {@code braid node salvage}. */
interface Salvager {
    void take(String table, Position position, ChangeFormat change);

    /** The command has named a lost table, and said that nodes which have not stopped can have changes of it. */
    default void onLostTable() {}

    /** Reads the folder of a node that has stopped for consent, which must have had a reason. */
    default void salvage(Disk disk) throws IOException {
        LeftOutFolder folder = new LeftOutFolder(disk, shard -> true);
        check(folder.uncompared().isEmpty(), "A node has stopped before it compared its shards", folder.uncompared());
        check(
                takeAll(folder) || !folder.missingRecords().isEmpty(),
                "A node has stopped though the cluster lacks nothing of it");
    }

    /** Returns whether there were any changes. */
    default boolean takeAll(LeftOutFolder folder) throws IOException {
        if (folder.missingRecords().stream().anyMatch(line -> line.startsWith("table "))) {
            onLostTable();
        }
        List<String> tables = folder.count().stream()
                .flatMap(shard -> shard.tables().keySet().stream())
                .distinct()
                .toList();
        for (String table : tables) {
            folder.read(table, run -> {
                ByteReader in = run.changes().reader();
                for (int i = 0; i < run.count(); i++) {
                    ChangeFormat change = new ChangeFormat();
                    change.read(in);
                    take(table, new Position(run.stamp(), run.partition(), run.firstSequence() + i), change);
                }
            });
        }
        return !tables.isEmpty();
    }
}
