package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimDisk;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Three disks fill at drawn moments, so each has other parts of the open files. Then a size limit is set, and a link is cut. */
class FullDisksAcrossACutTest extends Story {
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLimitThatOneFileSatisfiesTakesJustOne(int seed) {
        List<String> files = limitTheSizeAndCutALink(seed);
        network.heal();
        pass(30);

        for (SimNode node : cluster.nodes) {
            assertThat(node.host.disk().list("history."))
                    .filteredOn(files::contains)
                    .hasSize(files.size() - 1);
        }
    }

    @ExpectedToFail
    void aLimitFreesRoomWhileTheLinkIsCut() {
        start(3, 1, 1, 1); // Each draw has a cluster of its own.
        for (int seed = 0; seed < 60; seed++) {
            FullDisksAcrossACutTest draw = new FullDisksAcrossACutTest();
            List<String> files = draw.limitTheSizeAndCutALink(seed);
            assertThat(draw.cluster.nodes)
                    .as(ExpectedToFail.SYMPTOM)
                    .anyMatch(node -> !node.host.disk().list("history.").containsAll(files));
        }
    }

    /** Returns the history files that there were, one for each shard. */
    private List<String> limitTheSizeAndCutALink(int seed) {
        RandomGenerator random = new SplittableRandom(seed);
        int shards = random.nextInt(2, 4);
        start(new Plan(3, shards, Policy.DEFAULT, tuning(4_096, 64, 1_024, 64 << 10)), 30, 1);
        int firstToFill = random.nextInt(3);
        int firstShard = random.nextInt(shards);
        for (int i = 0; i < shards; i++) {
            writeKilobytes((firstShard + i) % shards, random.nextInt(150, 200));
        }
        node(firstToFill).host.disk().fill(0);
        SimDisk second = node((firstToFill + 2) % 3).host.disk();
        if (random.nextBoolean()) {
            second.stallWorkers(
                    "history"); // Its journal has the last writes, and its files will have no room for them.
        }
        writeKilobytes(random.nextInt(shards), random.nextInt(20, 45));
        SimNode whole = node((firstToFill + 1) % 3);
        List<String> files = whole.host.disk().list("history.");
        assertThat(files).hasSize(shards);
        long limit = FreeingRoomTest.bytesOf(whole, "history.") - 100_000;
        cluster.nodes.forEach(node -> node.host.disk().fill(0));
        second.setStalled(false);
        pass(2);

        var admin = cluster.operator.admin();
        world.await(admin.previewSettings(null, limit, null).thenCompose(admin::changeSettings));
        world.runFor(random.nextLong(1L << random.nextInt(10, 21)));
        int link = random.nextInt(3);
        network.cut(node(link).name(), node((link + 1) % 3).name());
        pass(30);
        return files;
    }

    private void writeKilobytes(int shard, int count) {
        for (int i = 0; i < count; i++) {
            writer.write(orders, keyIn(shard), world.noise(1_000));
            world.runUntil(writer::isDone);
        }
        pass(1);
    }
}
