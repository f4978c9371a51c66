package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.NamedWriter;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Goes to the manual's limits on what is stored, all in one cluster. */
final class AllLimitsTest extends SmallHeapFixture {
    private static final int TABLES_IN_A_FEED = 1024;
    private static final int PREFIXES = 1024;
    private static final int CHANGES = 4000;
    private static final String WIDE = longName("wide");

    @Test
    void nodesAtEveryLimitAnswerEveryListingAndStartAgain() throws Exception {
        try (BraidClient patient = BraidClient.builder()
                .servers(cluster.servers())
                .timeout(Duration.ofMinutes(3))
                .build()) {
            List<String> tables = makeWideFeeds(patient);
            write(patient, tables);
            LargeValues values = new LargeValues(this, patient, "large", 4);
            values.write(6);
            makeWriters(patient);
            int groups = untilFull(patient, n -> patient.groups().checkpoints(groupName(n), WIDE, Start.earliest()));
            int feeds =
                    untilFull(patient, n -> patient.admin().createFeed(longName("more" + n), tables, Limits.STREAMS));
            assertThat(groups).isGreaterThan(50);
            assertThat(feeds).isPositive();

            useEverything(patient, groups);
            readLarge(values);
            restartAll();
            useEverything(patient, groups);
            readLarge(values);

            patient.await(patient.groups().seek(groupName(0), Start.latest()));
            patient.await(patient.groups().drop(groupName(1)));
            patient.await(patient.admin().dropFeed(longName("more0")));
            patient.await(patient.namedWriters().drop(longName("writer0")));
        }
    }

    private static List<String> makeWideFeeds(BraidClient client) {
        List<String> tables = IntStream.range(0, TABLES_IN_A_FEED)
                .mapToObj(n -> longName("table" + n))
                .toList();
        client.await(Futures.all(tables.stream()
                .map(name -> client.admin().createTable(name, 5000, "/", 1))
                .toList()));
        client.await(client.admin().createFeed(WIDE, tables, Limits.STREAMS));
        List<String> prefixes =
                IntStream.range(0, PREFIXES).mapToObj(AllLimitsTest::prefix).toList();
        client.await(client.admin().createFeed("prefixed", tables.subList(0, 16), prefixes, 1024));
        client.await(client.groups().checkpoints("по-префиксам", "prefixed", Start.earliest()));
        return tables;
    }

    private static void write(BraidClient client, List<String> tables) {
        Random random = new Random(1);
        for (int n = 0; n < CHANGES; n++) {
            byte[] value = new byte[n % 500 == 0 ? Limits.VALUE_BYTES : 10_000];
            random.nextBytes(value);
            var unused = client.writer().put(tables.get(n % tables.size()), Bytes.utf8(prefix(n) + n), Bytes.of(value));
            if (n % 200 == 0) {
                client.await(client.writer().flush());
            }
        }
        client.await(client.writer().flush());
    }

    /** Takes all names, and all the room for states. */
    private static void makeWriters(BraidClient client) {
        int states = untilFull(n -> {
            try (NamedWriter writer = client.namedWriter(longName("writer" + n))) {
                byte[] state = new byte[Limits.WRITER_STATE_BYTES];
                new Random(n).nextBytes(state);
                client.await(writer.checkpoint(Bytes.of(state)));
            }
        });
        assertThat(states).isGreaterThan(10);
        untilFull(n -> client.namedWriter(longName("writer" + (states + n))).close());
    }

    private static void readLarge(LargeValues values) throws Exception {
        values.assertGivenBy(List.of(
                () -> values.readWithLibrary(Start.snapshot()),
                () -> values.readOverHttp("earliest", "page", true),
                values::readOverKafka));
    }

    /** A reader of every stream takes nothing while the nodes list and measure. */
    private void useEverything(BraidClient client, int groups) throws Exception {
        ReadOptions allStreams = ReadOptions.feed(WIDE)
                .streams(IntStream.range(0, Limits.STREAMS).toArray())
                .from(Start.earliest());
        try (Reader reader = client.reader(allStreams)) {
            listEverything();
            assertThat(client.await(client.namedWriters().list())).hasSize(Limits.NAMED_WRITERS);
            assertThat(client.await(client.groups().list())).hasSize(groups + 1);
            assertThat(client.await(client.groups().show(groupName(0))).streams())
                    .hasSize(Limits.STREAMS);
            client.await(client.groups().show("по-префиксам"));
            int changes = 0;
            while (changes < CHANGES) {
                var batch = reader.poll(Duration.ofSeconds(60));
                assertThat(batch).isNotNull();
                changes += batch.page().changes();
            }
            assertThat(changes).isEqualTo(CHANGES);
        }
    }

    /** Makes things until one is refused for lack of room, and returns how many there are. */
    private static int untilFull(BraidClient client, IntFunction<CompletableFuture<?>> make) {
        return untilFull(n -> client.await(make.apply(n)));
    }

    private static int untilFull(IntConsumer make) {
        for (int made = 0; ; made++) {
            try {
                make.accept(made);
            } catch (BraidException refusal) {
                assertThat(refusal.code()).as(refusal::getMessage).isEqualTo(ErrorCode.TOO_LARGE);
                return made;
            }
        }
    }

    private static String longName(String start) {
        return start + "-".repeat(Limits.NAME_CHARS - start.length());
    }

    private static String groupName(int number) {
        return "%03d".formatted(number) + "群".repeat(Limits.GROUP_NAME_CHARS - 3);
    }

    private static String prefix(int number) {
        return "πελάτης" + number + "/";
    }
}
