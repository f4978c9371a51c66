package braid.simulation;

import static braid.model.Invariants.check;

import braid.host.Disk;
import braid.model.ChangeFormat;
import braid.model.Position;
import braid.recovery.salvage.LostChanges;
import braid.recovery.salvage.LostFile;
import braid.recovery.salvage.LostFiles;
import braid.recovery.salvage.ReplicaChanges;
import braid.testing.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;

/** Takes the changes that an operator gets out of a node's folder, as with {@code braid node salvage}. */
interface Salvager {
    void take(String table, Position position, ChangeFormat change);

    /** Reads all lost files, each of which must have something. */
    default void takeLostFiles(Disk disk) {
        takeLostFiles(disk, new HashSet<>());
    }

    /** Reads all that the replicas have, as with {@code --all}. */
    default void takeReplicas(Disk disk) {
        try {
            for (LostChanges replica : ReplicaChanges.allOn(disk)) {
                takeAll(replica);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** From now on, reads each of a node's lost files as it appears, before a fault can take the disk. */
    default void watch(World world, SimNode node) {
        watch(world, node, new HashSet<>());
    }

    private void watch(World world, SimNode node, Set<String> taken) {
        takeLostFiles(node.host.disk(), taken);
        world.schedule(50_000, () -> watch(world, node, taken));
    }

    private void takeLostFiles(Disk disk, Set<String> taken) {
        try {
            for (String name : disk.list(LostFiles.PREFIX)) {
                if (taken.add(name)) {
                    LostFile file = LostFile.open(disk, name);
                    check(
                            !file.count().isEmpty()
                                    || !file.contents().records().isEmpty(),
                            "A lost file has nothing",
                            name);
                    takeAll(file);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void takeAll(LostChanges source) throws IOException {
        source.read(any -> true, change -> take(change.table().name(), change.position(), change.content()));
    }
}
