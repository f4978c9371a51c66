package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.junit.jupiter.api.Test;

/** Floods that each fill another share of the heap, all at once, on nodes that have all the groups that fit. */
final class FloodsTest extends SmallHeapFixture {
    private static final int MIB = 1 << 20;
    private static final int STREAMS = 256;
    private static final int FEEDS = 12;

    /** One round of one client of a flood. */
    private interface Round {
        void run(Random random) throws IOException, InterruptedException;
    }

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> clients = new ArrayList<>();
    private final Map<String, Integer> rounds = new ConcurrentHashMap<>();
    private volatile boolean over;

    @Test
    void noNodeEndsUnderAllFloodsAtOnce() throws Exception {
        client.await(client.admin().createTable("tiny", 400_000, "", 4));
        client.await(client.admin().createTable("large", 1024, "", STREAMS));
        for (int feed = 0; feed < FEEDS; feed++) {
            client.await(client.admin().createFeed("view" + feed, List.of("large"), STREAMS));
        }
        client.await(client.admin().unaligned().createFeed("wide", List.of("tiny"), Limits.STREAMS));
        int groups = fillWithGroups();
        assertThat(groups).isGreaterThanOrEqualTo(75);

        try {
            flood("tiny changes", 4, this::writeTinyChanges);
            flood("large values", 4, this::writeLargeValues);
            pass(10);
            flood("Kafka writes", 16, this::produce);
            flood("HTTP writes", 8, this::post);
            flood("slow readers", FEEDS, this::readSlowly);
            flood("Kafka fetches", 4, this::fetch);
            flood("unfinished requests", 6, this::stall);
            flood("lag", 4, random -> client.await(client.groups().show("g" + random.nextInt(groups))));
            for (int pauses = 0; pauses < 3; pauses++) {
                pass(12);
                cluster.pause(2); // The others keep its log.
                pass(8);
                cluster.resume(2);
            }
        } finally {
            over = true;
            threads.shutdown();
        }
        for (Future<?> flooding : clients) {
            flooding.get();
        }
        assertThat(rounds).containsKeys("tiny changes", "large values", "HTTP writes", "Kafka fetches");
        cluster.awaitReady();
        assertThat(client.await(client.groups().show("g0")).streams()).hasSize(Limits.STREAMS);
    }

    private int fillWithGroups() {
        for (int made = 0; ; made++) {
            try {
                client.await(client.groups().checkpoints("g" + made, "wide", Start.earliest()));
            } catch (BraidException refusal) {
                assertThat(refusal.code()).as(refusal::getMessage).isEqualTo(ErrorCode.TOO_LARGE);
                return made;
            }
        }
    }

    private void pass(int seconds) throws InterruptedException, IOException {
        for (int second = 0; second < seconds; second++) {
            Thread.sleep(1000);
            assertAllUp();
        }
    }

    /** A node may refuse a round, or close its connection. */
    private void flood(String name, int count, Round round) {
        for (int i = 0; i < count; i++) {
            Random random = new Random(clients.size());
            clients.add(threads.submit(() -> {
                while (!over) {
                    try {
                        round.run(random);
                        rounds.merge(name, 1, Integer::sum);
                    } catch (BraidException | IOException | UncheckedIOException refused) {
                        Thread.sleep(200);
                    }
                }
                return null;
            }));
        }
    }

    private void writeTinyChanges(Random random) {
        write("tiny", 50_000, Bytes.utf8("v"), random);
    }

    private void writeLargeValues(Random random) {
        write("large", 100, Bytes.of(noise(random, 200_000)), random);
    }

    private void write(String table, int changes, Bytes value, Random random) {
        BraidClient writer = BraidClient.connect(cluster.address(0));
        try {
            for (int i = 0; i < changes; i++) {
                var unused = writer.writer().put(table, Bytes.utf8("k" + random.nextInt()), value);
            }
            writer.await(writer.writer().flush());
        } finally {
            writer.abort();
        }
    }

    private void produce(Random random) throws IOException {
        try (RawSocket raw = kafka(0)) {
            raw.callKafka(produceOf("large", Compression.NONE, noise(random, 1_000_000)), 9);
        }
    }

    private void post(Random random) throws IOException, InterruptedException {
        String body = random.ints(20_000)
                .mapToObj(key -> "{\"key\": \"" + key + "\", \"value\": \"v\"}\n")
                .collect(joining());
        try (RawSocket raw = connect(cluster.httpAddress(0))) {
            raw.send((headOf(body.length()) + body).getBytes(UTF_8));
            raw.isClosedByNode();
        }
        Thread.sleep(500);
    }

    private void stall(Random random) throws IOException, InterruptedException {
        try (RawSocket raw = connect(cluster.httpAddress(0))) {
            raw.send(headOf(16 * MIB).getBytes(UTF_8));
            raw.send(noise(random, 7 * MIB));
            Thread.sleep(5000);
        }
    }

    private void readSlowly(Random random) throws InterruptedException {
        BraidClient slow = BraidClient.connect(cluster.address(0));
        try (Reader reader = slow.reader(ReadOptions.feed("view" + random.nextInt(FEEDS))
                .streams(IntStream.range(0, STREAMS).toArray())
                .from(Start.earliest())
                .bufferBytes(MIB)
                .via(cluster.address(0)))) {
            for (int polls = 0; polls < 1000 && !over; polls++) {
                reader.poll(Duration.ofMillis(20));
                Thread.sleep(20);
            }
        } finally {
            slow.abort();
        }
    }

    private void fetch(Random random) throws IOException {
        var topic = new FetchRequestData.FetchTopic().setTopic("view" + random.nextInt(FEEDS));
        for (int partition = 0; partition < STREAMS; partition++) {
            topic.partitions()
                    .add(new FetchRequestData.FetchPartition()
                            .setPartition(partition)
                            .setPartitionMaxBytes(MIB));
        }
        try (RawSocket raw = kafka(0)) {
            raw.callKafka(
                    new FetchRequestData().setMaxWaitMs(500).setMinBytes(1).setTopics(List.of(topic)), 12);
        }
    }

    private static String headOf(int bodyBytes) {
        return "POST /v1/tables/tiny/changes HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: "
                + bodyBytes + "\r\n\r\n";
    }

    private static byte[] noise(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
