package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.host.MemoryUse;
import braid.host.NodeMemory;
import braid.model.Table;
import braid.simulation.SimCluster.Plan;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes of 64 MiB under more than they can hold. No node may pass its budget at any moment. */
final class OneBudgetTest extends Story {
    private static final long HEAP = 64 << 20;

    private long mostUsed;

    @ParameterizedTest
    @CsvSource({"1, -1", "40, -1", "1, 0", "4, 0", "40, 0"})
    void kafkaWritesThatWaitForAShardLeaveRoomForThoseOfAnother(int stuckTables, short acks) {
        startWithSmallHeaps(6, 2);
        List<Table> tables = IntStream.range(0, stuckTables)
                .mapToObj(i -> cluster.createTable("stuck" + i, 20, ""))
                .toList();
        List<SimKafkaClient> flood =
                IntStream.range(0, 40).mapToObj(i -> kafkaClient("flood" + i)).toList();
        assertThat(cluster.replicasOf(1)).doesNotContain(node(0)).doesNotContainAnyElementsOf(cluster.replicasOf(0));
        cluster.replicasOf(1).forEach(node -> node.host.disk().setStalled(true));
        for (int i = 0; i < flood.size(); i++) {
            Table table = tables.get(i % stuckTables);
            var unused =
                    flood.get(i).call(SimNode.kafkaAddressOf(0), stuckWrite(table, acks), 9, ProduceResponseData.class);
        }
        pass(acks == 0 ? 8 : 3);

        Table table = acks == 0 ? orders : tables.get(0);
        var large = kafkaClient("healthy").producePlainly(table.name(), Collections.nCopies(8_000, keyOf(table, 0)));
        StringBuilder http = HttpCutTest.ask(cluster, 0, "POST /v1/tables/orders/changes", lines(keyIn(0), 2_000));

        assertThat(await(() -> large.isDone() && !http.isEmpty())).isLessThan(Duration.ofSeconds(1));
        assertThat(world.await(large).errorCode()).isZero();
        assertThat(http).startsWith("HTTP/1.1 200");
        assertThat(mostUsed).isBetween(HEAP / 8, node(0).host.memory().budget());
        cluster.replicasOf(1).forEach(node -> node.host.disk().setStalled(false));
        await(() -> MemoryShortage.reservedIn(cluster).isEmpty());
    }

    @Test
    void httpWritesBeyondTheBudgetAreAllSavedInOrderOfArrival() {
        startWithSmallHeaps(1, 2);
        node(0).host.disk().setSyncTime(Duration.ofMillis(100));
        List<StringBuilder> answers = new ArrayList<>();
        List<String> keys = IntStream.range(0, 30).mapToObj(i -> "client" + i).toList();
        for (String key : keys) {
            String body = "{\"key\": \"" + key + "\", \"value\": \"" + "v".repeat(900_000) + "\"}\n";
            answers.add(HttpCutTest.ask(cluster, 0, "POST /v1/tables/orders/changes", body));
            world.runFor(10_000);
        }

        await(() -> answers.stream().noneMatch(StringBuilder::isEmpty));

        assertThat(answers).allSatisfy(answer -> assertThat(answer).startsWith("HTTP/1.1 200"));
        assertThat(read(ReadOptions.feed("changes").untilNow()))
                .map(change -> change.keyText())
                .isEqualTo(keys);
        assertThat(mostUsed).isBetween(1L << 20, HEAP / 4);
    }

    @Test
    void aBurstOfNewGroupsOnSeveralLeadersKeepsWithinTheirRoom() {
        startWithSmallHeaps(3, 12);
        await(() -> IntStream.range(0, 12).mapToObj(this::leaderOf).distinct().count() > 1);
        cluster.createFeed("wide", List.of("orders"), List.of(), 256);

        List<CompletableFuture<Boolean>> made = IntStream.range(0, 700)
                .mapToObj(i -> cluster.operator
                        .groups()
                        .checkpoints("team" + i, "wide", Start.latest())
                        .handle((checkpoints, refusal) -> refusal == null))
                .toList();
        await(() -> made.stream().allMatch(CompletableFuture::isDone));
        pass(1);

        for (SimNode node : cluster.nodes) {
            NodeMemory.Pool groups = node.host.memory().pool(MemoryUse.GROUPS);
            assertThat(groups.used()).isBetween(groups.ceiling() * 9 / 10, groups.ceiling() * 101 / 100);
        }
    }

    private void startWithSmallHeaps(int nodes, int shards) {
        start(new Plan(nodes, shards, Policy.DEFAULT, Tuning.DEFAULT), 20, 1);
        for (SimNode node : cluster.nodes) {
            node.host.kill();
            node.host.setHeapBytes(HEAP);
            node.restart();
        }
        awaitHealth();
        watch();
    }

    private void watch() {
        cluster.nodes.forEach(
                node -> mostUsed = Math.max(mostUsed, node.host.memory().used()));
        world.schedule(1_000, this::watch);
    }

    private static ProduceRequestData stuckWrite(Table table, short acks) {
        var record = new SimpleRecord(0, Bytes.utf8(keyOf(table, 1)).copy(), new byte[1]);
        var records = MemoryRecords.withRecords(
                Compression.NONE, Collections.nCopies(12_000, record).toArray(SimpleRecord[]::new));
        var request = new ProduceRequestData().setAcks(acks).setTimeoutMs(6_000);
        request.topicData()
                .add(new TopicProduceData()
                        .setName(table.name())
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
        return request;
    }

    private SimKafkaClient kafkaClient(String name) {
        return new SimKafkaClient(cluster, cluster.newHost(name));
    }

    private static String keyOf(Table table, int shard) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "key" + i)
                .filter(each -> table.shardOf(table.partitionOf(Bytes.utf8(each))) == shard)
                .findFirst()
                .orElseThrow();
    }

    private static String lines(String key, int count) {
        return ("{\"key\": \"" + key + "\", \"value\": \"v\"}\n").repeat(count);
    }
}
