package braid.simulation.retention;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.RangeMove.Successor;
import braid.client.Admin;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.host.Disk;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Header;
import braid.model.Partitioner;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Table;
import braid.model.TableRetention;
import braid.protocol.ErasureProtocol.Erase;
import braid.protocol.ErasureProtocol.ErasurePlan;
import braid.protocol.ErasureProtocol.ErasureState;
import braid.protocol.ErasureProtocol.ErasureStatus;
import braid.protocol.ErasureProtocol.PlanErasure;
import braid.protocol.MonitorProtocol;
import braid.protocol.MonitorProtocol.Ailment;
import braid.simulation.ExpectedToFail;
import braid.simulation.HandProducer;
import braid.simulation.RangeMoves;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.StoredText;
import braid.simulation.Story;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When an erasure is called finished, no file has the key's earlier values, and nothing else has changed. */
class ErasedKeysTest extends Story {
    private static final String TABLE = "people";
    private static final String SECRET = "Qz7#kW2$pL9!";
    private static final String OTHER = "Vy4&mT8*hR1?";
    private static final Bytes ADA = Bytes.utf8("ada");

    private Feed people;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theValuesLeaveEveryKindOfFileAndAllElseStays(boolean keepsSegments) {
        startWith(3, keepsSegments ? SMALL.keepingFrom(0) : SMALL);
        world.await(admin().keepLatest(TABLE));
        writeHistory();
        for (int i = 0; i < 25; i++) {
            put("filler", world.noise(50_000)); // The journal releases its first segments.
        }
        List<Change> before = read(from(Start.earliest()));
        Cursor inSnapshot = read(from(Start.snapshot())).get(0).cursor();
        put("ada", SECRET);
        assertThat(filesWith(SECRET))
                .anyMatch(name -> name.contains("/journal"))
                .anyMatch(name -> name.contains("/latest."));
        assertThat(filesWith(SECRET)).anyMatch(name -> name.contains(keepsSegments ? "/blocks." : "/history."));

        assertThat(erase().state()).isEqualTo(ErasureState.ERASING);
        assertThat(read(from(Start.earliest()))).noneMatch(ErasedKeysTest::hasTheSecret);
        assertThat(read(from(Start.snapshot())))
                .noneMatch(change -> change.key().equals(ADA));
        put("ada", "later");
        assertThat(awaitErased()).isLessThan(Duration.ofSeconds(15));

        assertThat(filesWith(SECRET)).isEmpty();
        assertThat(filesWith(OTHER)).isNotEmpty();
        assertThat(read(from(Start.after(inSnapshot)))).noneMatch(ErasedKeysTest::hasTheSecret);
        cluster.nodes.forEach(node -> node.host.crash());
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        List<Change> after = read(from(Start.after(before.get(0).cursor())));
        assertThat(after).hasSize(before.size() + 1);
        for (int i = 1; i < before.size(); i++) {
            Change was = before.get(i);
            Change is = after.get(i - 1);
            assertThat(is.cursor().position()).isEqualTo(was.cursor().position());
            assertThat(is.key()).isEqualTo(was.key());
            assertThat(is.value()).isEqualTo(was.key().equals(ADA) ? null : was.value());
            assertThat(is.headers()).isEqualTo(was.key().equals(ADA) ? List.of() : was.headers());
        }
        assertThat(after.get(after.size() - 1).valueText()).startsWith("later");
        assertThat(read(from(Start.snapshot())))
                .filteredOn(row -> row.key().equals(ADA))
                .singleElement()
                .matches(row -> !hasTheSecret(row));
    }

    @Test
    void replicasMendEachOthersRewrittenFiles() {
        startWith(3, SMALL);
        writeHistory();
        erase();
        awaitErased();
        List<Change> before = read(from(Start.earliest()));
        SimDisk disk = node(1).host.disk();
        node(1).host.kill();
        disk.list("history.").forEach(name -> disk.flipRandomBit(name));
        node(1).restart();
        awaitHealth();
        await(() -> node(1).counter("history_repairs_total") > 0);

        assertThat(read(from(Start.earliest())))
                .extracting(Change::value)
                .isEqualTo(before.stream().map(Change::value).toList());
        assertThat(filesWith(SECRET)).isEmpty();
    }

    @Test
    void aNodeThatIsDownHoldsUpTheEndButNotTheOthers() {
        startWith(3, SMALL);
        writeHistory();
        node(2).host.kill();
        erase();
        pass(5);
        world.await(admin().erase(TABLE, Bytes.utf8("bob")));
        pass(3_601);

        assertThat(status().state()).isEqualTo(ErasureState.ERASING);
        assertThat(status().waitingFor()).isEqualTo("Node 2 does not answer.");
        assertThat(filesWith(SECRET)).isNotEmpty().allMatch(name -> name.startsWith(node(2).name()));
        assertThat(filesWith("bob's")).isNotEmpty().allMatch(name -> name.startsWith(node(2).name()));
        assertThat(ailments()).contains(Ailment.ERASURE_OVERDUE);
        assertThat(node(0).counter("erasure_unfinished_seconds")).isGreaterThan(3_600);

        node(2).restart();
        awaitErased();
        assertThat(filesWith(SECRET)).isEmpty();
        pass(10);
        assertThat(ailments()).doesNotContain(Ailment.ERASURE_OVERDUE);
    }

    @ExpectedToFail
    void aDeadNodeThatNeverHadTheValueHoldsUpNoErasure() {
        startWith(5, SMALL);
        put("ada", SECRET);
        pass(1);
        List<String> files = filesWith(SECRET);
        cluster.nodes.stream()
                .filter(node -> files.stream().noneMatch(file -> file.startsWith(node.name())))
                .reduce((first, last) -> last)
                .orElseThrow()
                .host
                .kill();
        erase();
        pass(70);

        assertThat(filesWith(SECRET)).isEmpty();
        assertThat(status().state()).as(SYMPTOM).isEqualTo(ErasureState.ERASED);
    }

    @Test
    void aDiskThatIsRefilledDuringOrAfterAnErasureKeepsNoValue() {
        startWith(3, SMALL);
        writeHistory();
        erase();
        refill(node(1));
        awaitErased();
        assertThat(filesWith(SECRET)).isEmpty();

        node(2).host.kill();
        node(2).host.disk().wipe();
        node(2).restart();
        await(() -> {
            assertThat(filesWith(SECRET)).isEmpty();
            return cluster.isHealthy();
        });
    }

    @Test
    void anOldDiskThatComesBackServesNoValueAndLosesThem() {
        startWith(3, SMALL);
        world.await(admin().keepLatest(TABLE));
        writeHistory();
        node(1).host.kill();
        SimDisk.Image old = node(1).host.disk().copy();
        node(1).restart();
        erase();
        awaitErased();

        node(1).host.kill();
        node(1).host.disk().restore(old);
        node(1).restart();
        awaitHealth();
        assertThat(read(from(Start.earliest()))).noneMatch(ErasedKeysTest::hasTheSecret);
        pass(65);
        assertThat(filesWith(SECRET)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 8, 13, 21, 34, 55})
    void aPowerCutInTheMidstOfRewritingLosesNothingElse(int operations) {
        startWith(3, SMALL);
        writeHistory();
        erase();
        List<Change> before = read(from(Start.earliest()));
        cluster.nodes.forEach(node -> node.host.crashAfterDiskOperations(operations));
        pass(4);
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        awaitErased();

        assertThat(filesWith(SECRET)).isEmpty();
        assertThat(read(from(Start.earliest())))
                .extracting(Change::value)
                .isEqualTo(before.stream().map(Change::value).toList());
    }

    @Test
    void endedShardsAndTheirSuccessorsLoseTheValuesToo() {
        startWith(5, SMALL.withMoves(Moves.ON));
        world.await(admin().keepLatest(TABLE));
        writeHistory();
        moveAda(List.of(2, 3, 4));
        assertThat(read(from(Start.snapshot()))).anyMatch(ErasedKeysTest::hasTheSecret);
        erase();
        moveAda(List.of(4, 0, 1));
        awaitErased();

        assertThat(filesWith(SECRET)).isEmpty();
        assertThat(read(from(Start.earliest()))).noneMatch(ErasedKeysTest::hasTheSecret);
        assertThat(read(from(Start.snapshot())))
                .isNotEmpty()
                .noneMatch(row -> row.key().equals(ADA));
    }

    @Test
    void anErasureDoesNotWaitForALongLineOfShardsToBeRetired() {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(3)), SMALL.withMoves(new Moves(true, 20_000_000))), 20, 1);
        world.await(admin().createTable(TABLE, 4));
        for (int move = 0; move < 30; move++) {
            world.await(admin().moveShards(shardMap().now().shards(), 1, List.of()));
        }
        put("ada", SECRET);
        await(() -> shardMap().range(0) == null);

        erase();
        awaitErased();

        assertThat(shardMap().ranges())
                .as("the shards that are yet to be retired")
                .hasSizeGreaterThan(10);
        assertThat(filesWith(SECRET)).isEmpty();
    }

    @Test
    void anErasureEndsWhileAnotherShardKeepsMoving() {
        startWith(3, SMALL.withMoves(Moves.ON));
        put("ada", SECRET);
        Table table = people.tables().get(0);
        int home = shardMap().now().shardAt(table.slotOf(table.partitionOf(ADA)));
        erase();
        for (int move = 0; move < 20 && status().state() != ErasureState.ERASED; move++) {
            List<Integer> others = shardMap().now().shards().stream()
                    .filter(shard -> shard != home)
                    .toList();
            world.await(admin().moveShards(others, 1, List.of()));
            pass(2);
        }

        assertThat(status().state()).isEqualTo(ErasureState.ERASED);
        assertThat(filesWith(SECRET)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"rewriting.history.%d.next", "salvaged.history.%d.next"})
    void aDraftThatACrashLeftOfAFormerReplicaGoesToo(String draft) throws IOException {
        startWith(4, SMALL);
        writeHistory();
        int shard = shardMap().now().shardAt(0);
        SimNode former = leaderOf(shard);
        world.await(admin().drain(cluster.nodes.indexOf(former)));
        await(() -> former.node().shards().get(shard) == null);
        former.host.kill();
        try (Disk.File file = former.host.disk().create(draft.formatted(shard))) {
            file.write(0, Bytes.utf8(SECRET));
            file.sync();
        }
        former.host.disk().syncFolder();
        former.restart();
        erase();
        awaitErased();

        assertThat(former.host.disk().list(draft.formatted(shard))).isEmpty();
    }

    @Test
    void aKafkaConsumerThatBeginsAfterTheAnswerGetsNoValue() {
        start(new Plan(3, 2, Policy.DEFAULT, SMALL), 20, 1);
        world.await(admin().createTable(TABLE, 4, "", 1));
        for (int i = 0; i < 6; i++) {
            put("key" + i, SECRET);
        }
        for (int i = 0; i < 6; i++) {
            String key = "key" + i;
            assertThat(fetch()).anyMatch(record -> record.contains(key + " " + SECRET));
            world.await(admin().erase(TABLE, Bytes.utf8(key)));
            assertThat(fetch(1)).isNotEmpty().noneMatch(record -> record.contains(key + " " + SECRET));
        }
    }

    @Test
    void aNoteGoesWithItsOwnTablesChangesThoughAnotherTableKeepsTheFiles() {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(30)), SMALL), 20, 1);
        world.await(admin().createTable(TABLE, 4));
        world.await(admin().keeping(TableRetention.of(Duration.ofDays(90))).createTable("invoices", 4));
        world.await(cluster.operator.writer().put("invoices", "first", OTHER));
        put("ada", SECRET);
        erase();
        awaitErased();
        assertThat(leaderOf(0).node().shards().get(0).erased().all()).isNotEmpty();

        pass(90);
        assertThat(leaderOf(0).node().shards().get(0).erased().all()).isEmpty();
        assertThat(filesWith(OTHER)).isNotEmpty();
        assertThat(filesWith(SECRET)).isEmpty();
    }

    @Test
    void aPlanIsRefusedOnceItsShardHasEnded() {
        startWith(5, SMALL.withMoves(Moves.ON));
        put("ada", SECRET);
        ErasurePlan plan = world.await(cluster.operator.call(new PlanErasure(TABLE, ADA)));
        moveAda(List.of(2, 3, 4));

        assertRefused(ErrorCode.FENCED, () -> world.await(cluster.operator.call(new Erase(TABLE, ADA, plan))));
        assertThat(status().state()).isEqualTo(ErasureState.NONE);
    }

    @Test
    void aRequestThatComesAgainLateTakesNoLaterWrite() {
        startWith(3, SMALL);
        put("ada", SECRET);
        Erase request = new Erase(TABLE, ADA, world.await(cluster.operator.call(new PlanErasure(TABLE, ADA))));
        world.await(cluster.operator.call(request));
        put("ada", OTHER);
        awaitErased();

        assertThat(world.await(cluster.operator.call(request)).state()).isEqualTo(ErasureState.ERASED);
        assertThat(read(from(Start.earliest()))).extracting(Change::isDelete).containsExactly(true, false);

        assertThat(erase().state()).isEqualTo(ErasureState.ERASING);
        awaitErased();
        assertThat(filesWith(OTHER)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void kafkaConsumersGetTombstonesAtTheSameOffsetsAndIntakesForget(boolean isPinned) {
        start(new Plan(3, 3, Policy.DEFAULT, SMALL), 20, 1);
        world.await(
                isPinned
                        ? admin().createPinnedTable(TABLE, 3, Partitioner.ANY)
                        : admin().createTable(TABLE, 20, "", 1));
        for (int i = 0; i < 6; i++) {
            HandProducer producer = new HandProducer(cluster, "", i % 3);
            var batch = producer.numbered(
                    0, 0, HandProducer.record(100 + i, "ada", SECRET), HandProducer.record(7, "bob", OTHER));
            assertThat(world.await(producer.send(HandProducer.to(TABLE, isPinned ? i % 3 : 0, batch)))
                            .errorCode())
                    .isZero();
        }
        List<String> before = fetch();
        assertThat(before).anyMatch(record -> record.contains(SECRET));

        erase();
        awaitErased();

        assertThat(filesWith(SECRET)).isEmpty();
        assertThat(fetch())
                .isEqualTo(before.stream()
                        .map(record -> record.replace(SECRET, "null"))
                        .toList());
    }

    @Test
    void aRestoreInItsMidstIsToldAndTheErasureCanBeRepeated() {
        startWith(3, SMALL);
        writeHistory();
        node(2).host.kill();
        erase();
        cluster.nodes.forEach(node -> node.host.kill());
        restore(cluster.nodes.stream().map(node -> node.host.disk().copy()).toList(), Duration.ZERO);

        assertThat(status().state()).isEqualTo(ErasureState.INTERRUPTED);
        assertThat(ailments()).contains(Ailment.ERASURE_OVERDUE);
        erase();
        awaitErased();
        assertThat(filesWith(SECRET)).isEmpty();
    }

    @Test
    void retentionRemovesTheKeyAndTheShardsNoteOfIt() {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(30)), SMALL), 20, 1);
        world.await(admin().createTable(TABLE, 4));
        put(OTHER, SECRET);
        world.await(admin().erase(TABLE, Bytes.utf8(OTHER)));
        pass(15);
        assertThat(filesWith(SECRET)).isEmpty();
        assertThat(filesWith(OTHER)).isNotEmpty();

        pass(45);
        assertThat(filesWith(OTHER)).isEmpty();
        assertThat(cluster.nodes)
                .allMatch(node -> node.node().shards().all().stream()
                        .allMatch(shard -> shard.erased().all().isEmpty()));
    }

    @Test
    void whatIsNoKeyOfATableIsRefused() {
        startWith(3, SMALL);
        assertRefused(ErrorCode.NOT_FOUND, () -> world.await(admin().erase("nobody", ADA)));
        assertRefused(ErrorCode.INVALID_ARGUMENT, () -> world.await(admin().erase("changes", ADA)));
        assertRefused(ErrorCode.INVALID_ARGUMENT, () -> world.await(admin().erase(TABLE, Bytes.EMPTY)));
    }

    private void startWith(int nodes, Tuning tuning) {
        start(new Plan(nodes, 2, new Policy(Policy.DEFAULT.retention(), 0, Duration.ofDays(1)), tuning), 20, 1);
        people = world.await(admin().createTable(TABLE, 4));
    }

    /** Fills several files, with small changes that are stored by partition and large ones that stay in the leader's pieces. */
    private void writeHistory() {
        for (int i = 0; i < 12; i++) {
            put("bob", "bob's");
            put("ada", SECRET);
            for (int other = 0; other < 8; other++) {
                put("key" + other, OTHER);
            }
        }
        for (int i = 0; i < 6; i++) {
            world.await(cluster.operator.writer().put(TABLE, "ada", SECRET + "-".repeat(50_000)));
        }
    }

    /** The value compresses, so only a search that expands the files finds it in them. */
    private void put(String key, String text) {
        world.await(cluster.operator
                .writer()
                .put(
                        TABLE,
                        Bytes.utf8(key),
                        Bytes.utf8(text + "-".repeat(300)),
                        List.of(new Header("copy", Bytes.utf8(text)))));
    }

    private void refill(SimNode node) {
        node.host.kill();
        node.host.disk().wipe();
        node.restart();
    }

    private ShardMap shardMap() {
        return leaderOf(Catalog.SHARD).node().context().catalog().shardMap();
    }

    private void moveAda(List<Integer> nodes) {
        Table table = people.tables().get(0);
        ShardMap map = shardMap();
        ShardRange range = map.range(map.now().shardAt(table.slotOf(table.partitionOf(ADA))));
        RangeMoves.start(cluster, List.of(range.shard()), List.of(new Successor(range.from(), range.to(), nodes)));
        await(() -> RangeMoves.areDone(cluster));
    }

    /** Returns the first partition's records, each as its offset, timestamp, key and value. */
    private List<String> fetch() {
        return fetch(1 << 20);
    }

    private List<String> fetch(int leastBytes) {
        SimKafkaClient client = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        var topic = new FetchTopic()
                .setTopic(TABLE)
                .setPartitions(List.of(new FetchPartition().setPartitionMaxBytes(1 << 20)));
        var request =
                new FetchRequestData().setMinBytes(leastBytes).setMaxWaitMs(500).setTopics(List.of(topic));
        var answer = world.await(client.call(SimNode.kafkaAddressOf(0), request, 12, FetchResponseData.class));
        List<String> records = new ArrayList<>();
        ((MemoryRecords) answer.responses().get(0).partitions().get(0).records())
                .records()
                .forEach(record -> records.add("%d %d %s %s"
                        .formatted(
                                record.offset(),
                                record.timestamp(),
                                Utils.utf8(record.key()),
                                record.hasValue() ? Utils.utf8(record.value()) : null)));
        return records;
    }

    private Admin admin() {
        return cluster.operator.admin().unaligned();
    }

    private ErasureStatus erase() {
        return world.await(admin().erase(TABLE, ADA));
    }

    private ErasureStatus status() {
        return world.await(admin().erasureOf(TABLE, ADA));
    }

    private Duration awaitErased() {
        return cluster.await("the erasure", () -> status().state() == ErasureState.ERASED, () -> status().toString());
    }

    private List<Ailment> ailments() {
        return world.await(cluster.operator.call(new MonitorProtocol.Diagnose())).findings().stream()
                .map(MonitorProtocol.Finding::ailment)
                .toList();
    }

    private List<String> filesWith(String text) {
        return cluster.nodes.stream()
                .flatMap(node -> StoredText.on(node.host.disk()).entrySet().stream()
                        .filter(file -> file.getValue().contains(text))
                        .map(file -> node.name() + "/" + file.getKey()))
                .toList();
    }

    private static ReadOptions from(Start start) {
        return ReadOptions.feed(TABLE).wholeFeed().from(start).untilNow();
    }

    private static boolean hasTheSecret(Change change) {
        return String.valueOf(change.valueText()).contains(SECRET);
    }
}
