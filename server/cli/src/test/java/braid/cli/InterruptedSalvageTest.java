package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.json.Salvaged;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** A put of a file's first lines leaves a table as a put of all of them does that is interrupted there. */
class InterruptedSalvageTest {
    private static final List<String> LOST = List.of("a=1", "b=1", "n=1", "a=2", "b=2", "a=1", "b=3");

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Shell shell;
    private String table;
    private long firstStamp = 2;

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

    @Test
    void aPlainRepeatIsRefusedAndAResumedOneSavesTheRestOnce() throws IOException {
        String begun = resumeOf(skip(0, 2));

        skip(0, 7).failedWith(ErrorCode.CONFLICT, "2 salvaged keys", "--resume");
        assertThat(resumeOf(skip(0, 5, "--resume", begun))).isEqualTo(begun);
        skip(0, 7, "--resume", begun).succeeded();
        skip(0, 7, "--resume", begun).succeeded();
        skip(0, 7).succeeded();

        assertThat(read()).containsExactly("n=newer", "a=1", "b=1", "a=2", "b=2", "a=1", "b=3");
    }

    @Test
    void anEqualValueFromBeforeThePutStaysTheNewest() throws IOException {
        write("a", "1");
        Shell.Result asked = skip(0, 7);
        asked.failedWith(ErrorCode.CONFLICT, "1 salvaged key, such as 'a'");

        String begun = resumeOf(skip(0, 2, "--resume", resumeOf(asked)));
        skip(0, 7, "--resume", begun).succeeded();

        assertThat(read()).containsExactly("n=newer", "a=1", "b=1", "b=2", "b=3");
    }

    @Test
    void anEqualValueThatThePutCannotHaveReachedStopsItsResumption() throws IOException {
        String begun = resumeOf(skip(0, 2));
        write("b", "2");

        skip(0, 7, "--resume", begun).failedWith(ErrorCode.CONFLICT, "1 salvaged key, such as 'b'");
    }

    @Test
    void aKeyThatIsWrittenBetweenTheTriesIsOutdated() throws IOException {
        String begun = resumeOf(skip(0, 2));
        write("a", "newer");

        skip(0, 7, "--resume", begun).succeeded();

        assertThat(read()).containsExactly("n=newer", "a=1", "b=1", "a=newer", "b=2", "b=3");
    }

    @Test
    void aKeyWhoseNewerValueAPutHasReplacedIsNotLeftHalfSaved() throws IOException {
        write("b", "newer");
        put(0, 2, "--outdated", "save").succeeded();

        skip(0, 7, "--resume", "0").failedWith(ErrorCode.CONFLICT, "1 salvaged key, such as 'b'");
        put(0, 7, "--outdated", "save", "--resume", "0").succeeded();

        assertThat(read()).endsWith("a=1", "b=1", "b=1", "n=1", "a=2", "b=2", "a=1", "b=3");
    }

    @Test
    void aResumedSaveRepeatsNoLineOfAKeyThatHadChangedBefore() throws IOException {
        write("b", "newer");
        String begun = resumeOf(put(0, 5, "--outdated", "save"));

        put(0, 7, "--outdated", "save", "--resume", begun).succeeded();

        assertThat(read()).containsExactly("n=newer", "b=newer", "a=1", "b=1", "n=1", "a=2", "b=2", "a=1", "b=3");
    }

    @Test
    void theSecondPieceOfAFileIsNotTakenForOutdated() throws IOException {
        String begun = resumeOf(skip(0, 4));

        skip(4, 7).failedWith(ErrorCode.CONFLICT, "first lines");
        skip(4, 7, "--resume", begun).failedWith(ErrorCode.CONFLICT, "first lines");
    }

    @Test
    void aChangeFromBeforeTheSalvagedOnesIsNotTakenForANewerOne() throws IOException {
        write("a", "uncommitted");
        firstStamp = Long.parseLong(resumeOf(skip(0, 1))) + 1;
        write("b", "newer");

        skip(0, 7).failedWith(ErrorCode.CONFLICT, "2 salvaged keys", "--outdated time");
        put(0, 7, "--outdated", "time").succeeded();

        assertThat(read()).endsWith("b=newer", "a=1", "n=1", "a=2", "a=1");
    }

    /** The folders of two eras begin with the same lost changes. */
    @Test
    void aShorterSalvageThatIsSavedAfterALongerOneSetsNoKeyBack() throws IOException {
        String begun = resumeOf(put(0, 5, "--outdated", "save"));

        put(0, 2, "--outdated", "save").failedWith(ErrorCode.CONFLICT, "2 salvaged keys");
        put(0, 2, "--outdated", "save", "--resume", begun).succeeded();

        assertThat(read()).containsExactly("n=newer", "a=1", "b=1", "n=1", "a=2", "b=2");
    }

    /** A known issue, so it is expected to fail at its symptom. Once it does not, remove its line from the README. */
    @Test
    void aResumedPutRepeatsNoLineWithoutAKey() throws IOException {
        Path file = Files.writeString(
                folder.resolve(table),
                "{\"key\": null, \"partition\": 0, \"timestamp\": 1, \"value\": \"keyless\", \"salvaged\": \"%s\"}"
                        .formatted(new Salvaged(0, 7, 2, 0, 1, 1, 0, 0)));
        shell.run("put", table, "--file", file).succeeded();

        shell.run("put", table, "--file", file, "--resume", "0").succeeded();

        long saved = read().stream().filter(each -> each.endsWith("=keyless")).count();
        assertThatThrownBy(() -> assertThat(saved).isLessThan(2))
                .as("the bug seems to be fixed")
                .isInstanceOf(AssertionError.class);
    }

    /** A known issue too. The other writer's value is the one that the put would have saved next. */
    @Test
    void aResumedPutKeepsAnEqualValueOfAWriterThatWasNotPaused() throws IOException {
        String begun = resumeOf(skip(0, 3));
        write("a", "2");

        skip(0, 7, "--resume", begun);

        List<String> ofTheKey =
                read().stream().filter(each -> each.startsWith("a=")).toList();
        assertThat(ofTheKey).startsWith("a=1", "a=2");
        assertThatThrownBy(() -> assertThat(ofTheKey).endsWith("a=2"))
                .as("the bug seems to be fixed")
                .isInstanceOf(AssertionError.class);
    }

    /** So is this. */
    @Test
    void aResumedSaveRepeatsNoLineOfAKeyThatSuchAWriterHasChanged() throws IOException {
        String begun = resumeOf(put(0, 2, "--outdated", "save"));
        write("b", "newer");

        put(0, 7, "--outdated", "save", "--resume", begun).succeeded();

        List<String> saved = read();
        assertThat(saved).contains("b=1", "b=2").endsWith("b=3");
        assertThatThrownBy(() -> assertThat(saved).containsOnlyOnce("b=1"))
                .as("the bug seems to be fixed")
                .isInstanceOf(AssertionError.class);
    }

    private Shell.Result skip(int from, int to, String... options) throws IOException {
        return put(
                from,
                to,
                Stream.concat(Stream.of("--outdated", "skip"), Stream.of(options))
                        .toArray(String[]::new));
    }

    private Shell.Result put(int from, int to, String... options) throws IOException {
        List<String> lines = new ArrayList<>();
        for (int i = from; i < to; i++) {
            String[] change = LOST.get(i).split("=", -1);
            lines.add("{\"key\": \"%s\", \"value\": \"%s\", \"salvaged\": \"%s\"}"
                    .formatted(change[0], change[1], new Salvaged(0, 7, firstStamp + i, 0, i + 1, 1, 0, i)));
        }
        Path file = Files.write(folder.resolve(table), lines);
        return shell.run(Stream.concat(Stream.of("put", table, "--file", file), Stream.of(options))
                .toArray());
    }

    /** Returns the last number that the command advised. */
    private static String resumeOf(Shell.Result result) {
        Matcher advice = Pattern.compile("--resume (\\d+)\\.\\R").matcher(result.err());
        assertThat(advice.find()).as(result.err()).isTrue();
        return advice.group(1);
    }

    private void write(String key, String value) {
        shell.run("put", table, key, value).succeeded();
    }

    private List<String> read() {
        return shell.run("tail", table, "--from", "earliest", "--until-now", "--json").jsonLines().stream()
                .map(line -> line.get("key").asText() + "=" + line.get("value").asText())
                .toList();
    }
}
