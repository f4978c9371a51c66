package braid.simulation.write;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Admin;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Saved;
import braid.protocol.Deadlines;
import braid.protocol.WriteProtocol;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.SimSocket;
import braid.simulation.Story;
import braid.testing.SimHost;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A write that is held up somewhere must not be saved behind what was written once its sender had gone. */
final class LateWritesTest extends Story {
    private static final List<String> KEYS =
            IntStream.range(0, 20).mapToObj(i -> "key" + i).toList();

    enum Way {
        HTTP,
        KAFKA,
        IDEMPOTENT_KAFKA
    }

    /** A client of one node, which sets all keys to a value in one request. */
    private interface Client {
        /** Completes with whether the write was acknowledged. */
        CompletableFuture<Boolean> put(String value);

        void hangUp();
    }

    private void startCluster(int nodes, int shards) {
        start(nodes, shards, 30, 1);
        cluster.createTable("notes", 30, "");
    }

    /** What the proxies send on is held up, as if each were paused with it in hand. */
    @Test
    void aDeadWritersBatchThatWaitsInAProxyIsNotSavedBehindItsSuccessors() {
        startCluster(3, 3);
        SimHost host = cluster.newHost("first");
        BraidClient first = cluster.client(host);
        putAll(first, "placed").forEach(world::await);

        payAndDieBeforeAnotherShips(host, first);

        assertAllEndShipped();
    }

    /** Its earlier copies came late, so it has lengthened their life. */
    @ExpectedToFail
    void aDeadWritersBatchIsNotSavedAfterItsSuccessorsThoughItsLinkWasSlow() {
        startCluster(3, 3);
        SimHost host = cluster.newHost("first");
        BraidClient first = cluster.client(host);
        network.intercept((from, to, envelope, wire) -> wire.accept(
                envelope,
                envelope.message() instanceof WriteProtocol.Write && from.equals(host.name()) ? 1_100_000 : 0));
        putAll(first, "placed").forEach(world::await);

        payAndDieBeforeAnotherShips(host, first);
        pass(3);

        List<String> values = read(ReadOptions.feed("notes").untilNow()).stream()
                .map(Change::valueText)
                .toList();
        assertThat(values).containsSubsequence("placed", "shipped");
        assertThat(values).as(ExpectedToFail.SYMPTOM).endsWith("shipped");
    }

    @Test
    void aWriterWhoseBatchesTakeLongerThanTheirLifeStillGetsThrough() {
        startCluster(3, 3);
        save("key");
        network.delay(writer.host.name(), Duration.ofMillis(300));
        pass(400);

        assertThat(save("key").isAcknowledged()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void aNodeThatIsCutOffDoesNotSaveWhatItRefusedWhenTheCutHeals(Way way) {
        startCluster(3, 3);
        Client first = clientThatHasWritten(way, 2);

        cutFromPeers(node(2));
        assertThat(world.await(first.put("paid"))).isFalse();
        ship(way, 0);
        network.heal();

        assertAllEndShipped();
    }

    /** Node 2's copies are all held up. They arrive right after the refusal, which comes when its patience ends. */
    @Test
    void aRefusalWaitsUntilNoCopyCanBeSaved() {
        startCluster(3, 3);
        Client first = clientThatHasWritten(Way.HTTP, 2);
        Client second = clientThatHasWritten(Way.HTTP, 0);
        List<Runnable> heldUp = holdUpWritesFrom(node(2).name()::equals);

        CompletableFuture<Boolean> paid = first.put("paid");
        world.runFor(9_900_000);
        network.resetConnections(node(1).name()); // So that the last copies are sent just now.
        assertThat(world.await(paid)).isFalse();
        assertThat(world.await(second.put("shipped"))).isTrue();
        heldUp.forEach(Runnable::run);

        assertAllEndShipped();
    }

    @ParameterizedTest
    @EnumSource
    void aNodeThatWakesFromALongPauseSavesNothingThatLayInItsSockets(Way way) {
        startCluster(3, 3);
        Client connected = clientThatHasWritten(way, 2);
        Client inAcceptQueue = client(way, 2);

        node(2).host.pause();
        var unused = List.of(connected.put("paid"), inAcceptQueue.put("paid"));
        pass(3);
        ship(way, 0);
        node(2).host.resume();

        assertAllEndShipped();
    }

    @ParameterizedTest
    @EnumSource
    void aNodeThatWakesFromAShortPauseServesOnlyThoseWhoStillWait(Way way) {
        startCluster(3, 3);
        Client gone = clientThatHasWritten(way, 2);
        node(2).host.pause();
        var unused = gone.put("paid");
        world.runFor(100_000);
        gone.hangUp();
        ship(way, 0);
        node(2).host.resume();
        assertAllEndShipped();

        Client patient = clientThatHasWritten(way, 2);
        node(2).host.pause();
        CompletableFuture<Boolean> shipped = patient.put("shipped");
        pass(1);
        node(2).host.resume();
        assertThat(world.await(shipped)).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void aNodeStopsSendingTheWritesOfAClientThatHasGone(Way way) {
        startCluster(3, 3);
        Client first = clientThatHasWritten(way, 2);

        cutFromPeers(node(2));
        var unused = first.put("paid");
        world.runFor(100_000);
        first.hangUp();
        ship(way, 0);
        world.runFor(Deadlines.LIFE_MICROS);
        network.heal();

        assertAllEndShipped();
    }

    @Test
    void aDrainMovesAPlainProducerOnlyOnceItsConnectionHasClosed() {
        startCluster(3, 3);
        cluster.addNode();
        awaitHealth();
        Producer producer = new Producer(0, false);
        String home = producer.findLeader();
        int node = IntStream.range(0, 4)
                .filter(id -> SimNode.kafkaAddressOf(id).equals(home))
                .findAny()
                .orElseThrow();
        assertThat(world.await(producer.put("placed"))).isTrue();

        world.await(cluster.operator.admin().drain(node));
        pass(1);
        for (int i = 0; i < 10; i++) {
            assertThat(producer.findLeader()).isEqualTo(home);
        }

        producer.hangUp();
        pass(1);
        assertThat(producer.findLeader()).isNotEqualTo(home);
    }

    /** The producer does not wait for its answers from the node that it leaves. */
    @Test
    void aPlainProducerThatIsMovedDoesNotOvertakeItself() {
        startCluster(3, 3);
        Producer producer = new Producer(0, false);
        assertThat(world.await(producer.put("placed"))).isTrue();

        payAtOneNodeAndShipAtAnother(
                producer, SimNode.kafkaAddressOf(0), () -> producer.address = SimNode.kafkaAddressOf(1));
    }

    /** Its connection to the other node is still open, or that of another producer with its host and id. */
    @Test
    void aPlainProducerThatIsMovedBackDoesNotOvertakeItself() {
        startCluster(3, 3);
        Producer producer = new Producer(0, false);
        String first = producer.findLeader();
        assertThat(world.await(producer.put("placed"))).isTrue();
        String other = SimNode.kafkaAddressOf(first.equals(SimNode.kafkaAddressOf(0)) ? 1 : 0);
        producer.address = other;
        assertThat(world.await(producer.put("placed"))).isTrue();
        assertThat(producer.findLeader()).isEqualTo(first);

        payAtOneNodeAndShipAtAnother(producer, other, () -> producer.address = first);
    }

    @Test
    void plainWritesThatBeginAtAllNodesAtOnceDoNotWaitForEachOther() {
        startCluster(3, 3);
        Producer producer = new Producer(0, false);

        List<CompletableFuture<Boolean>> answers = new ArrayList<>();
        for (int node = 0; node < 3; node++) {
            producer.address = SimNode.kafkaAddressOf(node);
            answers.add(producer.put("shipped"));
        }

        assertThat(answers).allMatch(world::await);
    }

    private void payAtOneNodeAndShipAtAnother(Producer producer, String left, Runnable move) {
        String slow = cluster.nodes.stream()
                .filter(node -> SimNode.kafkaAddressOf(node.id()).equals(left))
                .findAny()
                .orElseThrow()
                .name();
        network.intercept((from, to, envelope, forward) ->
                forward.accept(envelope, from.equals(producer.client.host.name()) && to.equals(slow) ? 200_000 : 0));
        producer.address = left;
        var paid = producer.put("paid");
        move.run();
        var shipped = producer.put("shipped");

        assertThat(List.of(paid, shipped)).allMatch(world::await);
        network.intercept(null);
        assertAllEndShipped();
    }

    @ParameterizedTest
    @EnumSource(names = {"HTTP", "KAFKA"})
    void aPlainWriteAfterARecoveryIsNotToldOfAnothersLoss(Way way) {
        startCluster(6, 2);
        clientThatHasWritten(way, 0);
        cutFromPeers(node(5));
        ship(way, 0);
        ship(way, 0);
        node(3).destroy();
        node(4).destroy();
        network.heal();
        pass(3);
        recover(1);
        pass(30);

        assertThat(world.await(client(way, 0).put("new"))).isTrue();
        assertThat(world.await(client(way, 0).put("new"))).isTrue();
    }

    /** The first shard's part is saved and then lost, while the second shard is down. */
    @ParameterizedTest
    @EnumSource(names = {"HTTP", "KAFKA"})
    void aWriteIsNotAcknowledgedAfterARecoveryHasGivenUpAPartOfIt(Way way) {
        startCluster(9, 3);
        Client client = clientThatHasWritten(way, 0);
        List.of(7, 8).forEach(id -> node(id).host.pause());
        cutFromPeers(node(5));
        pass(2);
        CompletableFuture<Boolean> paid = client.put("paid");
        pass(1);
        node(3).destroy();
        node(4).destroy();
        network.heal();
        pass(2);
        recover(1);
        assertThat(paid).isNotDone();
        List.of(7, 8).forEach(id -> node(id).host.resume());

        assertThat(world.await(paid)).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"HTTP", "KAFKA"})
    void aPartlyLostWriteIsNotAcknowledgedByANodeThatHasNotHeardOfTheRecovery(Way way) {
        startCluster(9, 3);
        Client client = clientThatHasWritten(way, 6);
        network.isolate(node(5).name());
        pass(2);
        List.of(7, 8).forEach(id -> node(id).host.pause());
        CompletableFuture<Boolean> paid = client.put("paid");
        world.runFor(100_000);
        node(3).destroy();
        node(4).destroy();
        node(6).host.pause();
        network.heal();
        keepCatalogFrom(List.of(node(6), node(7), node(8)));
        recover(1);
        assertThat(paid).isNotDone();
        List.of(6, 7, 8).forEach(id -> node(id).host.resume());

        assertThat(world.await(paid)).isFalse();
        network.intercept(null);
    }

    private void payAndDieBeforeAnotherShips(SimHost host, BraidClient first) {
        List<Runnable> heldUp = holdUpWritesFrom(sender -> !sender.equals(host.name()));
        var unused = putAll(first, "paid");
        world.runFor(50_000);
        host.crash();
        network.intercept(null);
        world.runFor(Deadlines.LIFE_MICROS);
        putAll(cluster.client(cluster.newHost("second")), "shipped").forEach(world::await);
        assertThat(heldUp).isNotEmpty();
        heldUp.forEach(Runnable::run);
    }

    /** Returns a list that fills with the means to let each go on. */
    private List<Runnable> holdUpWritesFrom(Predicate<String> senders) {
        List<Runnable> heldUp = new ArrayList<>();
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof WriteProtocol.Write && senders.test(from)) {
                heldUp.add(() -> wire.accept(envelope, 0L));
            } else {
                wire.accept(envelope, 0L);
            }
        });
        return heldUp;
    }

    private void recover(int shard) {
        Admin admin = cluster.operator.admin();
        world.await(admin.recover(List.of(world.await(admin.previewRecovery(shard)))));
    }

    private void assertAllEndShipped() {
        awaitHealth();
        pass(3);
        List<Change> all = read(ReadOptions.feed("notes").untilNow());
        for (String key : KEYS) {
            assertThat(all.stream()
                            .filter(change -> change.keyText().equals(key))
                            .map(Change::valueText))
                    .endsWith("shipped");
        }
    }

    private void ship(Way way, int node) {
        while (!world.await(client(way, node).put("shipped"))) {
            world.runFor(100_000);
        }
    }

    private Client clientThatHasWritten(Way way, int node) {
        Client client = client(way, node);
        assertThat(world.await(client.put("placed"))).isTrue();
        return client;
    }

    private Client client(Way way, int node) {
        return way == Way.HTTP ? new HttpClient(node) : new Producer(node, way == Way.IDEMPOTENT_KAFKA);
    }

    private static List<CompletableFuture<Saved>> putAll(BraidClient client, String value) {
        return KEYS.stream()
                .map(key -> client.writer().put("notes", key, value))
                .toList();
    }

    private final class HttpClient implements Client {
        private final int node;
        private @Nullable SimSocket socket;
        private CompletableFuture<Boolean> answer = new CompletableFuture<>();
        private final StringBuilder heard = new StringBuilder();

        HttpClient(int node) {
            this.node = node;
        }

        @Override
        public CompletableFuture<Boolean> put(String value) {
            if (socket == null) {
                socket = SimSocket.dial(
                        cluster.newHost("client"),
                        SimNode.httpAddressOf(node),
                        this::onBytes,
                        why -> answer.complete(false));
            }
            String body = KEYS.stream()
                    .map(key -> "{\"key\": \"%s\", \"value\": \"%s\"}".formatted(key, value))
                    .collect(Collectors.joining("\n"));
            answer = new CompletableFuture<>();
            heard.setLength(0);
            socket.send(Bytes.utf8("POST /v1/tables/notes/changes HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
                    + body.length() + "\r\n\r\n" + body));
            return answer;
        }

        @Override
        public void hangUp() {
            requireNonNull(socket).close();
        }

        private void onBytes(Bytes bytes) {
            if (heard.append(bytes.text()).toString().endsWith("}\n")) {
                answer.complete(heard.toString().startsWith("HTTP/1.1 200"));
            }
        }
    }

    private final class Producer implements Client {
        private final SimKafkaClient client = new SimKafkaClient(cluster, cluster.newHost("producer"));
        private String address;
        private final long id;
        private int sequence;

        Producer(int node, boolean idempotent) {
            var request = new InitProducerIdRequestData().setTransactionalId(null);
            this.address = SimNode.kafkaAddressOf(node);
            this.id = idempotent
                    ? world.await(client.call(SimNode.kafkaAddressOf(0), request, 4, InitProducerIdResponseData.class))
                            .producerId()
                    : -1;
        }

        @Override
        public CompletableFuture<Boolean> put(String value) {
            SimpleRecord[] records = KEYS.stream()
                    .map(key -> new SimpleRecord(
                            1, Bytes.utf8(key).copy(), Bytes.utf8(value).copy()))
                    .toArray(SimpleRecord[]::new);
            var data = new PartitionProduceData()
                    .setRecords(
                            id < 0
                                    ? MemoryRecords.withRecords(Compression.NONE, records)
                                    : MemoryRecords.withIdempotentRecords(
                                            Compression.NONE, id, (short) 0, sequence, records));
            sequence += records.length;
            var request = new ProduceRequestData().setAcks((short) -1);
            request.topicData().add(new TopicProduceData().setName("notes").setPartitionData(List.of(data)));
            return client.call(address, request, 9, ProduceResponseData.class)
                    .handle((reply, failure) -> failure == null
                            && reply.responses()
                                            .iterator()
                                            .next()
                                            .partitionResponses()
                                            .get(0)
                                            .errorCode()
                                    == 0);
        }

        String findLeader() {
            address = world.await(client.askForLeader("notes", 0));
            return address;
        }

        @Override
        public void hangUp() {
            client.close();
        }
    }
}
