package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import braid.client.BraidClient;
import braid.json.ChangeParser;
import braid.json.Salvaged;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A put of a file's first lines leaves a table as a put of all of them does that is interrupted there. */
class InterruptedSalvageTest {
    /** A line that starts with the sign has no key. */
    private List<String> lost = List.of("a=1", "b=1", "n=1", "a=2", "b=2", "a=1", "b=3");

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Shell shell;
    private String table;

    @BeforeAll
    static void start() throws Exception {
        cluster = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(1));
        shell = new Shell(cluster.servers());
    }

    @AfterAll
    static void stop() throws Exception {
        cluster.close();
    }

    @BeforeEach
    void makeATableWithOneNewerKey(TestInfo test) {
        table = "t" + Integer.toHexString(test.getDisplayName().hashCode());
        shell.run("table", "create", table, "--partitions", 1).succeeded();
        write("n", "newer");
    }

    /** Few values, which the other writer uses too, so that no value says who wrote it. */
    @ParameterizedTest
    @ValueSource(strings = {"skip", "save"})
    void howeverOftenAPutIsInterruptedItSavesEachWantedLineOnce(String outdated) throws IOException {
        Random random = new Random(outdated.hashCode());
        lost = IntStream.range(0, 300)
                .mapToObj(i -> (random.nextInt(8) == 0 ? "" : "k" + random.nextInt(30)) + "=" + random.nextInt(2))
                .toList();
        List<String> expected = new ArrayList<>(read());
        List<String> rewritten = new ArrayList<>();
        for (int done = 0; done < lost.size(); ) {
            int end = Math.min(lost.size(), done + random.nextInt(1, 120));
            put(0, end, "--outdated", outdated).succeeded();
            lost.subList(done, end).stream()
                    .filter(line -> outdated.equals("save") || !rewritten.contains(line.split("=", -1)[0]))
                    .forEach(expected::add);
            done = end;
            for (int i = 0; i < 4; i++) {
                String key = "k" + random.nextInt(30);
                String value = String.valueOf(random.nextInt(2));
                write(key, value);
                rewritten.add(key);
                expected.add(key + "=" + value);
            }
        }
        put(0, lost.size(), "--outdated", outdated).succeeded();

        assertThat(read()).isEqualTo(expected);
    }

    @Test
    void anEqualValueFromBeforeThePutStaysTheNewest() throws IOException {
        write("a", "1");
        put(0, 7).failedWith(ErrorCode.CONFLICT, "2 salvaged keys ('a', 'n')", "--outdated");

        skip(0, 7).succeeded();

        assertThat(read()).containsExactly("n=newer", "a=1", "b=1", "b=2", "b=3");
    }

    @Test
    void aKeyWhoseNewerValueAPutHasReplacedIsNotLeftHalfSaved() throws IOException {
        write("b", "newer");
        put(0, 2, "--outdated", "save").succeeded();

        skip(0, 7).failedWith(ErrorCode.CONFLICT, "has replaced a newer one of 1 salvaged key ('b')");

        assertThat(read()).endsWith("b=newer", "a=1", "b=1", "a=2", "b=2", "a=1", "b=3");
    }

    @Test
    void theSecondPieceOfAFileIsNotTakenForOutdated() throws IOException {
        skip(0, 4).succeeded();

        skip(4, 7).failedWith(ErrorCode.CONFLICT, "another salvage", "--doubtful");
        put(4, 7, "--doubtful", "save").succeeded();

        assertThat(read()).containsExactly("n=newer", "a=1", "b=1", "a=2", "b=2", "a=1", "b=3");
    }

    @Test
    void aLineThatALaterOneHasOvertakenSetsNoKeyBackUnnoticed() throws IOException {
        put(6, 7).succeeded();

        skip(0, 7).failedWith(ErrorCode.CONFLICT, "1 salvaged key ('b')", "--doubtful");
        put(0, 7, "--outdated", "save", "--doubtful", "save")
                .failedWith(ErrorCode.CONFLICT, "has replaced a newer one of 1 salvaged key ('b')");
    }

    /** The folders of two eras begin with the same lost changes. */
    @Test
    void aShorterSalvageThatIsSavedAfterALongerOneSetsNoKeyBack() throws IOException {
        put(0, 5, "--outdated", "save").succeeded();

        put(0, 2, "--outdated", "save").succeeded();

        assertThat(read()).containsExactly("n=newer", "a=1", "b=1", "n=1", "a=2", "b=2");
    }

    @Test
    void aResumedPutRepeatsNoLineWithoutAKey() throws IOException {
        lost = List.of("=keyless", "=keyless");
        assertThat(put(0, 1).err()).isEmpty();

        assertThat(put(0, 2).err()).contains("Left out 1 change that the table has");

        assertThat(read()).containsExactly("n=newer", "=keyless", "=keyless");
    }

    /** The other writer's value is the one that the put would have saved next. */
    @Test
    void aResumedPutKeepsAnEqualValueOfAWriterThatWasNotPaused() throws IOException {
        skip(0, 3).succeeded();
        write("a", "2");

        skip(0, 7).succeeded();

        assertThat(read()).containsExactly("n=newer", "a=1", "b=1", "a=2", "b=2", "b=3");
    }

    @Test
    void aResumedSaveRepeatsNoLineOfAKeyThatAnotherWriterHasChanged() throws IOException {
        put(0, 2, "--outdated", "save").succeeded();
        write("b", "newer");

        put(0, 7, "--outdated", "save").succeeded();

        assertThat(read()).containsExactly("n=newer", "a=1", "b=1", "b=newer", "n=1", "a=2", "b=2", "a=1", "b=3");
    }

    @Test
    void aKeysLinesInTwoPartitionsOfAPinnedTableAreSavedInAnyOrder() throws IOException {
        table += "-pinned";
        shell.run("table", "create", table, "--partitions", 2, "--partition-by", "producer")
                .succeeded();
        String line =
                "{\"key\": \"k\", \"partition\": %1$d, \"timestamp\": 1, \"value\": \"%1$d\", \"salvaged\": \"%2$s\"}";
        List<String> lines = List.of(line.formatted(0, originOf(0)), line.formatted(1, originOf(1)));

        for (List<String> reached : List.of(lines.subList(1, 2), lines)) {
            shell.run("put", table, "--file", Files.write(folder.resolve(table), reached))
                    .succeeded();
        }

        assertThat(read()).containsExactlyInAnyOrder("k=0", "k=1");
    }

    @Test
    void aChangeThatWasSalvagedTwiceIsSavedOnce() throws IOException {
        put(0, 1).succeeded();
        String again =
                "{\"key\": \"a\", \"value\": \"%s\", \"headers\": {\"braid.salvaged\": \"%s\"}, \"salvaged\": \"%s\"}";
        Path file = Files.write(
                folder.resolve(table),
                List.of(
                        again.formatted("1", originOf(0).id(), originOf(100)),
                        again.formatted("with a copied header", originOf(0).id(), originOf(101))));

        shell.run("put", table, "--file", file).succeeded();

        assertThat(read()).containsExactly("n=newer", "a=1", "a=with a copied header");
    }

    @Test
    void aWriteBetweenTheComparisonAndTheSavingIsReportedUntilItIsRepeated() throws IOException {
        assertThat(refusalOfAPutAround(() -> write("a", "concurrent")))
                .hasMessageContaining("has replaced a newer one of 1 salvaged key ('a')");

        put(0, 1).failedWith(ErrorCode.CONFLICT, "has replaced a newer one");
        write("a", "concurrent");
        put(0, 1).succeeded();
    }

    @Test
    void aSecondPutAtTheSameTimeIsReported() throws IOException {
        Path file = Files.writeString(folder.resolve(table), lineOf(0));

        assertThat(refusalOfAPutAround(
                        () -> shell.run("put", table, "--file", file).succeeded()))
                .hasMessageContaining("1 change twice");
    }

    /** Takes the steps of a put of the first line, with something else before the line is saved. */
    private BraidException refusalOfAPutAround(Runnable meanwhile) throws IOException {
        try (BraidClient client = BraidClient.connect(cluster.servers())) {
            var filter =
                    new SalvageFilter(client, client.await(client.describe(table)), Duration.ofMinutes(1), null, null);
            var line = ChangeParser.parse(lineOf(0), null);
            filter.note(line);
            filter.compare();
            meanwhile.run();
            assertThat(filter.toSave(line)).isEqualTo(line);
            client.await(client.writer().write(table, line.decode()));
            return catchThrowableOfType(BraidException.class, filter::verify);
        }
    }

    private Shell.Result skip(int from, int to) throws IOException {
        return put(from, to, "--outdated", "skip");
    }

    private Shell.Result put(int from, int to, String... options) throws IOException {
        Path file = Files.write(
                folder.resolve(table),
                IntStream.range(from, to).mapToObj(this::lineOf).toList());
        return shell.run(Stream.concat(Stream.of("put", table, "--file", file), Stream.of(options))
                .toArray());
    }

    private String lineOf(int number) {
        String[] change = lost.get(number).split("=", -1);
        String key = change[0].isEmpty() ? "null, \"partition\": 0, \"timestamp\": 1" : '"' + change[0] + '"';
        return "{\"key\": %s, \"value\": \"%s\", \"salvaged\": \"%s\"}".formatted(key, change[1], originOf(number));
    }

    private static Salvaged originOf(int line) {
        return new Salvaged(0, 7, 2 + line, 0, 1 + line, 1, 0, 0, 1);
    }

    private void write(String key, String value) {
        shell.run("put", table, key, value).succeeded();
    }

    private List<String> read() {
        return shell.run("tail", table, "--from", "earliest", "--until-now", "--json").jsonLines().stream()
                .map(line ->
                        line.get("key").asText("") + "=" + line.get("value").asText())
                .toList();
    }
}
