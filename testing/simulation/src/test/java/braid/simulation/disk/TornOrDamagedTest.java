package braid.simulation.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.host.Disk;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A write is on two disks. If both lose it after a power cut, the shard must wait for an operator. A torn write is no such loss. */
final class TornOrDamagedTest extends Story {
    private static final String KEY = "Qz7#kW2$";
    private static final int TAIL_KIND = 4;

    /** A node's mark of its journal's end, as it was synced before the write. */
    private record Mark(SimNode node, Bytes content, long syncs) {}

    @Test
    void damageToAWriteFromHalfASecondBeforeAPowerCutIsNoticed() throws IOException {
        assertThat(servesAfterLosingAWrite(500_000, 1)).isFalse();
    }

    @Test
    void damageToTheLastWriteBeforeAPowerCutIsNoticed() throws IOException {
        assertThat(servesAfterLosingAWrite(0, 1)).isFalse();
    }

    @Test
    void damageToBothCopiesOfAWriteFromHalfASecondBeforeAPowerCutIsNoticed() throws IOException {
        assertThat(servesAfterLosingAWrite(500_000, 0, 1)).isFalse();
    }

    @Test
    void damageToBothCopiesOfTheLastWriteBeforeAPowerCutIsNoticed() throws IOException {
        assertThat(servesAfterLosingAWrite(0, 0, 1)).isFalse();
    }

    @Test
    void aTornWriteBesideAnEmptyDiskNeedsNoOperator() throws IOException {
        start(new Plan(3, 1, Policy.DEFAULT, Tuning.DEFAULT), 1, 1);
        List<Write> saved = save(5, i -> "key" + i);
        pass(1);
        cluster.nodes.forEach(node -> node.host.crash());
        SimDisk torn = node(1).host.disk();
        String journal = new String(contentOf(torn, "journal-0"), ISO_8859_1);
        torn.flipBit("journal-0", journal.lastIndexOf(TAIL_KIND)); // A next write has begun over the tail.
        node(0).host.disk().wipe();

        cluster.nodes.forEach(SimNode::restart);

        awaitHealth();
        assertThat(readToEnd(reader()).changes).containsExactlyInAnyOrderElementsOf(saved);
    }

    /** Nodes 0 and 1 have the write. It is damaged on these, and the other's disk is emptied. */
    private boolean servesAfterLosingAWrite(long quietMicros, int... damaged) throws IOException {
        start(new Plan(3, 1, Policy.DEFAULT, Tuning.DEFAULT), 1, 1);
        world.await(cluster.operator.writer().put("orders", "first", "v"));
        node(2).host.kill();
        pass(2);
        List<Mark> marks = new ArrayList<>();
        for (int node : damaged) {
            SimDisk disk = node(node).host.disk();
            marks.add(new Mark(node(node), Bytes.of(contentOf(disk, "journal.end")), disk.syncsOf("journal.end")));
        }
        world.await(cluster.operator.writer().put("orders", KEY, "v"));
        world.runFor(quietMicros);

        cluster.nodes.forEach(node -> node.host.crash());
        if (damaged.length == 1) {
            node(1 - damaged[0]).host.disk().wipe();
        }
        for (Mark mark : marks) {
            damageTheWrite(mark);
        }
        cluster.nodes.forEach(SimNode::restart);
        pass(10);
        return cluster.leaderOf(0).isPresent();
    }

    private static void damageTheWrite(Mark before) throws IOException {
        before.node.host.restart();
        SimDisk disk = before.node.host.disk();
        if (disk.syncsOf("journal.end") == before.syncs) {
            try (Disk.File mark = disk.open("journal.end")) {
                mark.write(0, before.content);
                mark.sync();
            }
        }
        disk.flipBit("journal-0", new String(contentOf(disk, "journal-0"), ISO_8859_1).indexOf(KEY));
    }

    private static byte[] contentOf(SimDisk disk, String name) throws IOException {
        try (Disk.File file = disk.open(name)) {
            byte[] content = new byte[(int) file.size()];
            file.read(0, content, 0, content.length);
            return content;
        }
    }
}
