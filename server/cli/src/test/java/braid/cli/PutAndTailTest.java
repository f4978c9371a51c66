package braid.cli;

import static braid.model.ErrorCode.CURSOR_DAMAGED;
import static braid.model.ErrorCode.CURSOR_FOREIGN;
import static braid.model.ErrorCode.INVALID_ARGUMENT;
import static braid.model.ErrorCode.NOT_FOUND;
import static braid.model.ErrorCode.TOO_LARGE;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Scan;
import braid.host.real.Address;
import braid.json.StreamFinder;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.Limits;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Writing and reading from the command line, against three real processes. Each test has a table of its own. */
@Timeout(120)
final class PutAndTailTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Shell shell;
    private String table;

    @BeforeAll
    static void up() {
        cluster = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(3));
        shell = new Shell(cluster.address(0));
    }

    @AfterAll
    static void nothingHarmedANode() {
        try (LocalCluster ending = cluster) {
            IntStream.range(0, 3).forEach(node -> assertThat(ending.pid(node)).isPresent());
        }
    }

    @BeforeEach
    void createTable(TestInfo test) {
        table = "t" + Integer.toHexString(test.getDisplayName().hashCode());
        shell.run("table", "create", table, "--partitions", 100).succeeded();
    }

    @Test
    void whatIsPutIsTailedWithEveryField() {
        JsonNode saved = shell.run("put", table, "clé", "@crème 🥐", "--header", "trace=a=1", "--json")
                .jsonLines()
                .get(0);
        shell.run("delete", table, "clé").succeeded();

        List<JsonNode> changes = tail();
        JsonNode put = changes.get(0);
        assertThat(put.fieldNames())
                .toIterable()
                .containsExactly(
                        "table", "partition", "sequence", "stream", "op", "key", "value", "headers", "time", "cursor");
        assertThat(put.get("value").asText()).isEqualTo("@crème 🥐");
        assertThat(put.at("/headers/trace").asText()).isEqualTo("a=1");
        assertThat(put.get("partition")).isEqualTo(saved.get("partition"));
        assertThat(Instant.parse(put.get("time").asText()))
                .isEqualTo(Instant.parse(saved.get("time").asText()));
        assertThat(changes)
                .extracting(change -> change.get("sequence")
                        + change.get("op").asText()
                        + change.get("key").asText())
                .containsExactly("1putclé", "2deleteclé");
    }

    @Test
    void aKeyOrValueThatLooksLikeAnOptionIsRefusedUnlessItFollowsTwoDashes() {
        shell.run("put", table, "k", "-hello").failedWith(INVALID_ARGUMENT, "goes after --");
        shell.run("delete", table, "-h7Zq").failedWith(INVALID_ARGUMENT, "goes after --");
        shell.run("put", table, "k", "-x").failedWith(INVALID_ARGUMENT, "goes after --");
        shell.run("put", table, "k", "v", "--haeder", "a=b").failedWith(INVALID_ARGUMENT, "mean --header?");
        shell.run("put", table, "--", "-h", "-hello").succeeded();

        assertThat(tail()).extracting(change -> change.get("value").asText()).containsExactly("-hello");
    }

    @Test
    void tailPrintsWhatPutCanReadAndBytesStayBytes() {
        String lines = """
                {"key_base64":"/wA=","value_base64":"7aCA","headers":{"h":["1",{"base64":"/w=="}]}}
                {"key":"a","value":"two\\nlines \\u001b[2J","headers":{}}
                """;
        shell.pipe(lines, "put", table, "--file", "-").succeeded();
        String printed = shell.run("tail", table, "--until-now", "--json").succeeded();
        shell.run("table", "create", table + "copy", "--partitions", 1).succeeded();
        shell.pipe(printed, "put", table + "copy", "--file", "-")
                .failedWith(INVALID_ARGUMENT, "Line 1", "--ignore-table", "Nothing was saved");
        shell.pipe(printed, "put", table + "copy", "--file", "-", "--ignore-table")
                .succeeded();

        assertThat(shell.run("tail", table + "copy", "--until-now", "--json").jsonLines())
                .map(change -> (JsonNode)
                        ((ObjectNode) change).retain("key", "key_base64", "value", "value_base64", "headers"))
                .containsExactlyInAnyOrderElementsOf(
                        lines.lines().map(Shell::json).toList());
        assertThat(shell.run("tail", table, "--until-now").succeeded())
                .hasLineCount(2)
                .contains("base64:/wA=", "two\\nlines \\u001b[2J");
    }

    @Test
    void resumingAfterAnyChangeThroughAnyNodeGivesExactlyTheRest() {
        load(30);
        List<JsonNode> all = tail();
        assertThat(all).hasSize(30);
        for (int i = 0; i < all.size(); i++) {
            assertThat(tail("--from", all.get(i).get("cursor").asText(), "--server", cluster.address(i % 3)))
                    .isEqualTo(all.subList(i + 1, all.size()));
        }
        assertThat(tail("--limit", 7)).isEqualTo(all.subList(0, 7));
    }

    @Test
    void aStreamOrAPartitionHasJustItsOwnChanges() {
        load(200);
        List<JsonNode> all = tail();
        for (String part : List.of("stream", "partition")) {
            JsonNode number = all.get(0).get(part);
            assertThat(values(tail("--" + part, number).stream()))
                    .isEqualTo(values(
                            all.stream().filter(change -> change.get(part).equals(number))))
                    .hasSizeLessThan(all.size());
        }
    }

    @Test
    void aGroupGoesOnFromWhatItLastPrinted() {
        load(40);
        List<JsonNode> first = tail("--group", table, "--join", "--from", "earliest", "--limit", 15);
        assertThat(tail("--group", table)).as("a look that advances nothing").hasSize(25);
        List<JsonNode> rest = tail("--group", table, "--join");
        assertThat(first).hasSize(15);
        assertThat(values(Stream.concat(first.stream(), rest.stream())))
                .containsExactlyInAnyOrderElementsOf(values(tail().stream()));
        assertThat(tail("--group", table)).isEmpty();
    }

    @Test
    void aStartMayBeATimeAnAgeOrNow() {
        load(3);
        Instant last = Instant.parse(tail().get(2).get("time").asText());
        assertThat(tail("--from", last)).isNotEmpty();
        assertThat(tail("--from", last.plusMillis(1))).isEmpty();
        assertThat(tail("--from", "1h")).hasSize(3);
        assertThat(tail("--from", "latest")).isEmpty();
        shell.run("tail", table, "--from", "2027-01-05 09:30").failedWith(INVALID_ARGUMENT, "zone");
    }

    @Test
    void aBrokenLineStopsAFileBeforeAnyOfItIsSavedAndAPipeAtThatLine() throws IOException {
        String lines = "{\"key\":\"a\",\"value\":\"1\"}\n{\"key\":\"b\",\n{\"key\":\"c\",\"value\":\"3\"}\n";
        Path file = Files.writeString(folder.resolve("broken.jsonl"), lines);
        shell.run("put", table, "--file", file).failedWith(INVALID_ARGUMENT, "Line 2", "Nothing was saved");
        assertThat(tail()).isEmpty();
        shell.pipe(lines, "put", table, "--file", "-").failedWith(INVALID_ARGUMENT, "Line 2", "1 change before");
        assertThat(values(tail().stream())).containsExactly("1");
    }

    @Test
    void badWritesAreRefusedAndSaveNothing() {
        shell.run("put", "missing", "k", "v").failedWith(NOT_FOUND, "'missing'");
        shell.pipe("", "put", "missing", "--file", "-").failedWith(NOT_FOUND, "'missing'");
        shell.run("put", table, "", "v").failedWith(INVALID_ARGUMENT, "key is empty");
        shell.run("put", table, "k").failedWith(INVALID_ARGUMENT, "VALUE");
        shell.run("put", table, "k", "v", "--header", "h").failedWith(INVALID_ARGUMENT, "NAME=VALUE");
        shell.run("put", table, "--file", folder.resolve("missing")).failedWith(NOT_FOUND, "missing");
        shell.run("put", table, "k", "x".repeat(Limits.VALUE_BYTES + 1)).failedWith(TOO_LARGE, "1048576");
        assertThat(tail()).isEmpty();

        shell.run("put", table, "k", "x".repeat(Limits.VALUE_BYTES)).succeeded();
        assertThat(tail().get(0).get("value").asText()).hasSize(Limits.VALUE_BYTES);
    }

    @Test
    void badReadsAreRefused() {
        load(1);
        String cursor = tail().get(0).get("cursor").asText();
        String flipped = cursor.substring(0, 20) + (cursor.charAt(20) == 'a' ? 'b' : 'a') + cursor.substring(21);
        shell.run("table", "create", table + "other", "--partitions", 1).succeeded();

        shell.run("tail", "missing").failedWith(NOT_FOUND, "'missing'");
        shell.run("tail", table, "--stream", 999).failedWith(NOT_FOUND, "stream 999");
        shell.run("tail", table, "--partition", 100).failedWith(NOT_FOUND, "0 to 99");
        shell.run("tail", table, "--from", "yesterday").failedWith(INVALID_ARGUMENT, "'yesterday'", "15m");
        new Shell(cluster.httpAddress(0)).run("tail", table).failedWith(INVALID_ARGUMENT, cluster.address(0));
        new Shell(cluster.kafkaAddress(0)).run("tail", table).failedWith(INVALID_ARGUMENT, cluster.address(0));
        shell.run("tail", table, "--from", flipped).failedWith(CURSOR_DAMAGED, "checksum");
        shell.run("tail", table, "--from", cursor.substring(1)).failedWith(CURSOR_DAMAGED);
        shell.run("tail", table + "other", "--from", cursor).failedWith(CURSOR_FOREIGN);
        shell.run("tail", table, "--from", cursor, "--stream", 0).failedWith(CURSOR_FOREIGN);
    }

    @Test
    void aStreamStopsWhereItGainsPartitionsAndSaysHowToGoOn() {
        shell.run("feed", "resize", table, "--streams", 1).succeeded();
        shell.run("feed", "resize", table, "--streams", 2).succeeded();
        String cursor = cursorNamedBy(shell.run("tail", table, "--stream", 0, "--until-now"));
        load(100);
        int kept = tail("--from", cursor).size();
        shell.run("feed", "resize", table, "--streams", 1).succeeded();
        load(100);

        Shell.Result stopped = shell.run("tail", table, "--from", cursor, "--until-now");

        assertThat(stopped.out().lines()).hasSize(kept);
        assertThat(tail("--from", cursorNamedBy(stopped))).hasSize(100);
    }

    @Test
    void kafkaRecordsAreCopiedWithTheirTimestampsWhateverTheirKeys() {
        String lines = Stream.of("null", "\"\"", '"' + "k".repeat(20_000) + '"', "\"plain\"")
                .map(key ->
                        "{\"partition\":3,\"key\":" + key + ",\"value\":\"v\",\"timestamp\":" + key.length() + "}\n")
                .collect(Collectors.joining());
        shell.pipe(lines, "put", table, "--file", "-").succeeded();
        List<JsonNode> originals = tail();
        String printed = shell.run("tail", table, "--until-now", "--json").succeeded();

        shell.pipe(printed, "put", table, "--file", "-").succeeded();

        List<JsonNode> copies = tail().subList(4, 8);
        assertThat(originals)
                .extracting(change -> change.get("timestamp").asInt())
                .containsExactlyInAnyOrder(4, 2, 20_002, 7);
        assertThat(originals)
                .filteredOn(change -> change.get("key").isNull())
                .extracting(change -> change.get("partition").asInt())
                .containsExactly(3);
        Stream.concat(originals.stream(), copies.stream())
                .forEach(change -> ((ObjectNode) change).remove(List.of("sequence", "time", "cursor")));
        assertThat(copies).containsExactlyInAnyOrderElementsOf(originals);
    }

    @Test
    void theStreamsAddUpToTheFeedAfterSomeWereRetiredAndRevived() {
        for (int streams : List.of(4, 2, 4)) {
            shell.run("feed", "resize", table, "--streams", streams).succeeded();
            load(100);
        }
        assertThat(IntStream.range(0, 4)
                        .map(stream ->
                                tail("--stream", stream, "--pass-hand-offs").size())
                        .sum())
                .isEqualTo(300);

        int inLast = tail("--stream", 3, "--pass-hand-offs").size();
        shell.run("feed", "resize", table, "--streams", 2).succeeded();
        Shell.Result following =
                shell.run("tail", table, "--stream", 3, "--from", "earliest", "--json", "--pass-hand-offs");
        assertThat(following.jsonLines()).hasSize(inLast);
        assertThat(following.err()).containsOnlyOnce("ends here: the feed now has 2 streams");
    }

    @Test
    void aChangeBeyondTheEndOfAReadIsNotGivenAStreamByOldLayouts() {
        shell.run("feed", "resize", table, "--streams", 2).succeeded();
        try (BraidClient client = BraidClient.connect(cluster.servers());
                Reader early = client.reader(ReadOptions.feed(table).untilNow())) {
            StreamFinder finder = client.await(StreamFinder.of(client, early, true));
            shell.run("feed", "resize", table, "--streams", 1).succeeded();
            load(50);

            // The last page of a reader that is behind can have these changes.
            List<Integer> named = new ArrayList<>();
            try (Reader late = client.reader(ReadOptions.feed(table).untilNow())) {
                while (named.size() < 50) {
                    Batch batch = late.poll(Duration.ofMinutes(1));
                    for (Scan change = batch.scan(); change.next(); ) {
                        named.add(finder.streamOf(batch, change));
                    }
                }
            }
            assertThat(named).containsOnly(StreamFinder.UNKNOWN);
        }
    }

    @Test
    void noCommandTakesAnArgumentThatWasNotDecoded() {
        shell.run("feed", "create", table + "f", "--tables", table, "--prefix", "m\uFFFD\uFFFDnchen/")
                .failedWith(INVALID_ARGUMENT, "not UTF-8");
        shell.run("put", table, "key", "\uFFFD").failedWith(INVALID_ARGUMENT, "not UTF-8");
    }

    @Test
    void garbageOnAnyPortHarmsNothing() throws IOException {
        byte[] garbage = new byte[5000];
        new Random(1).nextBytes(garbage);
        for (String address : List.of(cluster.address(0), cluster.httpAddress(0))) {
            try (Socket socket = new Socket()) {
                socket.connect(Address.parse(address).resolve());
                socket.getOutputStream().write(garbage);
                socket.getInputStream().readAllBytes();
            } catch (SocketException e) {
                assertThat(e).hasMessageContaining("reset");
            }
        }
        load(5);
        assertThat(tail()).hasSize(5);
    }

    private static String cursorNamedBy(Shell.Result stopped) {
        assertThat(stopped.exitCode()).isNotZero();
        assertThat(stopped.err()).contains("gains partitions");
        return stopped.err().replaceAll("(?s).*--from ([\\w-]{64}).*", "$1");
    }

    private void load(int count) {
        String lines = IntStream.range(0, count)
                .mapToObj(i -> "{\"key\":\"k" + i % 50 + "\",\"value\":\"" + i + "\"}\n")
                .collect(Collectors.joining());
        assertThat(shell.pipe(lines, "put", table, "--file", "-").succeeded()).contains("Saved " + count);
    }

    private List<JsonNode> tail(Object... options) {
        Stream<Object> command = Stream.of("tail", table, "--until-now", "--json");
        return shell.run(Stream.concat(command, Stream.of(options)).toArray()).jsonLines();
    }

    private static List<String> values(Stream<JsonNode> changes) {
        return changes.map(change -> change.get("value").asText()).toList();
    }
}
