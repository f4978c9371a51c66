package braid.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.control.ForcedRecovery;
import braid.control.StoppedNodes;
import braid.control.TestCluster;
import braid.metadata.ControlProtocol.Reports;
import braid.model.Table;
import braid.protocol.AdminProtocol.Recover;
import braid.recovery.LeftOutProtocol.ReportConsentWait;
import braid.wire.Bytes;
import braid.wire.Envelope;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node takes up to two seconds to stop for a consent, and its copy of the catalog goes on changing meanwhile. */
class RecoveryWhileStoppingTest {
    private final TestCluster cluster = TestCluster.of(3);
    private final Table orders =
            cluster.await(cluster.admin.createTable("orders", 48)).tables().get(0);
    private boolean hasBegunToStop;

    @Test
    void aShardThatIsLeftOutMeanwhileIsComparedToo() {
        List<String> keys = List.of(keyIn(0), keyIn(1));
        cluster.runFor(1_000);
        cluster.kill(0);
        keys.forEach(key -> cluster.await(cluster.connect(1).writer().put("orders", key, "v")));
        cluster.kill(1, 2);
        cluster.start(0);
        cluster.runFor(4_000);
        recover(Catalog.SHARD);
        recover(0);
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof ReportConsentWait) {
                hasBegunToStop = true;
            } else if (from.equals("db1") && envelope.message() instanceof Reports) {
                // Node 1 must pass for silent, or the next recovery would keep its log.
                forward.accept(new Envelope(envelope.call(), new Reports(List.of())), 0);
            } else {
                forward.accept(envelope, 0);
            }
        });
        cluster.start(1);
        cluster.world.runUntil(() -> hasBegunToStop);

        var client = cluster.connect(0);
        cluster.await(client.admin().previewRecovery(1).thenCompose(step -> client.call(new Recover(List.of(step)))));
        cluster.world.runUntil(() -> Succession.of(cluster.copy(1), 1).term() != 0);
        cluster.await(cluster.copy(1).save());
        assertThat(cluster.refusals).isEmpty();

        StoppedNodes.await(cluster, 1);
        assertThat(StoppedNodes.salvage(cluster, 1).keys()).isEqualTo(Map.of("orders", keys));
    }

    private void recover(int shard) {
        cluster.await(ForcedRecovery.ofShard(cluster.connect(0).admin(), shard));
    }

    private String keyIn(int shard) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "key" + i)
                .filter(key -> orders.shardOf(orders.partitionOf(Bytes.utf8(key))) == shard)
                .findFirst()
                .orElseThrow();
    }
}
