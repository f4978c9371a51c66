package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.Hello;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.Lineage;
import braid.model.Position;
import braid.model.View;
import braid.protocol.AdminProtocol.CreateFeed;
import braid.protocol.AdminProtocol.GetTicket;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.AdminProtocol.Span;
import braid.protocol.AdminProtocol.Ticket;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.ReadProtocol.Ended;
import braid.protocol.ReadProtocol.FindRelays;
import braid.protocol.ReadProtocol.Subscribe;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Envelope;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that together ask for more memory than a node has. The fixture then checks that it serves beside them. */
@Timeout(120)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class MemoryTest extends SmallHeapFixture {
    private static final int MIB = 1 << 20;

    @Test
    void unfinishedRequestsOfAllProtocolsShareOneBudget() throws IOException {
        byte[] post = ("POST /v1/tables/orders/changes HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + 16 * MIB
                        + "\r\n\r\n")
                .getBytes(UTF_8);
        List<RawSocket> stalled = new ArrayList<>();
        for (int i = 0; i < 24; i++) {
            stalled.add(stall(RawSocket.greeting(cluster.address(0)), lengthOf(16 * MIB), 15 * MIB));
            stalled.add(stall(new RawSocket(cluster.kafkaAddress(0)), lengthOf(8 * MIB), 7 * MIB));
            stalled.add(stall(new RawSocket(cluster.httpAddress(0)), post, 7 * MIB));
        }
        assertThat(stalled.subList(0, 3)).allMatch(RawSocket::isClosedByNode);
    }

    @Test
    void aDeclaredLengthTakesNoMemoryBeforeItsBytesArrive() throws IOException {
        for (int i = 0; i < 1500; i++) {
            stall(RawSocket.greeting(cluster.address(0)), lengthOf(16 * MIB), 1);
        }
    }

    @Test
    void subscribersThatTakeNothingCannotFillTheMemory() throws IOException {
        Feed large = client.await(client.admin().createTable("large", 1));
        Random random = new Random(1);
        for (int i = 0; i < 8; i++) {
            byte[] value = new byte[1_000_000];
            random.nextBytes(value);
            client.await(client.writer().put("large", Bytes.utf8("k"), Bytes.of(value)));
        }
        for (int i = 0; i < 300; i++) {
            keep(RawSocket.greeting(cluster.address(0)))
                    .send(0, new Subscribe(1, View.of(large, 0), Position.endOf(0), Lineage.NONE, Integer.MAX_VALUE));
        }
        while (cluster.running().contains(0)
                && !Files.readString(cluster.log(0)).contains("Closing stalled")) {
            client.await(client.admin().status());
        }
    }

    @Test
    void subscriptionsBeyondANodesLimitAreEndedWithARetryHint() throws IOException {
        Feed many = client.await(client.admin().createTable("many", 100_000));
        int each = 11_000; // Three such connections exceed the limit of this heap.
        List<Failure> failures = new ArrayList<>();
        for (int connection = 0; connection < 3; connection++) {
            RawSocket raw = keep(RawSocket.greeting(cluster.address(0)));
            for (int id = 0; id < each; id++) {
                View view = View.of(many, View.partition(connection * each + id));
                raw.send(0, new Subscribe(id, view, Position.endOf(0), Lineage.NONE, MIB));
            }
            raw.send(1, new GetTicket());
            for (Envelope next = raw.next(); next.call() == 0; next = raw.next()) {
                if (next.message() instanceof Ended ended) {
                    failures.add(ended.failure());
                }
            }
        }
        assertThat(failures).anyMatch(failure -> failure.code() == ErrorCode.OVERLOADED);
        assertThat(failures).noneMatch(failure -> failure.code() == ErrorCode.TOO_LARGE);
        closeKept();
    }

    @Test
    void readersThatOpenBetweenMovesDoNotEachKeepTheirOwnLayouts() {
        client.await(client.admin().createTable("moving", 100_000, "", Limits.STREAMS));
        try (BraidClient team = BraidClient.connect(cluster.address(0))) {
            for (int moves = 0; moves < 120; moves++) {
                client.await(client.admin()
                        .reshape("moving", new Shape.Move("moving", List.of(new Span(50_000, 50_000)), moves % 2)));
                var unused =
                        team.reader(ReadOptions.feed("moving").partition(moves).from(Start.earliest()));
            }
        }
    }

    @Test
    void aGreetingCannotBeLarge() {
        RawSocket stranger = keep(new RawSocket(cluster.address(0)));
        stranger.send(RawSocket.PREAMBLE);
        stranger.send(0, Hello.of(0, LinkProtocol.CLIENT, "x".repeat(MIB)));
        stranger.send(1, new GetTicket());
        assertThatIOException().isThrownBy(() -> {
            stranger.socket.getInputStream().skipNBytes(RawSocket.PREAMBLE.length);
            stranger.replyTo(1);
        });
    }

    @Test
    void aFrameThatDecodesToManyObjectsIsRefusedAlone() throws IOException {
        RawSocket raw = keep(RawSocket.greeting(cluster.address(0)));
        assertTooLarge(raw.call(new CreateFeed(1, "f", Collections.nCopies(15_000_000, ""), List.of(), 1, false)));
        assertThat(raw.call(new GetTicket())).isInstanceOf(Ticket.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {4097, 16_000_000})
    void relaysAreFoundForNoMoreStreamsThanAFeedCanHave(int streams) throws IOException {
        RawSocket raw = keep(RawSocket.greeting(cluster.address(0)));
        assertTooLarge(raw.call(new FindRelays(table.id(), Collections.nCopies(streams, 0))));
    }

    @Test
    void aKafkaRequestThatDecodesToManyObjectsEndsItsConnection() {
        var empty = new ProduceRequestData.PartitionProduceData().setRecords(MemoryRecords.EMPTY);
        ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
        for (int topic = 0; topic < 170; topic++) {
            request.topicData()
                    .add(new ProduceRequestData.TopicProduceData()
                            .setName("t" + topic)
                            .setPartitionData(Collections.nCopies(8000, empty)));
        }
        RawSocket raw = keep(new RawSocket(cluster.kafkaAddress(0)));
        raw.sendKafka(request, 9);
        assertThat(raw.isClosedByNode()).isTrue();
    }

    /** Kafka's classes take quadratic time to collect equal names, here and in a client, so the bytes are made by hand. */
    @Test
    void aKafkaRequestThatRepeatsATopicWithoutEndEndsItsConnection() {
        int topics = 900_000;
        ByteBuffer request = ByteBuffer.allocate(22 + 7 * topics);
        request.putShort(ApiKeys.PRODUCE.id).putShort((short) 3).putInt(7).putShort((short) 0); // No client id.
        request.putShort((short) -1).putShort((short) 1).putInt(1000).putInt(topics); // No transaction, and acks=1.
        for (int i = 0; i < topics; i++) {
            request.putShort((short) 1).put((byte) 't').putInt(0);
        }
        RawSocket raw = keep(new RawSocket(cluster.kafkaAddress(0)));
        raw.send(RawSocket.framed(request.array()));
        assertThat(raw.isClosedByNode()).isTrue();
    }

    @Test
    void manyKafkaProducersAtOnceWaitAndNoneIsRefused() throws Exception {
        int producers = 250;
        var request = produceOf(TABLE, Compression.zstd().build(), new byte[1_000_000]);
        Callable<Short> produce = () -> {
            try (RawSocket raw = new RawSocket(cluster.kafkaAddress(0))) {
                return errorOf(raw.callKafka(request.duplicate(), 9));
            }
        };
        ExecutorService threads = Executors.newFixedThreadPool(producers);
        try {
            for (Future<Short> error : threads.invokeAll(Collections.nCopies(producers, produce))) {
                assertThat(error.get()).isZero();
            }
        } finally {
            threads.shutdownNow();
        }
    }

    /** Its members stay for 1,000 s, and would leave other tests no memory. */
    @Test
    @Order(Integer.MAX_VALUE)
    void kafkaMembersCannotFillTheMemoryWithWhatTheySayOfThemselves() throws IOException {
        for (int group = 0; group < 900; group++) {
            JoinGroupRequestData join = new JoinGroupRequestData()
                    .setGroupId("crowd-" + group)
                    .setSessionTimeoutMs(1_000_000)
                    .setRebalanceTimeoutMs(1_000_000)
                    .setProtocolType("other");
            join.protocols()
                    .add(new JoinGroupRequestData.JoinGroupRequestProtocol()
                            .setName("any")
                            .setMetadata(new byte[group % 30 == 0 ? 7 * MIB : 900_000]));
            keep(new RawSocket(cluster.kafkaAddress(0))).sendKafka(join, 3);
        }
    }

    @Test
    void requestsThatEachAskEveryShardCannotPileUp() throws IOException {
        Feed spread = client.await(client.admin().createTable("spread", 100, "", 1));
        ByteWriter burst = new ByteWriter();
        for (int call = 1; call <= 16_000; call++) {
            burst.writeRaw(
                    Bytes.of(RawSocket.framed(RawSocket.encode(call, new FindOffset(spread.id(), 0, Goal.TIME, 1)))));
        }
        cluster.pause(1); // Its shards cannot answer for a while.
        try {
            List<RawSocket> askers = new ArrayList<>();
            for (int i = 0; i < 4; i++) {
                askers.add(keep(RawSocket.greeting(cluster.address(0))));
                askers.get(i).send(burst.toArray());
            }
            for (RawSocket asker : askers) {
                asker.replyTo(16_000);
            }
        } finally {
            cluster.resume(1);
        }
        cluster.awaitReady();
    }

    @Test
    void aFetchOfEveryPartitionOfTheWidestTopicIsAnswered() throws IOException {
        client.await(client.admin().createTable("narrow", 10_000));
        client.await(client.admin().unaligned().createFeed("wide", List.of("narrow"), 4096));
        var topic = new FetchRequestData.FetchTopic().setTopic("wide");
        for (int partition = 0; partition < 4096; partition++) {
            topic.partitions()
                    .add(new FetchRequestData.FetchPartition()
                            .setPartition(partition)
                            .setPartitionMaxBytes(MIB));
        }
        RawSocket raw = keep(new RawSocket(cluster.kafkaAddress(0)));
        var fetch = new FetchRequestData().setMaxWaitMs(500).setMinBytes(1).setTopics(List.of(topic));
        client.await(client.writer().put("narrow", "k", "v"));
        List<FetchResponseData.PartitionData> answers;
        do {
            answers = ((FetchResponseData) raw.callKafka(fetch, 12))
                    .responses()
                    .get(0)
                    .partitions();
            assertThat(answers).allMatch(answer -> answer.errorCode() == 0);
        } while (answers.stream().allMatch(answer -> answer.records().sizeInBytes() == 0));
    }

    /** The kernel's table of sockets shows a running keepalive timer as 02, and when it is due in hundredths of a second. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aQuietKafkaOrHttpConnectionIsProbedWithinAMinute() throws IOException {
        RawSocket kafka = keep(new RawSocket(cluster.kafkaAddress(0)));
        kafka.callKafka(new DescribeGroupsRequestData(), 5);
        RawSocket http = keep(new RawSocket(cluster.httpAddress(0)));
        http.send("GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
        assertThat(http.socket.getInputStream().read()).isPositive();
        for (RawSocket quiet : List.of(kafka, http)) {
            String[] timer = timerAtNode(quiet);
            while (timer[0].equals("01")) { // The reply is not yet acknowledged.
                timer = timerAtNode(quiet);
            }
            assertThat(timer[0]).isEqualTo("02");
            assertThat(Long.parseLong(timer[1], 16)).isLessThan(60 * 100);
        }
    }

    private static String[] timerAtNode(RawSocket raw) throws IOException {
        List<String> sockets = new ArrayList<>(Files.readAllLines(Path.of("/proc/net/tcp")));
        if (Files.exists(Path.of("/proc/net/tcp6"))) {
            sockets.addAll(Files.readAllLines(Path.of("/proc/net/tcp6")));
        }
        return sockets.stream()
                .map(line -> line.strip().split("\\s+", -1))
                .filter(fields -> fields[1].endsWith(":%04X".formatted(raw.socket.getPort()))
                        && fields[2].endsWith(":%04X".formatted(raw.socket.getLocalPort())))
                .findFirst()
                .orElseThrow()[5]
                .split(":", -1);
    }

    private RawSocket stall(RawSocket socket, byte[] head, int bodyBytes) {
        keep(socket).send(head);
        socket.send(new byte[bodyBytes]);
        return socket;
    }

    private static byte[] lengthOf(int bytes) {
        return ByteBuffer.allocate(4).putInt(bytes).array();
    }

    private static void assertTooLarge(Object reply) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Failure.class, no -> assertThat(no.code()).isEqualTo(ErrorCode.TOO_LARGE));
    }
}
