package braid.simulation;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.config.NodeConfig.Policy;
import braid.model.ChangeFormat;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.shard.Registers.Put;
import braid.simulation.SimCluster.Plan;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;

/** The README's known issues that need simulated time or messages. The others are in testing/known-issues. */
class KnownIssuesTest extends Story {
    @ExpectedToFail
    void theFirstNodeOfAStoppedClusterGetsReady() {
        start(3, 2, 20, 1);
        cluster.nodes.forEach(node -> node.host.kill());

        node(0).restart();
        pass(30);

        assertThat(world.await(node(0).node().monitor().readiness()).reasons())
                .as(SYMPTOM)
                .isEmpty();
    }

    @ExpectedToFail
    void theRetentionCanBeLoweredThoughNoJournalHasRoom() {
        start(3, 2, 20, 1);
        cluster.nodes.forEach(node -> node.host.disk().fill(0));
        var tooLarge = SimCluster.shardOn(leaderOf(0), 0)
                .update(List.of(new Put("key", Put.ANY, Bytes.of(new byte[200_000]))));
        pass(1);
        assertThat(tooLarge).isNotDone();

        var admin = cluster.operator.admin();
        var changed = admin.previewSettings(Duration.ofMinutes(1), null, null).thenCompose(admin::changeSettings);
        pass(30);

        assertThat(changed).as(SYMPTOM).isCompleted();
    }

    @ExpectedToFail
    void aKafkaProducersRetryIsRecognisedHoweverManyCameSince() {
        start(new Plan(3, 1, Policy.DEFAULT, tuning(1 << 20, 4, 64 << 10, 1 << 20)), 1, 1);
        produce(1, 1, "retried");
        for (long others = 2; others < 64_000; others += 8_000) {
            produce(others, 8_000, "other");
            pass(16 * 60);
        }

        produce(1, 1, "retried");

        assertThat(read(ReadOptions.feed("changes").untilNow()))
                .filteredOn(change -> change.valueText().equals("retried"))
                .as(SYMPTOM)
                .hasSize(1);
    }

    /** Sends the first batches of some idempotent producers. */
    private void produce(long firstId, int count, String value) {
        ByteWriter record = new ByteWriter();
        ChangeFormat.write(record, Bytes.utf8("key"), Bytes.utf8(value), List.of());
        for (long id = firstId; id < firstId + count; id += 2_000) {
            List<ProducerBatch> batches = LongStream.range(id, Math.min(id + 2_000, firstId + count))
                    .mapToObj(producer -> new ProducerBatch(orders.id(), 0, producer, 0, 0, 1, record.view()))
                    .toList();
            world.await(cluster.operator.call(new Produce(0, batches)));
        }
    }
}
