package braid.simulation.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimNode;
import braid.simulation.SimSocket;
import braid.simulation.Story;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kafka producers without idempotence at a node whose connections may take 16 MiB. */
final class KafkaFloodTest extends Story {
    private static final int LARGE_BYTES = 900_000;
    private static final RequestHeader HEADER = new RequestHeader(ApiKeys.PRODUCE, (short) 9, "test", 7);

    private int clients;

    @BeforeEach
    void startWithASmallNode() {
        start(6, 2, 20, 1);
        node(0).host.kill();
        node(0).host.setHeapBytes(64 << 20);
        node(0).restart();
        awaitHealth();
    }

    @Test
    void producersThatSendMoreThanTheBudgetAtOnceAreAllAnswered() {
        List<Client> flood = IntStream.range(0, 40).mapToObj(i -> producer()).toList();
        Bytes request = produce(LARGE_BYTES);
        // Their requests arrive side by side, as they do over a network.
        for (int sent = 0; sent < request.length(); sent += 50_000) {
            Bytes part = request.slice(sent, Math.min(50_000, request.length() - sent));
            flood.forEach(each -> each.socket.send(part));
            world.runFor(5_000);
        }
        await(() -> flood.stream().allMatch(each -> each.closed || each.isAnswered()));

        assertThat(flood).noneMatch(each -> each.closed).allMatch(Client::wasSaved);
        assertThat(read(ReadOptions.feed("changes").untilNow())).hasSize(flood.size());
    }

    @Test
    void requestsThatNeverComeDoNotKeepAProducerWaiting() {
        producer().socket.send(startOf(8 << 20, 2 << 20));
        pass(1);
        for (int i = 0; i < 200; i++) {
            producer().socket.send(startOf(8 << 20, i < 5 ? 100_000 : 100));
        }
        world.runFor(10_000);
        Client healthy = producer();
        healthy.socket.send(produce(LARGE_BYTES));

        assertThat(await(healthy::isAnswered)).isLessThan(Duration.ofSeconds(2));
        assertThat(healthy.wasSaved()).isTrue();
    }

    @Test
    void requestsThatNeverEndDoNotSlowAProducerOfSmallOnes() {
        timeOfSmallRequests(); // The first ones also look up the table.
        Duration alone = timeOfSmallRequests();
        for (int i = 0; i < 4; i++) {
            producer().socket.send(startOf(LARGE_BYTES, 400_000));
        }
        pass(1);

        assertThat(timeOfSmallRequests()).isLessThan(alone.multipliedBy(2));
    }

    @Test
    void aProducerThatStallsIsAnsweredForWhatWasSavedBeforeItIsEvicted() {
        Client stalling = producer();
        stalling.socket.send(produce(1));
        await(stalling::isAnswered);
        stalling.input.clear();

        assertThat(cluster.replicasOf(1)).doesNotContain(node(0));
        cluster.replicasOf(1).forEach(node -> node.host.disk().setStalled(true));
        stalling.socket.send(produce(1));
        world.runFor(50_000);
        stalling.socket.send(startOf(1 << 20, LARGE_BYTES));
        world.runFor(500_000);
        for (int i = 0; i < 20; i++) {
            SimSocket other = new Client(SimNode.httpAddressOf(0)).socket;
            other.send(Bytes.utf8("POST /v1/tables/orders/changes HTTP/1.1\r\nHost: localhost\r\n"
                    + "Content-Length: 1000000\r\n\r\n" + " ".repeat(LARGE_BYTES)));
        }
        world.runFor(500_000);
        cluster.replicasOf(1).forEach(node -> node.host.disk().setStalled(false));
        await(() -> stalling.closed);

        assertThat(read(ReadOptions.feed("changes").untilNow())).hasSize(2);
        assertThat(stalling.wasSaved()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1, 900000", "1, 16000", "8, 900000"})
    void writesThatWaitForAShardWithoutAMajorityLeaveRoomForOthers(int tables, int valueBytes) {
        floodAShardWithoutAMajority(40, tables, -1, valueBytes);

        assertThat(isAWriteToAHealthyShardSaved()).isTrue();
    }

    @ExpectedToFail
    void writesWithoutAcksThatWaitForAShardStallNoOthers() {
        floodAShardWithoutAMajority(40, 8, 0, LARGE_BYTES);

        assertThat(isAWriteToAHealthyShardSaved()).as(ExpectedToFail.SYMPTOM).isTrue();
    }

    @Test
    void writesThatWaitForAShardAreSavedOnceWhenItIsBack() {
        List<Client> flood = floodAShardWithoutAMajority(20, 1, -1, LARGE_BYTES);
        assertThat(isAWriteToAHealthyShardSaved()).isTrue();
        await(() -> flood.stream().allMatch(each -> each.closed || each.isAnswered()));

        assertThat(flood).allMatch(Client::wasSaved);
        assertThat(read(ReadOptions.feed("stuck0").untilNow()).size()).isEqualTo(flood.size());
    }

    private List<Client> floodAShardWithoutAMajority(int producers, int tables, int acks, int valueBytes) {
        IntStream.range(0, tables)
                .forEach(i -> world.await(cluster.operator.admin().createTable("stuck" + i, 20, "", 1)));
        assertThat(cluster.replicasOf(1)).doesNotContain(node(0));
        cluster.replicasOf(1).subList(0, 2).forEach(node -> node.host.crash());
        List<Client> flood =
                IntStream.range(0, producers).mapToObj(i -> producer()).toList();
        for (int i = 0; i < producers; i++) {
            Bytes request = produce("stuck" + i % tables, keyIn(1), acks, valueBytes);
            for (int sent = 0; sent < LARGE_BYTES; sent += valueBytes) {
                flood.get(i).socket.send(request);
            }
            world.runFor(20_000);
        }
        pass(20);
        return flood;
    }

    /** It also ends the outage. */
    private boolean isAWriteToAHealthyShardSaved() {
        Client healthy = producer();
        healthy.socket.send(produce("orders", keyIn(0), -1, LARGE_BYTES));
        pass(5);
        boolean wasSaved = healthy.wasSaved();
        cluster.nodes.stream().filter(node -> !node.isRunning()).forEach(SimNode::restart);
        awaitHealth();
        return wasSaved;
    }

    private Duration timeOfSmallRequests() {
        int count = 500;
        Client client = producer();
        client.socket.send(produce(1000));
        await(client::isAnswered);
        assertThat(client.wasSaved()).isTrue();
        int answerBytes = client.input.toArray().length;
        client.input.clear();
        for (int i = 0; i < count; i++) {
            client.socket.send(produce(1000));
        }
        return await(() -> client.input.toArray().length == count * answerBytes);
    }

    private Client producer() {
        return new Client(SimNode.kafkaAddressOf(0));
    }

    private static Bytes startOf(int declaredBytes, int bytes) {
        return Bytes.of(ByteBuffer.allocate(bytes).putInt(declaredBytes).array());
    }

    private Bytes produce(int valueBytes) {
        return produce("orders", keyIn(1), -1, valueBytes);
    }

    private Bytes produce(String table, String key, int acks, int valueBytes) {
        var record = new SimpleRecord(0, Bytes.utf8(key).copy(), new byte[valueBytes]);
        var data = new PartitionProduceData().setRecords(MemoryRecords.withRecords(Compression.NONE, record));
        var request = new ProduceRequestData().setAcks((short) acks).setTimeoutMs(30_000);
        request.topicData().add(new TopicProduceData().setName(table).setPartitionData(List.of(data)));
        ByteBuffer body = RequestUtils.serialize(HEADER.data(), HEADER.headerVersion(), request, HEADER.apiVersion());
        ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + body.remaining());
        return Bytes.of(frame.putInt(body.remaining()).put(body).array());
    }

    /** A connection that expects one answer at a time. */
    private final class Client {
        final ByteWriter input = new ByteWriter();
        final SimSocket socket;
        boolean closed;

        Client(String address) {
            socket = SimSocket.dial(
                    cluster.newHost("client" + clients++), address, input::writeRaw, why -> closed = true);
        }

        boolean isAnswered() {
            ByteBuffer frame = ByteBuffer.wrap(input.toArray());
            return frame.remaining() >= Integer.BYTES && frame.getInt() == frame.remaining();
        }

        boolean wasSaved() {
            if (!isAnswered()) {
                return false;
            }
            ByteBuffer frame = ByteBuffer.wrap(input.toArray()).position(Integer.BYTES);
            var reply = (ProduceResponseData)
                    AbstractResponse.parseResponse(frame, HEADER).data();
            return reply.responses()
                            .iterator()
                            .next()
                            .partitionResponses()
                            .get(0)
                            .errorCode()
                    == 0;
        }
    }
}
