package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.json.Salvaged;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.model.Stamps;
import braid.wire.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The file has all of a replica's changes, as {@code salvage --all} prints them, and the table has trimmed the first two. */
class TrimmedSalvageTest {
    @TempDir
    Path folder;

    private final List<String> lines = new ArrayList<>();
    private LocalCluster cluster;
    private Shell shell;
    private long lastStamp;

    @BeforeEach
    @Timeout(120)
    void writeAndTrim() throws Exception {
        cluster = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(1));
        shell = new Shell(cluster.servers());
        shell.run("table", "create", "orders", "--partitions", 1).succeeded();
        writeToBoth("stock", "old");
        writeToBoth("paid", "once");
        shell.run("cluster", "set", "--retention", "1s", "--force").succeeded();
        while (!hasExpired(lastStamp)) {
            Thread.sleep(200);
        }
        shell.run("cluster", "set", "--retention", "1d", "--force").succeeded();
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void onlyTheLostChangeIsSavedAndOnlyOnce() throws Exception {
        writeToBoth("stock", "new");
        addLine("lost", "acknowledged", lastStamp + 1);

        shell.run("put", "orders", "--file", file()).succeeded();
        shell.run("put", "orders", "--file", file(), "--doubtful", "save").succeeded();

        assertThat(table()).containsExactly("stock=new", "lost=acknowledged");
    }

    @Test
    void aNewerChangeStillHoldsBackALostOne() throws Exception {
        writeToBoth("stock", "new");
        addLine("paid", "lost", lastStamp + 1);
        shell.run("put", "orders", "paid", "newer").succeeded();

        shell.run("put", "orders", "--file", file()).failedWith(ErrorCode.CONFLICT, "('paid')", "--outdated");
    }

    @Test
    void nothingIsSavedUnaskedIfTheTableHasNoLineLeft() throws Exception {
        addLine("lost", "acknowledged", lastStamp + 1);

        shell.run("put", "orders", "--file", file()).failedWith(ErrorCode.CONFLICT, "Retention", "--doubtful");

        assertThat(table()).isEmpty();
    }

    @Test
    void aLineThatANamedWriterMaySendAgainIsNotSavedUnasked() throws Exception {
        writeToBoth("stock", "new");
        lines.add("{\"key\": \"lost\", \"value\": \"resent\", \"salvaged\": \"%s\"}"
                .formatted(new Salvaged(0, 7, lastStamp + 1, 0, 4, Stamps.NONE, 0, 0, 1, true)));

        shell.run("put", "orders", "--file", file()).failedWith(ErrorCode.CONFLICT, "named writer", "--doubtful");
        shell.run("put", "orders", "--file", file(), "--doubtful", "skip").succeeded();

        assertThat(table()).containsExactly("stock=new");
    }

    @Test
    void aKeyThatHasBeenErasedSinceStaysErased() throws Exception {
        writeToBoth("stock", "new");
        addLine("ada", "Milan", lastStamp + 1);
        addLine("bob", "Oslo", lastStamp + 2);
        try (BraidClient client = BraidClient.connect(cluster.servers())) {
            client.await(client.admin().erase("orders", Bytes.utf8("ada")));
        }

        shell.run("put", "orders", "--file", file(), "--outdated", "save", "--doubtful", "save")
                .succeeded();

        assertThat(table()).containsExactly("stock=new", "bob=Oslo");
    }

    @Test
    void theLostDeleteOfAnErasedKeyIsSavedOnceWithoutItsHeadersUnlessTheKeyIsBack() throws Exception {
        writeToBoth("stock", "new");
        for (String key : List.of("ada", "bob")) {
            lines.add("{\"key\": \"%s\", \"op\": \"delete\", \"headers\": {\"town\": \"Turin\"}, \"salvaged\": \"%s\"}"
                    .formatted(key, new Salvaged(0, 7, ++lastStamp, 0, lines.size() + 1, Stamps.NONE, 0, 0, 1)));
            shell.run("erase", "orders", key, "--force").succeeded();
        }
        shell.run("put", "orders", "bob", "back").succeeded();

        shell.run("put", "orders", "--file", file()).succeeded();
        shell.run("put", "orders", "--file", file()).succeeded();

        assertThat(shell.run("tail", "orders", "--until-now", "--json").jsonLines())
                .noneMatch(change -> change.toString().contains("Turin"))
                .map(change ->
                        change.get("op").asText() + " " + change.get("key").asText())
                .containsExactly("put stock", "put bob", "delete ada");
    }

    @Test
    void aNamedWritersLargestValueIsSavedOnceAndInOrder() throws Exception {
        writeToBoth("stock", "new");
        addLine("photo", "before", lastStamp + 1);
        lines.add("{\"salvaged\":\"%s\", \"key\": \"photo\", \"value\": \"%s\"}"
                .formatted(
                        new Salvaged(0, 7, lastStamp + 2, 0, lines.size() + 1, Stamps.NONE, 0, 0, 1),
                        "x".repeat(Limits.NAMED_VALUE_BYTES)));
        addLine("photo", "after", lastStamp + 3);

        shell.run("put", "orders", "--file", file()).succeeded();
        shell.run("put", "orders", "--file", file()).succeeded();

        try (BraidClient client = BraidClient.connect(cluster.servers());
                Reader reader = client.reader(
                        ReadOptions.feed("orders").from(Start.earliest()).untilNow())) {
            List<Integer> sizes = new ArrayList<>();
            while (!reader.isFinished()) {
                Optional.ofNullable(reader.poll(Duration.ofSeconds(10)))
                        .ifPresent(batch ->
                                batch.forEach(change -> sizes.add(change.value().length())));
            }
            assertThat(sizes).containsExactly(3, 6, Limits.NAMED_VALUE_BYTES, 5);
            assertThat(client.await(client.namedWriters().list())).isEmpty();
        }
    }

    @Test
    void aRecordWithoutAKeyThatItsProducerHasRetriedIsNotSavedAgainUnasked() throws Exception {
        writeToBoth("stock", "new");
        String record = "{\"key\": null, \"value\": \"paid\", \"partition\": 0, \"timestamp\": 1700000000000";
        shell.run("put", "orders", "--file", Files.writeString(folder.resolve("retry.jsonl"), record + "}"))
                .succeeded();
        lines.add(record
                + ", \"salvaged\": \"%s\"}".formatted(new Salvaged(0, 7, lastStamp + 1, 0, 9, Stamps.NONE, 0, 0, 1)));

        shell.run("put", "orders", "--file", file()).failedWith(ErrorCode.CONFLICT, "without a key", "--doubtful");
    }

    private boolean hasExpired(long stamp) {
        try (BraidClient client = BraidClient.connect(cluster.servers());
                Reader reader = client.reader(ReadOptions.feed("orders").from(Start.afterStamp(stamp - 1)))) {
            reader.poll(Duration.ofSeconds(10));
            return false;
        } catch (BraidException refusal) {
            assertThat(refusal.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
            return true;
        }
    }

    private void writeToBoth(String key, String value) {
        try (BraidClient client = BraidClient.connect(cluster.servers())) {
            lastStamp = client.await(client.writer().put("orders", key, value)).stamp();
        }
        addLine(key, value, lastStamp);
    }

    private void addLine(String key, String value, long stamp) {
        lines.add("{\"key\": \"%s\", \"value\": \"%s\", \"salvaged\": \"%s\"}"
                .formatted(key, value, new Salvaged(0, 7, stamp, 0, lines.size() + 1, Stamps.NONE, 0, 0, 1)));
    }

    private Path file() throws IOException {
        return Files.write(folder.resolve("orders.jsonl"), lines);
    }

    private List<String> table() {
        return shell.run("tail", "orders", "--until-now", "--json").jsonLines().stream()
                .map(change ->
                        change.get("key").asText() + "=" + change.get("value").asText())
                .toList();
    }
}
