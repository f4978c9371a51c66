package braid.simulation.kafka.produce;

import static braid.simulation.HandProducer.plain;
import static braid.simulation.HandProducer.record;
import static braid.simulation.HandProducer.to;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.simulation.ExpectedToFail;
import braid.simulation.HandProducer;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One batch of a Kafka producer that is not idempotent must not take its others along. */
final class PlainProducersTest extends Story {
    private HandProducer producer;

    @BeforeEach
    void start() {
        start(6, 2, 20, 1);
        world.await(cluster.operator.admin().createPinnedTable("events", 2));
        producer = new HandProducer(cluster, "", leaderOf(0).id());
    }

    @Test
    void withoutAcksTheWritesBehindARefusedOneAreSaved() {
        for (String value : List.of("before", "x".repeat(1_500_000), "behind")) {
            var unused = producer.send(0, to("events", 0, plain(record(1, "key", value))));
        }
        pass(3);

        assertThat(valuesOf("events")).containsExactly("before", "behind");
        assertThat(sum(node ->
                        node.node().context().counters().droppedProducers().anyLately() ? 1 : 0))
                .isOne();
    }

    @Test
    void withoutAcksTheWritesAroundOneForAMissingTopicAreSaved() {
        for (String topic : List.of("events", "missing", "events")) {
            var unused = producer.send(0, to(topic, 0, plain(record(1, "key", "value"))));
        }
        pass(10);

        assertThat(valuesOf("events")).hasSize(2);
    }

    @Test
    void withoutAcksWhatCameWhileItsNodeStoodStillIsSaved() {
        writeWithoutAcksIntoAPause(() -> {});

        assertThat(valuesOf("events")).containsExactly("before", "in the pause");
    }

    @Test
    void withoutAcksWhatCameInAPauseIsSavedThoughOtherProducersOfItsNameHaveBegunElsewhere() {
        writeWithoutAcksIntoAPause(() -> {
            var unused = new HandProducer(
                            cluster, producer.client.host, "", leaderOf(1).id())
                    .send(0, to("orders", 0, plain(record(1, keyIn(1), "another table"))));
            world.await(new HandProducer(
                            cluster, producer.client.host, "", leaderOf(1).id())
                    .send(to("events", 1, plain(record(1, "other", "with acks")))));
        });

        assertThat(valuesOf("events")).containsExactly("before", "with acks", "in the pause");
    }

    @Test
    void withoutAcksWhatCameInAPauseIsDroppedIfItsProducerHasWrittenOnElsewhere() {
        writeWithoutAcksIntoAPause(() -> {
            var unused = new HandProducer(
                            cluster, producer.client.host, "", leaderOf(1).id())
                    .send(0, to("events", 1, plain(record(1, "key", "elsewhere"))));
        });

        assertThat(valuesOf("events")).containsExactly("before", "elsewhere");
    }

    /** Were the older batch refused, the newer one would pass its retry. */
    @Test
    void aKeyEndsOnItsNewestValueAfterAnOutage() {
        world.await(producer.send(to("events", 1, plain(record(1, "key", "before")))));
        List<SimNode> down = List.of(leaderOf(1), followerOf(1));
        down.forEach(node -> node.host.crash());
        pass(5);

        var older = put("older");
        var unused = producer.send(to("events", 0, plain(record(1, "other", "healthy"))));
        world.runFor(4_900_000);
        var newer = put("newer");
        down.forEach(SimNode::restart);
        awaitHealth();

        assertThat(world.await(older) || world.await(put("older"))).isTrue();
        assertThat(world.await(newer) || world.await(put("newer"))).isTrue();
        assertThat(valuesOf("events")).endsWith("newer");
    }

    @ExpectedToFail
    void aShardWithoutAMajorityDoesNotHoldUpTheAnswersForOthers() {
        world.await(producer.send(to("events", 1, plain(record(1, "key", "before")))));
        List<SimNode> down = List.of(leaderOf(1), followerOf(1));
        down.forEach(node -> node.host.crash());
        pass(5);

        var stuck = producer.send(to("events", 1, plain(record(1, "key", "stuck"))));
        var healthy = producer.send(to("events", 0, plain(record(1, "key", "healthy"))));
        var answered = healthy.handle((answer, failure) -> failure == null);

        assertThat(world.await(answered)).as(ExpectedToFail.SYMPTOM).isTrue();
        assertThat(world.await(healthy).errorCode()).isZero();
        assertThat(world.await(stuck).errorCode()).isEqualTo(Errors.REQUEST_TIMED_OUT.code());
        var divided = producer.send(to("orders", 0, plain(record(1, keyIn(0), "half"), record(1, keyIn(1), "half"))));
        assertThat(world.await(divided).errorCode()).isEqualTo(Errors.REQUEST_TIMED_OUT.code());
        down.forEach(SimNode::restart);
        awaitHealth();
        pass(5);
        assertThat(valuesOf("events")).containsExactly("before", "healthy");
        assertThat(valuesOf("orders")).isEmpty();
    }

    /** sarama puts up to a megabyte for each partition into one request. */
    @Test
    void aRequestOfManyFullBatchesIsSaved() {
        world.await(cluster.operator.admin().createPinnedTable("wide", 12));
        var batches = IntStream.range(0, 12)
                .mapToObj(partition -> new PartitionProduceData()
                        .setIndex(partition)
                        .setRecords(plain(record(1, "key", "x".repeat(900_000)))))
                .toList();

        world.await(producer.send(new TopicProduceData().setName("wide").setPartitionData(batches)));

        assertThat(valuesOf("wide").size()).isEqualTo(12);
    }

    private void writeWithoutAcksIntoAPause(Runnable meanwhile) {
        SimNode frontend = leaderOf(0);
        var unused = producer.send(0, to("events", 1, plain(record(1, "key", "before"))));
        pass(1);
        frontend.host.pause();
        var unusedToo = producer.send(0, to("events", 1, plain(record(1, "key", "in the pause"))));
        pass(2);
        meanwhile.run();
        pass(2);
        frontend.host.resume();
        pass(5);
    }

    /** Completes with whether the value was acknowledged. */
    private CompletableFuture<Boolean> put(String value) {
        return producer.send(to("events", 1, plain(record(1, "key", value))))
                .handle((answer, failure) -> failure == null && answer.errorCode() == 0);
    }

    private List<String> valuesOf(String table) {
        return read(ReadOptions.feed(table).untilNow()).stream()
                .map(Change::valueText)
                .toList();
    }
}
