package braid.simulation.move;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.Catalog;
import braid.catalog.RangeMove;
import braid.client.ReadOptions;
import braid.client.Writer;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.model.ErrorCode;
import braid.model.ShardRange;
import braid.model.Table;
import braid.protocol.KafkaProtocol;
import braid.protocol.WriteProtocol;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.simulation.RangeMoves;
import braid.simulation.SimCluster;
import braid.simulation.SimHttp;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimKafkaProducer;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retries that come after their shards have ended. */
class WritersAcrossMovesTest extends Story {
    private static final long SLOTS = 2 * Table.SLOTS_PER_SHARD;

    @Test
    void aNumberedRequestIsAnsweredAlikeAfterAnyMoves() {
        start(3, 2, 60, 1);
        SimHttp http = new SimHttp(cluster, "writer");
        String path = "POST /v1/tables/orders/changes?writer="
                + call(http, "POST /v1/tables/orders/writers", "")
                        .required("writer")
                        .asText() + "&number=";
        String body = IntStream.range(0, 30)
                .mapToObj(i -> "{\"key\": \"key" + i + "\", \"value\": \"v\"}")
                .collect(Collectors.joining("\n"));
        for (int number = 1; number <= 3; number++) {
            JsonNode first = call(http, path + number, body);
            recut(3);
            assertThat(call(http, path + number, body)).isEqualTo(first);
            recut(1);
            assertThat(call(http, path + number, body)).isEqualTo(first);
        }

        assertThat(read(ReadOptions.feed("orders").untilNow())).hasSize(90);
    }

    @Test
    void theErrorAfterAMergeNamesEachShardThatLostWrites() {
        start(1, 2, 60, 1);
        Writer own = cluster.client(cluster.newHost("writer")).writer();
        var backup = backUp();
        world.await(own.put("orders", keyIn(0), "lost"));
        world.await(own.put("orders", keyIn(1), "lost"));
        restore(backup, Duration.ZERO);
        RangeMoves.start(cluster, List.of(0, 1), List.of(new RangeMove.Successor(0, SLOTS, List.of(0))));
        pass(400);

        assertThatThrownBy(() -> world.await(own.put("orders", keyIn(0), "later")))
                .hasMessageContainingAll("Shard 0 ", "Shard 1 ");
    }

    @Test
    void aLossIsNotToldAgainInOneSuccessorWhenAnotherMoves() {
        start(new SimCluster.Plan(3, 1, Policy.DEFAULT, SMALL.withMoves(Moves.ON)), 60, 1);
        Writer own = cluster.client(cluster.newHost("writer")).writer();
        String first = keyWhosePartition(partition -> partition == 0);
        var backup = backUp();
        world.await(own.put("orders", first, "lost"));
        restore(backup, Duration.ZERO);
        world.await(cluster.operator.admin().moveShards(List.of(0), 2, List.of()));
        pass(400);
        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> world.await(own.put("orders", first, "refused")));
        world.await(own.put("orders", first, "saved"));

        List<Integer> open = leaderOf(Catalog.SHARD)
                .node()
                .context()
                .catalog()
                .shardMap()
                .now()
                .shards();
        world.await(cluster.operator.admin().moveShards(open.subList(1, 2), 1, List.of()));
        for (int i = 0; i < 40; i++) {
            assertThat(world.await(own.put("orders", first, "saved too")).sequence())
                    .isEqualTo(i + 2);
            pass(1);
        }
    }

    @Test
    void aWriterHearsOfItsLossAtItsNextWriteAfterTwoRestores() {
        assertThat(isToldAtItsNextWrite(false)).isTrue();
    }

    @Test
    void aWriterHearsOfItsLossAtItsNextWriteThoughTwoRestoresGaveANumberTwice() {
        assertThat(isToldAtItsNextWrite(true)).isTrue();
    }

    /** A restore undoes a split and a write to its upper half. The shard then moves whole, and the writer writes to the lower half. */
    private boolean isToldAtItsNextWrite(boolean getsTheLowerHalfsNumber) {
        start(new SimCluster.Plan(3, 1, Policy.DEFAULT, SMALL.withMoves(Moves.ON)), 60, 1);
        String lower = keyWhosePartition(partition -> partition == 0);
        String upper = keyWhosePartition(partition -> partition == 59);
        var backup = backUp();
        restore(backup, Duration.ZERO);
        int wanted = firstSuccessorOf(0, 2) + (getsTheLowerHalfsNumber ? 0 : 2);
        Writer own = cluster.client(cluster.newHost("writer")).writer();
        world.await(own.put("orders", upper, "lost"));
        pass(1);
        int shard;
        do { // Each restore leaves out a random count of numbers.
            restore(backup, Duration.ZERO);
            shard = firstSuccessorOf(0, 1);
        } while (shard > wanted || shard < wanted - 30);
        while (shard < wanted) {
            shard = firstSuccessorOf(shard, 1);
        }

        var next = own.put("orders", lower, "later");
        await(next::isDone);
        boolean isTold = next.isCompletedExceptionally();
        var refused = isTold ? next : own.put("orders", upper, "refused");
        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> world.await(refused));
        return isTold;
    }

    private int firstSuccessorOf(int shard, int parts) {
        var admin = cluster.operator.admin();
        var move = world.await(admin.moveShards(List.of(shard), parts, List.of()));
        return move.to().get(0);
    }

    @Test
    void aWriteFindsItsShardThoughARollbackGaveItsNumberToOtherSlots() {
        start(new SimCluster.Plan(3, 1, Policy.DEFAULT, SMALL.withMoves(Moves.ON)), 60, 1);
        var backup = backUp();
        world.await(cluster.operator.admin().moveShards(List.of(0), 2, List.of()));
        Writer own = cluster.client(cluster.newHost("writer")).writer();
        world.await(own.put("orders", keyWhosePartition(partition -> partition == 59), "lost"));
        pass(1);
        for (SimNode node : cluster.nodes) {
            node.host.crash();
            node.host.disk().restore(backup.get(node.id()));
        }
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        world.await(cluster.client(cluster.newHost("admin")).admin().moveShards(List.of(0), 5, List.of()));

        var saved = world.await(own.put("orders", keyWhosePartition(partition -> partition == 20), "value"));

        assertThat(saved.sequence()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIdempotentProducersBatchIsSavedOnceAndItsNextFollows(boolean pinned) {
        start(3, 2, 60, 1);
        Table table = pinned
                ? cluster.remember(world.await(cluster.operator.admin().createPinnedTable("events", 3)))
                        .tables()
                        .get(0)
                : orders;
        SimKafkaProducer producer = new SimKafkaProducer(cluster, true);
        for (int round = 0; round < 4; round++) {
            network.intercept((from, to, envelope, wire) -> {
                if (!(envelope.message() instanceof KafkaProtocol.Produced produced) || produced.wasLate()) {
                    wire.accept(envelope, 0);
                }
            });
            IntStream.range(0, 20).forEach(i -> producer.write(table, "key" + i, "value"));
            pass(1);
            assertThat(producer.isDone()).isFalse();
            recut(round % 2 == 0 ? 3 : 1);
            network.intercept(null);
            await(producer::isDone);
        }

        producer.verify();
        assertThat(producer.saved).hasSize(80);
        assertThat(read(ReadOptions.feed(table.name()).untilNow())).hasSize(80);
    }

    @Test
    void aShardEndsOnlyOnceItHasThePartsThatAnIntakeOwesIt() {
        start(3, 2, 60, 1);
        SimKafkaProducer producer = new SimKafkaProducer(cluster, true);
        producer.write(orders, keyIn(1), "value");
        await(producer::isDone);
        boolean[] isOwed = {false};
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof WriteProtocol.Write write
                    && write.batches().stream().anyMatch(batch -> WriteProtocol.Batch.isPermanent(batch.session()))) {
                isOwed[0] = true;
            } else {
                wire.accept(envelope, 0);
            }
        });
        assertThat(leaderOf(1)).isNotEqualTo(leaderOf(0));
        producer.write(orders, keyIn(1), "value");
        world.runUntil(() -> isOwed[0]);

        RangeMoves.start(cluster, List.of(1), List.of(new RangeMove.Successor(SLOTS / 2, SLOTS, List.of(0, 1, 2))));
        pass(2);
        assertThat(SimCluster.shardOn(leaderOf(1), 1).span().hasEnded()).isFalse();
        network.intercept(null);
        await(() -> RangeMoves.areDone(cluster));
        producer.write(orders, keyIn(1), "value");
        await(producer::isDone);

        assertThat(SimCluster.shardOn(leaderOf(1), 1).span().hasEnded()).isTrue();
        assertThat(producer.saved).hasSize(3);
        assertThat(read(ReadOptions.feed("orders").untilNow())).hasSize(3);
    }

    @Test
    void anHttpWriterIsToldOfARollbackToBeforeItsShardBegan() {
        start(3, 2, 60, 1);
        SimHttp http = new SimHttp(cluster, "writer");
        String path = "POST /v1/tables/orders/changes?writer=%s&number=%d";
        String body = "{\"key\": \"a\", \"value\": \"v\"}";
        String id = call(http, "POST /v1/tables/orders/writers", "")
                .required("writer")
                .asText();
        id = call(http, path.formatted(id, 1), body).required("writer").asText();
        List<SimDisk.Image> earlier = backUp();
        recut(1);
        id = call(http, path.formatted(id, 2), body).required("writer").asText();

        rollBackTo(earlier);

        assertThat(SimHttp.errorIn(call(http, path.formatted(id, 3), body))).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
    }

    @Test
    void anHttpWriterIsToldOfARollbackThoughItsShardsNumberNowHasOtherSlots() {
        start(3, 2, 60, 1);
        SimHttp http = new SimHttp(cluster, "writer");
        String path = "POST /v1/tables/orders/changes?writer=%s&number=%d";
        String body = "{\"key\": \"" + keyIn(0) + "\", \"value\": \"v\"}";
        String id = call(http, "POST /v1/tables/orders/writers", "")
                .required("writer")
                .asText();
        List<SimDisk.Image> earlier = backUp();
        moveWhole(0);
        id = call(http, path.formatted(id, 1), body).required("writer").asText();

        rollBackTo(earlier);
        moveWhole(1);

        assertThat(SimHttp.errorIn(call(http, path.formatted(id, 2), body))).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
    }

    @Test
    void aWriterIsToldOfARollbackThatComesBetweenAShardsEndAndItsNewRoutes() {
        start(3, 2, 60, 1);
        SimHost host = cluster.newHost("loser");
        Writer loser = cluster.client(host).writer();
        List<SimDisk.Image> earlier = backUp();
        moveWhole(0);
        world.await(loser.put("orders", keyIn(0), "lost"));
        moveWhole(2);
        boolean[] hasAsked = {false};
        network.intercept((from, to, envelope, wire) -> {
            if (from.equals(host.name()) && envelope.message() instanceof WriteProtocol.GetRoutes) {
                hasAsked[0] = true;
            } else {
                wire.accept(envelope, 0);
            }
        });
        var next = loser.put("orders", keyIn(0), "refused");
        world.runUntil(() -> hasAsked[0]);
        network.intercept(null);

        rollBackTo(earlier);

        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> world.await(next));
    }

    private void moveWhole(int shard) {
        ShardRange slots = requireNonNull(cluster.history.shards().range(shard));
        RangeMoves.start(
                cluster, List.of(shard), List.of(new RangeMove.Successor(slots.from(), slots.to(), List.of(0, 1, 2))));
        await(() -> RangeMoves.areDone(cluster));
    }

    private void rollBackTo(List<SimDisk.Image> earlier) {
        cluster.nodes.forEach(node -> node.host.crash());
        cluster.nodes.forEach(node -> node.host.disk().restore(earlier.get(node.id())));
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
    }

    @Test
    void aPlainKafkaBatchFollowsAMoveThoughAnotherOfItsShardsAnswersLast() {
        start(3, 2, 60, 1);
        SimKafkaClient producer = new SimKafkaClient(cluster, cluster.newHost("producer"));
        List<String> keys = List.of(keyIn(0), keyIn(1));
        world.await(producer.producePlainly("orders", keys));
        Set<Integer> unreachable = new HashSet<>(Set.of(0, 1));
        network.intercept((from, to, envelope, forward) -> {
            if (!(envelope.message() instanceof WriteProtocol.Write write)
                    || write.batches().stream().noneMatch(batch -> unreachable.contains(batch.shard()))) {
                forward.accept(envelope, 0);
            }
        });
        var answer = producer.producePlainly("orders", keys);
        world.runFor(50_000);
        RangeMoves.start(cluster, List.of(0), List.of(new RangeMove.Successor(0, SLOTS / 2, List.of(0, 1, 2))));
        await(() -> RangeMoves.areDone(cluster));
        unreachable.remove(0);
        pass(2);
        assertThat(answer).isNotDone();
        unreachable.clear();

        assertThat(world.await(answer).errorCode()).isZero();
        assertThat(read(ReadOptions.feed("orders").untilNow())).hasSize(4);
    }

    @Test
    void shardsAreNotMergedBeyondTheRoomForTheirProducers() {
        start(new SimCluster.Plan(3, 2, Policy.DEFAULT, SMALL.withMoves(Moves.ON)), 60, 1);
        Table pinned = cluster.remember(world.await(cluster.operator.admin().createPinnedTable("events", 2)))
                .tables()
                .get(0);
        SimKafkaProducer producer = new SimKafkaProducer(cluster, true);
        IntStream.range(0, 20).forEach(i -> producer.write(pinned, "key" + i, "value"));
        await(producer::isDone);
        for (int id : List.of(0, 1)) {
            Shard shard = SimCluster.shardOn(leaderOf(id), id);
            String offsets =
                    "offsets/" + shard.registers().under("pinned/mark/").get(0).key();
            world.await(
                    shard.update(List.of(new Registers.Put(offsets, Registers.Put.ANY, Bytes.of(new byte[5 << 19])))));
        }
        var admin = cluster.operator.admin();
        assertRefused(ErrorCode.TOO_LARGE, () -> world.await(admin.moveShards(List.of(0, 1), 1, List.of())));
        assertThat(world.await(admin.moveShards(List.of(0), 1, List.of())).to()).hasSize(1);
    }

    @Test
    void askingWhatIsTrimmedReadsNoLog() {
        start(3, 2, 60, 1);
        save(100, i -> "key" + i);
        recut(3);
        save(1000, i -> "key" + i);
        pass(5);
        long reads = sum(node -> node.counter("partition_reads_total"));

        assertThat(world.await(cluster.operator.call(
                                new KafkaProtocol.FindOffset(changes.id(), 0, KafkaProtocol.Goal.TRIMMED, 0)))
                        .changes())
                .isZero();
        assertThat(sum(node -> node.counter("partition_reads_total"))).isEqualTo(reads);
    }

    private void recut(int shards) {
        List<Integer> open = leaderOf(Catalog.SHARD)
                .node()
                .context()
                .catalog()
                .shardMap()
                .now()
                .shards();
        RangeMoves.start(
                cluster,
                open,
                IntStream.range(0, shards)
                        .mapToObj(i ->
                                new RangeMove.Successor(SLOTS * i / shards, SLOTS * (i + 1) / shards, List.of(0, 1, 2)))
                        .toList());
        await(() -> RangeMoves.areDone(cluster));
    }

    private JsonNode call(SimHttp http, String request, String body) {
        CompletableFuture<JsonNode> answer = new CompletableFuture<>();
        http.host.loop().execute(() -> http.call(request, body, answer::complete));
        return world.await(answer);
    }
}
