package braid.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Header;
import braid.replication.Replica;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimCluster;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A forced recovery breaks the first promise on purpose, so this story keeps its changes out of the checked history. */
class ForcedRecoveryTest extends Story {
    @Test
    void readersAreToldAndTheHistoryThatWasGivenUpNeverComesBack() {
        start(6, 2, 20, 2);
        String key = keyIn(1);
        List<String> kept = put(key, "kept");
        Cursor safe = last(read(stream()));
        SimNode survivor = followerOf(1);
        List<SimNode> others =
                cluster.replicasOf(1).stream().filter(node -> node != survivor).toList();
        network.isolate(survivor.name());
        put(key, "lost");
        Cursor unsafe = last(read(stream()));
        others.forEach(node -> node.host.crash());
        network.blackHoleConnections(survivor.name()); // Or what the cut has held back would still arrive.
        network.heal();
        pass(3);

        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), 1));
        List<String> later = put(key, "later");
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> read(stream().from(Start.after(unsafe))));
        assertThat(read(stream().from(Start.after(safe))))
                .extracting(Change::valueText)
                .isEqualTo(later);

        others.forEach(SimNode::restart);
        kept.addAll(later);
        for (int round = 0; round < 5; round++) {
            for (SimNode node : cluster.nodes) {
                assertThat(read(stream().via(node.address())))
                        .extracting(Change::valueText)
                        .isEqualTo(kept);
            }
            pass(1);
        }
    }

    @Test
    void aRecoveryIsAnsweredOnlyOnceItWouldOutlastAPowerCut() {
        start(6, 2, 20, 2);
        String key = keyIn(1);
        List<String> kept = put(key, "kept");
        SimNode survivor = followerOf(1);
        List<SimNode> others =
                cluster.replicasOf(1).stream().filter(node -> node != survivor).toList();
        network.isolate(survivor.name());
        put(key, "lost");
        others.forEach(node -> node.host.crash());
        network.blackHoleConnections(survivor.name());
        network.heal();
        pass(3);

        Replica replica = SimCluster.shardOn(survivor, 1).replica();
        CompletableFuture<?> recovered = ForcedRecovery.ofShard(cluster.operator.admin(), 1);
        world.runUntil(() -> replica.members().voters().size() == 1);
        survivor.host.disk().setStalled(true);
        pass(1);
        assertThat(recovered).isNotDone();
        survivor.host.disk().setStalled(false);
        world.await(recovered);
        survivor.host.crash();
        others.forEach(SimNode::restart);
        pass(2);
        survivor.restart();
        pass(5);

        assertThat(read(stream())).extracting(Change::valueText).isEqualTo(kept);
    }

    private static ReadOptions stream() {
        return ReadOptions.feed("changes").streams(1).untilNow();
    }

    /** Writes enough to end several history files, through a writer of its own. */
    private List<String> put(String key, String label) {
        BraidClient client = cluster.client(cluster.newHost(label));
        List<Header> padding = List.of(new Header("padding", Bytes.utf8(world.noise(500))));
        List<String> values = new ArrayList<>();
        IntStream.range(0, 100).forEach(i -> values.add(label + i));
        values.forEach(
                value -> world.await(client.writer().put("orders", Bytes.utf8(key), Bytes.utf8(value), padding)));
        return values;
    }

    private static Cursor last(List<Change> changes) {
        return changes.get(changes.size() - 1).cursor();
    }
}
