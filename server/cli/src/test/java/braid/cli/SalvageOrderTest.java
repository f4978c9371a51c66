package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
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
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes 0 and 1 lose changes in recoveries from node 2. Whatever has happened since, {@code --doubtful save} sets no key back. */
class SalvageOrderTest {
    @TempDir
    Path folder;

    private LocalCluster cluster;
    private Shell shell;

    @BeforeEach
    @Timeout(300)
    void start() throws Exception {
        cluster = LocalCluster.up(
                folder.resolve("cluster"),
                ClusterPlan.of(3).withSettings(Map.of("cluster.shards", "1", "cluster.moves", "true")));
        shell = new Shell(cluster.servers());
        shell.run("table", "create", "orders", "--partitions", 1).succeeded();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aWriteBetweenTwoRecoveriesIsNewerThanWhatTheFirstLost() throws Exception {
        leaveNodeTwoBehind();
        put("stock", "lost");
        put("price", "lost");
        recoverFromNodeTwo();
        restart(0, 1);
        Path file = salvage(lostFile());
        put("stock", "newer");
        leaveNodeTwoBehind();
        recoverFromNodeTwo();

        assertThatOnlyThePriceComesBack(file);
    }

    @Test
    void aSuccessorsWriteIsNewerThanWhatItsPredecessorLost() throws Exception {
        leaveNodeTwoBehind();
        put("stock", "lost");
        put("price", "lost");
        cluster.add(3);
        cluster.awaitMembers(List.of(3, 4, 5));
        shell.run("shard", "move", 0, "--nodes", "3,4,5").succeeded();
        put("stock", "newer");
        recoverFromNodeTwo();
        restart(0, 1);

        assertThatOnlyThePriceComesBack(salvage(lostFile()));
    }

    @Test
    void aWholeFolderGivesOnlyItsLostChangesThoughAllOthersHaveExpired() throws Exception {
        long paid = put("paid", "once");
        leaveNodeTwoBehind();
        put("stock", "lost");
        recoverFromNodeTwo();
        Path file = salvage(cluster.dataDir(0), "--all");
        shell.run("cluster", "set", "--retention", "1s", "--force").succeeded();
        while (!hasExpired(paid)) {
            Thread.sleep(200);
        }
        shell.run("cluster", "set", "--retention", "1d", "--force").succeeded();

        shell.run("put", "orders", "--file", file, "--doubtful", "save").succeeded();
        assertThat(changesOf("orders")).containsExactly("stock=lost");

        shell.run("table", "create", "copy", "--partitions", 1).succeeded();
        Files.writeString(file, Files.readString(file).replace("\"orders\"", "\"copy\""));
        shell.run("put", "copy", "--file", file, "--doubtful", "save").succeeded();
        assertThat(changesOf("copy")).containsExactly("paid=once", "stock=lost");
    }

    private void assertThatOnlyThePriceComesBack(Path file) {
        shell.run("put", "orders", "--file", file, "--doubtful", "save")
                .failedWith(ErrorCode.CONFLICT, "('stock')", "--outdated");
        shell.run("put", "orders", "--file", file, "--outdated", "skip", "--doubtful", "save")
                .succeeded();
        assertThat(changesOf("orders")).containsExactly("stock=newer", "price=lost");
    }

    private long put(String key, String value) {
        try (BraidClient client = BraidClient.connect(cluster.servers())) {
            return client.await(client.writer().put("orders", key, value)).stamp();
        }
    }

    private void leaveNodeTwoBehind() {
        cluster.kill(2);
        restart(2); // A restarted node is ready only once it has every log.
        cluster.kill(2);
    }

    private void recoverFromNodeTwo() {
        cluster.kill(0);
        cluster.kill(1);
        cluster.start(2);
        try (BraidClient client = BraidClient.connect(cluster.address(2))) {
            client.await(client.admin().previewRecovery().thenCompose(client.admin()::recover));
        }
    }

    private void restart(int... nodes) {
        for (int node : nodes) {
            cluster.start(node);
        }
        cluster.awaitReady();
    }

    private Path lostFile() throws IOException, InterruptedException {
        while (true) {
            try (var files = Files.newDirectoryStream(cluster.dataDir(0), "lost.0.????????")) {
                for (Path file : files) {
                    return file;
                }
            }
            Thread.sleep(200);
        }
    }

    private Path salvage(Object source, String... options) throws IOException {
        List<Object> words = new ArrayList<>(List.of("node", "salvage", source, "--table", "orders"));
        words.addAll(List.of(options));
        return Files.writeString(
                folder.resolve("orders.jsonl"), shell.run(words.toArray()).succeeded());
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

    private List<String> changesOf(String table) {
        return shell.run("tail", table, "--until-now", "--json").jsonLines().stream()
                .map(change ->
                        change.get("key").asText() + "=" + change.get("value").asText())
                .toList();
    }
}
