package braid.recovery.forced;

import static org.assertj.core.api.Assertions.assertThat;

import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.model.Stamps;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.recovery.RecoveryProtocol;
import braid.recovery.ReturningNodes;
import braid.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 5 takes a shard over, serves, and dies before the catalog hears of that. Then the nodes that were given up return. */
class UnfinishedTakeoverTest {
    private TestCluster cluster;
    private int shard;
    private List<String> keys;

    @BeforeEach
    void interruptTheTakeover() {
        cluster = TestCluster.of(6);
        shard = cluster.node(5).shards().replicas().shards().get(0);
        cluster.await(cluster.admin.createTable("orders", 48));
        var table = cluster.copy(0).feed("orders").tables().get(0);
        keys = IntStream.range(0, 200)
                .mapToObj(i -> "key" + i)
                .filter(key -> table.foundingShardOf(table.partitionOf(Bytes.utf8(key))) == shard)
                .toList();
        cluster.readAll("orders"); // This commits a stamp, which followers save with the next entry.
        cluster.await(put(0));
        cluster.runFor(1_000);
        cluster.kill(5);
        cluster.runFor(11_000);
        cluster.await(put(1));
        cluster.kill(3, 4);
        cluster.start(5);
        cluster.runFor(4_000);
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (!(envelope.message() instanceof RecoveryProtocol.TakenOver)) {
                forward.accept(envelope, 0);
            }
        });
        var unfinished = ForcedRecovery.ofAll(cluster.admin);
        cluster.world.runUntil(
                () -> cluster.node(5).shards().replicas().status(shard).inTouch());
        cluster.await(put(2));
        cluster.kill(5);
        cluster.world.runUntil(unfinished::isDone);
        cluster.world.network().intercept(null);
        cluster.start(3);
        cluster.start(4);
        cluster.runFor(5_000);
    }

    @Test
    void theyTakeNoWriteThatTheSurvivorOverrules() {
        CompletableFuture<?> write = put(3);
        cluster.runFor(5_000);
        assertThat(write).isNotDone();

        cluster.start(5);
        ReturningNodes.await(cluster, 3, 4);
        cluster.await(write);
        cluster.awaitStatus(ClusterStatus::healthy);

        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrder(keys.get(0), keys.get(2), keys.get(3));
    }

    @Test
    void aSecondRecoveryTakesTheirLogAndVouchesForNoMoreThanTheFirst() {
        var step = cluster.await(cluster.admin.previewRecovery(shard));

        assertThat(step.other()).isNull();
        assertThat(step.stamp())
                .isGreaterThan(Stamps.NONE)
                .isEqualTo(cluster.copy(0).recoveries().get(0).stamp());

        cluster.await(ForcedRecovery.ofAll(cluster.admin));
        cluster.await(put(3));
        cluster.start(5);
        cluster.runFor(10_000);
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrder(keys.get(0), keys.get(1), keys.get(3));
    }

    private CompletableFuture<?> put(int number) {
        return cluster.connect(0).writer().put("orders", keys.get(number), "v");
    }
}
