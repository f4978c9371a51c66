package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.Start;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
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
