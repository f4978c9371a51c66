package braid.simulation;

import static braid.model.Invariants.check;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.shard.loss.Anchor;
import braid.testing.SimDisk;
import braid.testing.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** An operator who restores all nodes, and on the way starts some on empty folders or on their newer ones. */
final class Restorer {
    private final SimCluster cluster;
    private final World world;
    private final RandomGenerator random;
    private final Consumer<String> log;
    /** The folders that the last restore gave up. */
    private List<SimDisk.Image> newer = List.of();
    /** The backup of the last restore, if that was named. */
    private List<SimDisk.Image> lastNamed = List.of();

    private String lastName = "";

    Restorer(SimCluster cluster, Consumer<String> log) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.random();
        this.log = log;
    }

    /** Returns a backup as {@code braid node restore} leaves it, with a new name. No fault touches that command. */
    static List<SimDisk.Image> named(World world, List<SimDisk.Image> backup) {
        return named(world, backup, "at-" + world.nowMicros());
    }

    private static List<SimDisk.Image> named(World world, List<SimDisk.Image> backup, String history) {
        SimDisk disk = world.host("restorer").disk();
        return backup.stream()
                .map(folder -> {
                    disk.restore(folder);
                    try {
                        Anchor.nameRestore(disk, history);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    } catch (BraidException refusal) {
                        check(refusal.code() == ErrorCode.NOT_FOUND, "A folder with data got no name", refusal);
                    }
                    return disk.copy();
                })
                .toList();
    }

    /** Puts the files or the blocks of a backup back. Returns whether it was named; if not, it is yet to be announced. */
    boolean restore(List<SimDisk.Image> backup) {
        boolean named = random.nextInt(4) > 0;
        boolean blocks = random.nextBoolean();
        boolean reusesName = named && backup.equals(lastNamed) && random.nextBoolean();
        lastName = reusesName ? lastName : "at-" + world.nowMicros();
        lastNamed = named ? backup : List.of();
        log.accept("as %s, %s".formatted(blocks ? "blocks" : "files", named ? "named " + lastName : "unnamed"));
        List<SimDisk.Image> folders = named ? named(world, backup, lastName) : backup;
        Consumer<SimNode> putBack = node -> {
            node.host.crash();
            if (blocks) {
                node.host.disk().restore(folders.get(node.id()));
            } else {
                node.host.disk().copyIn(folders.get(node.id()));
            }
        };
        cluster.nodes.forEach(node -> node.host.crash());
        newer = cluster.nodes.stream().map(node -> node.host.disk().copy()).toList();
        if (random.nextInt(4) == 0) {
            startOnEmptyFolders();
        } else if (named && !reusesName) {
            restoreInTwoGoes(putBack);
            return true;
        }
        cluster.nodes.forEach(putBack);
        cluster.nodes.forEach(SimNode::restart);
        return named;
    }

    /** The cluster checks that they found no second one. */
    private void startOnEmptyFolders() {
        log.accept("all nodes first start on empty folders");
        cluster.nodes.forEach(node -> node.host.disk().wipe());
        cluster.nodes.forEach(SimNode::restart);
        world.runFor(random.nextLong(6_000_000));
    }

    /** Either side may have most founders, so any node may stop. */
    private void restoreInTwoGoes(Consumer<SimNode> putBack) {
        List<SimNode> late =
                cluster.nodes.stream().filter(node -> random.nextInt(3) == 0).toList();
        log.accept(
                "at first on newer folders: " + late.stream().map(SimNode::name).toList());
        cluster.nodes.stream().filter(node -> !late.contains(node)).forEach(putBack);
        cluster.nodes.forEach(node -> node.mayMeetAnotherHistory = true);
        for (SimNode node : cluster.nodes) {
            node.restart();
            world.runFor(random.nextLong(1L << random.nextInt(22)));
        }
        world.runFor(random.nextLong(1L << random.nextInt(18, 24)));
        late.forEach(putBack);
        world.runFor(1_000_000); // For the refusals that are on their way.
        cluster.nodes.forEach(node -> node.mayMeetAnotherHistory = false);
        cluster.nodes.forEach(SimNode::startIfDown);

        if (random.nextBoolean()) {
            world.runFor(random.nextLong(1L << random.nextInt(16, 24)));
            bringBackANewerFolder();
        }
    }

    /** Starts a node on a folder that the last restore gave up, sees it stop, and gives it its own again. */
    void bringBackANewerFolder() {
        SimNode node = cluster.pick(cluster.nodes);
        log.accept(node.name() + " returns on its newer folder");
        node.host.crash();
        SimDisk.Image restored = node.host.disk().copy();
        node.host.disk().restore(newer.get(node.id()));
        node.mayMeetAnotherHistory = true;
        node.restart();
        cluster.await("a node on its newer folder to stop", () -> !node.host.isUp(), cluster::toString);
        node.mayMeetAnotherHistory = false;
        node.host.disk().restore(restored);
        node.restart();
    }
}
