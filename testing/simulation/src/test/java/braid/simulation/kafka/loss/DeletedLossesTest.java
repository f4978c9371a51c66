package braid.simulation.kafka.loss;

import static braid.protocol.KafkaProtocol.LEAST_JUMP;
import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Feed;
import braid.model.Partitioner;
import braid.protocol.TopicAdminProtocol.DeleteRecords;
import braid.protocol.TopicAdminProtocol.NewStart;
import braid.simulation.SimCluster;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.util.List;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery gives up records that had been deleted. The catalog, on other nodes, still has the partition's start. */
final class DeletedLossesTest extends Story {
    private static final String TOPIC = "events";
    private static final int RECOVERED = 1;

    private SimKafkaClient kafka;
    private Feed topic;
    private int partition;

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aConsumerFromTheEarliestGetsTheNewRecordsAndNoDeletedOne(int kept) {
        startWithTopic();
        produce(kept);
        save(keyIn(RECOVERED)); // Its entry tells the disks that those are committed.
        pass(2);
        SimNode survivor = followerOf(RECOVERED);
        survivor.host.kill();
        pass(2);
        produce(5);
        deleteBelow(kept + 4);
        recoverFrom(survivor);

        assertThat(earliest()).isEqualTo(kept);
        PartitionData empty = fetch(kept);
        assertThat(empty.errorCode()).isZero();
        assertThat(empty.logStartOffset()).isLessThanOrEqualTo(empty.highWatermark());

        produce(1);
        assertThat(FetchResponse.recordsOrFail(fetch(earliest())).records())
                .singleElement()
                .satisfies(record -> assertThat(record.offset()).isGreaterThan(LEAST_JUMP));
        assertThat(Errors.forCode(fetch(kept + 4).errorCode())).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        if (kept > 0) {
            assertThat(Errors.forCode(fetch(kept - 1).errorCode())).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        }
    }

    /** The survivor has the records, but cannot know that they were committed, so they get offsets of the new era. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedRecordsThatTheSurvivorStillHasStayDeleted(boolean survivorLed) {
        startWithTopic();
        SimNode survivor = survivorLed ? leaderOf(RECOVERED) : followerOf(RECOVERED);
        produce(List.of("deleted", "deleted", "kept"));
        world.runFor(20_000);
        survivor.host.kill();
        pass(5);
        deleteBelow(2);

        recoverFrom(survivor);

        assertThat(keysFrom(earliest())).containsExactly("kept");
        assertThat(earliest()).isGreaterThan(LEAST_JUMP);
        assertThat(fetch(earliest()).logStartOffset()).isEqualTo(earliest());
        assertThat(fetch(earliest() - 1).errorCode()).isNotZero();
        assertThat(produce(List.of("new")).logStartOffset()).isEqualTo(earliest());
        assertThat(keysFrom(earliest())).containsExactly("kept", "new");
    }

    @Test
    void recordsThatOnlyTheSurvivorHadAreNotTakenForDeletedOnes() {
        startWithTopic();
        SimNode survivor = leaderOf(RECOVERED);
        String address = SimNode.kafkaAddressOf(survivor.id());
        world.await(kafka.producePlainly(address, TOPIC, partition, List.of("deleted")));
        var log = SimCluster.shardOn(survivor, RECOVERED);
        long before = log.lastLoggedChange();
        var unused = kafka.producePlainly(address, TOPIC, partition, List.of("unanswered"));
        network.intercept((from, to, envelope, wire) -> {
            if (!from.equals(survivor.name()) || log.lastLoggedChange() == before) {
                wire.accept(envelope, 0);
            }
        });
        await(() -> log.lastLoggedChange() > before);
        world.runFor(50_000);
        survivor.host.kill();
        network.intercept((from, to, envelope, wire) -> wire.accept(envelope, 0));
        pass(5);
        kafka = new SimKafkaClient(cluster, cluster.newHost("other"));
        produce(3);
        deleteBelow(4);

        recoverFrom(survivor);

        assertThat(keysFrom(earliest())).containsExactly("unanswered");
    }

    @Test
    void anAcknowledgementNamesNoStartThatWasLost() {
        startWithTopic();
        SimNode survivor = followerOf(RECOVERED);
        survivor.host.kill();
        pass(2);
        produce(5);
        deleteBelow(4);
        assertThat(produce(List.of("lost")).logStartOffset()).isEqualTo(4);

        recoverFrom(survivor);

        assertThat(keysFrom(produce(List.of("new")).logStartOffset())).containsExactly("new");
    }

    private void startWithTopic() {
        start(6, 2, 20, 1);
        topic = world.await(cluster.operator.admin().createPinnedTable(TOPIC, 2, Partitioner.ANY));
        partition = topic.tables().get(0).foundingShardOf(0) == RECOVERED ? 0 : 1;
        kafka = new SimKafkaClient(cluster, cluster.newHost("job"));
    }

    private void deleteBelow(long offset) {
        world.await(cluster.operator.call(
                new DeleteRecords(TOPIC, topic.identity(), List.of(new NewStart(partition, offset)))));
        pass(1);
    }

    private void recoverFrom(SimNode survivor) {
        cluster.replicasOf(RECOVERED).stream().filter(node -> node != survivor).forEach(node -> node.host.kill());
        survivor.restart();
        pass(5);
        var step = world.await(cluster.operator.admin().previewRecovery(RECOVERED));
        cluster.history.expectForcedRecovery().ofShard(RECOVERED, step.stamp(), step.lastStamp());
        world.await(cluster.operator.admin().recover(step));
        world.await(cluster.operator.admin().acceptNewGroups());
        pass(2);
    }

    private List<String> keysFrom(long offset) {
        PartitionData fetched = fetch(offset);
        assertThat(Errors.forCode(fetched.errorCode())).isEqualTo(Errors.NONE);
        return StreamSupport.stream(
                        FetchResponse.recordsOrFail(fetched).records().spliterator(), false)
                .filter(record -> record.offset() >= offset)
                .map(record -> Utils.utf8(record.key()))
                .toList();
    }

    private PartitionProduceResponse produce(List<String> keys) {
        var saved = world.await(kafka.producePlainly(SimNode.kafkaAddressOf(0), TOPIC, partition, keys));
        assertThat(saved.errorCode()).isZero();
        return saved;
    }

    private void produce(int records) {
        for (int i = 0; i < records; i++) {
            produce(List.of("key"));
        }
    }

    private long earliest() {
        var asked = new ListOffsetsPartition()
                .setPartitionIndex(partition)
                .setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP);
        var request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsTopic().setName(TOPIC).setPartitions(List.of(asked))));
        return world.await(kafka.call(SimNode.kafkaAddressOf(0), request, 5, ListOffsetsResponseData.class))
                .topics()
                .get(0)
                .partitions()
                .get(0)
                .offset();
    }

    private PartitionData fetch(long offset) {
        var asked = new FetchPartition()
                .setPartition(partition)
                .setFetchOffset(offset)
                .setPartitionMaxBytes(1 << 20);
        var request = new FetchRequestData()
                .setMaxWaitMs(2_000)
                .setMinBytes(1)
                .setTopics(List.of(new FetchTopic().setTopic(TOPIC).setPartitions(List.of(asked))));
        return world.await(kafka.call(SimNode.kafkaAddressOf(0), request, 12, FetchResponseData.class))
                .responses()
                .get(0)
                .partitions()
                .get(0);
    }
}
