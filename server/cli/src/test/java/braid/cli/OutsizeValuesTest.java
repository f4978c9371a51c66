package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.NamedWriter;
import braid.client.Start;
import braid.model.Limits;
import braid.wire.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Crowds of readers ask the smallest nodes for values of 8 MiB. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class OutsizeValuesTest extends SmallHeapFixture {
    private BraidClient patient;
    private LargeValues values;

    @BeforeAll
    void write() {
        patient = BraidClient.builder()
                .servers(cluster.servers())
                .timeout(Duration.ofMinutes(3))
                .build();
        patient.await(patient.admin().createTable("zeros", 1, "", 1));
        try (NamedWriter writer = patient.namedWriter("zeros")) {
            writer.put("zeros", Bytes.utf8("old"), Bytes.of(new byte[Limits.NAMED_VALUE_BYTES]), Bytes.utf8("1"));
            patient.await(writer.flush());
        }
        values = new LargeValues(this, patient, "large", 32);
        values.write(24);
    }

    @AfterAll
    void closeClient() {
        patient.abort();
    }

    @Test
    @Order(1)
    void httpReadersOfEveryFormGetThemWhole() throws Exception {
        values.assertGivenBy(List.of(
                () -> values.readOverHttp("earliest", "page", false),
                () -> values.readOverHttp("earliest", "page", false),
                () -> values.readOverHttp("earliest", "page", true),
                () -> values.readOverHttp("earliest", "lines", false),
                () -> values.readOverHttp("earliest", "lines", false),
                () -> values.readOverHttp("earliest", "lines", true)));
    }

    @Test
    @Order(1)
    void httpWorkersWithManyStreamsGetThemWhole() throws Exception {
        values.assertGivenBy(List.of(() -> values.workOverHttp("one"), () -> values.workOverHttp("another")));
    }

    @Test
    @Order(1)
    void readersThatTakeNothingLoseTheirRoom() throws Exception {
        for (int stalled = 0; stalled < 2; stalled++) {
            RawSocket raw = keep(connect(cluster.httpAddress(0)));
            raw.send("GET /v1/feeds/large/changes?format=lines HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".getBytes(UTF_8));
            assertThat(raw.socket.getInputStream().readNBytes(100_000)).hasSize(100_000);
        }
        values.assertGivenBy(List.of(() -> values.readOverHttp("earliest", "page", false)));
    }

    /** Zeros have the longest JSON, so each slow reader needs two minutes for its value. */
    @Test
    @Order(5)
    void slowReadersHoldUpNoLiveOne() throws Exception {
        patient.await(patient.admin().createTable("live", 1, "", 1));
        List<RawSocket> slow = new ArrayList<>();
        try (NamedWriter writer = patient.namedWriter("live")) {
            for (int reader = 0; reader < 8; reader++) {
                slow.add(keep(connect(cluster.httpAddress(0))));
                slow.get(reader)
                        .send("GET /v1/feeds/zeros/changes?format=lines HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"
                                .getBytes(UTF_8));
            }
            long[] taken = new long[slow.size()];
            while (Arrays.stream(taken).max().orElseThrow() < 2 << 20) {
                trickle(slow, taken);
            }
            FutureTask<String> live = new FutureTask<>(() -> {
                writer.put("live", Bytes.utf8("new"), Bytes.utf8("v".repeat(3 << 20)), Bytes.utf8("1"));
                patient.await(writer.flush());
                return values.readOverHttp("live", "earliest", "lines", false).get(0);
            });
            new Thread(live).start();

            while (!live.isDone()) {
                trickle(slow, taken);
                assertThat(Arrays.stream(taken).max().orElseThrow())
                        .as("what a slow reader has taken meanwhile")
                        .isLessThan(5L * Limits.NAMED_VALUE_BYTES);
            }
            assertThat(live.get()).startsWith("new " + (3 << 20));
        }
    }

    /** Takes 400 kB a second from each. */
    private static void trickle(List<RawSocket> readers, long[] taken) throws IOException, InterruptedException {
        for (int i = 0; i < readers.size(); i++) {
            InputStream in = readers.get(i).socket.getInputStream();
            try {
                taken[i] += in.readNBytes(Math.min(in.available(), 4_000)).length;
            } catch (SocketException evicted) {
                // The others go on.
            }
        }
        Thread.sleep(10);
    }

    @Test
    @Order(2)
    void kafkaConsumersFindThemByTimeAndGetThemWhole() throws Exception {
        values.assertGivenBy(Collections.nCopies(3, values::readOverKafka));
    }

    @Test
    @Order(3)
    void snapshotsHaveThemWhole() throws Exception {
        values.assertGivenBy(List.of(
                () -> values.readWithLibrary(Start.snapshot()),
                () -> values.readOverHttp("snapshot", "page", false),
                () -> values.readOverHttp("snapshot", "lines", true)));
    }

    @Test
    @Order(4)
    void anErasureTakesOneAndLeavesTheOthers() throws Exception {
        values.eraseOne();
        values.assertGivenBy(List.of(
                () -> values.readWithLibrary(Start.earliest()),
                () -> values.readOverHttp("earliest", "lines", false),
                values::readOverKafka));
    }
}
