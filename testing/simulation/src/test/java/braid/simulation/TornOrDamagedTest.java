package braid.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.host.Disk;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A write is on two disks. After a power cut one is empty and the other damaged, so the shard must wait for an operator. */
final class TornOrDamagedTest extends Story {
    private static final String KEY = "Qz7#kW2$";

    @Test
    void damageToAWriteFromHalfASecondBeforeAPowerCutIsNoticed() throws IOException {
        assertThat(servesAfterLosingAWrite(500_000)).isFalse();
    }

    @Test
    void damageToTheLastWriteBeforeAPowerCutIsNoticed() throws IOException {
        assertThat(servesAfterLosingAWrite(0)).isFalse();
    }

    private boolean servesAfterLosingAWrite(long quietMicros) throws IOException {
        start(new Plan(3, 1, Policy.DEFAULT, Tuning.DEFAULT), 1, 1);
        world.await(cluster.operator.writer().put("orders", "first", "v"));
        node(2).host.kill();
        pass(2);
        SimDisk disk = node(1).host.disk();
        byte[] syncedMark = contentOf(disk, "journal.end");
        long syncs = disk.syncsOf("journal.end");
        world.await(cluster.operator.writer().put("orders", KEY, "v"));
        world.runFor(quietMicros);

        cluster.nodes.forEach(node -> node.host.crash());
        node(0).host.disk().wipe();
        node(1).host.restart();
        if (disk.syncsOf("journal.end") == syncs) {
            try (Disk.File mark = disk.open("journal.end")) {
                mark.write(0, Bytes.of(syncedMark));
                mark.sync();
            }
        }
        disk.flipBit("journal-0", new String(contentOf(disk, "journal-0"), ISO_8859_1).indexOf(KEY));
        cluster.nodes.forEach(SimNode::restart);
        pass(10);
        return cluster.leaderOf(0).isPresent();
    }

    private static byte[] contentOf(SimDisk disk, String name) throws IOException {
        try (Disk.File file = disk.open(name)) {
            byte[] content = new byte[(int) file.size()];
            file.read(0, content, 0, content.length);
            return content;
        }
    }
}
