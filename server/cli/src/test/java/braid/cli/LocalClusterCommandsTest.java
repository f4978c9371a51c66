package braid.cli;

import static braid.model.ErrorCode.CONFLICT;
import static braid.model.ErrorCode.FOLDER_IN_USE;
import static braid.model.ErrorCode.INVALID_ARGUMENT;
import static braid.model.ErrorCode.NOT_FOUND;
import static braid.model.ErrorCode.PORT_IN_USE;
import static braid.model.ErrorCode.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import braid.local.LocalCluster;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
final class LocalClusterCommandsTest {
    private Shell shell = new Shell("");
    private Path dir;

    @BeforeEach
    void chooseFolder(@TempDir Path temporary) {
        dir = temporary.resolve("my cluster");
    }

    @AfterEach
    void down() {
        if (LocalCluster.isIn(dir)) {
            LocalCluster.in(dir).close();
        }
    }

    @Test
    void changesAndCursorsOutliveEveryNode() {
        up(3);
        shell.run("table", "create", "orders", "--partitions", 10).succeeded();
        shell.run("put", "orders", "a", "placed").succeeded();
        String cursor = tail("earliest").get(0).get("cursor").asText();

        shell.run("cluster", "kill", 0, "--dir", dir).succeeded(); // The one that commands are pointed at.
        assertThat(processes()).isEqualTo(2);
        shell.run("put", "orders", "a", "paid").succeeded();
        shell.run("cluster", "start", 0, "--dir", dir).succeeded();
        assertThat(processes()).isEqualTo(3);

        shell.run("cluster", "down", "--dir", dir).succeeded();
        assertThat(processes()).isZero();
        shell.run("tail", "orders").failedWith(UNAVAILABLE, "cluster up", "Retry after");
        shell.run("cluster", "up", "--dir", dir, "--nodes", 4).failedWith(CONFLICT, "3 nodes");
        shell.run("cluster", "up", "--dir", dir).succeeded();
        assertThat(tail("earliest")).hasSize(2);
        assertThat(tail(cursor))
                .extracting(change -> change.get("value").asText())
                .containsExactly("paid");

        shell.run("cluster", "down", "--dir", dir, "--delete").succeeded();
        assertThat(processes()).isZero();
        assertThat(dir).doesNotExist();
    }

    @Test
    void aRemovedNodeDoesNotComeUpWithItsCluster() {
        up(4);
        shell.run("node", "remove", 3).succeeded();
        shell.run("cluster", "down", "--dir", dir).succeeded();

        assertThat(shell.run("cluster", "up", "--dir", dir).succeeded()).startsWith("3 nodes are up");
        assertThat(processes()).isEqualTo(3);

        shell.run("cluster", "start", 3, "--dir", dir).failedWith(CONFLICT, "Node 3 was removed");
        assertThat(processes()).isEqualTo(3);
    }

    @Test
    void anAddedNodeHasJoinedAndKeepsHistoryAsLongAsTheOthers() {
        up(1, "--set", "retention=7d", "--set", "kafka.listen=off");

        assertThat(shell.run("cluster", "add", "--dir", dir).succeeded()).startsWith("Added node 1.");

        assertThat(shell.run("cluster", "status").succeeded()).contains("of 2 nodes up");
        assertThat(dir.resolve("node1/braid.conf"))
                .content()
                .contains("id = 1", "retention = 7d", "kafka.listen = off");
    }

    @Test
    void aFolderOrAPortInUseIsRefusedAndItsUserIsUnharmed() throws IOException {
        up(1);
        Path config = dir.resolve("node0/braid.conf");
        Path samePort = Files.writeString(
                dir.resolve("other.conf"), Files.readString(config).replace("= data", "= other-data"));

        shell.run("cluster", "up", "--dir", dir).failedWith(FOLDER_IN_USE, "cluster down");
        shell.run("node", "run", "--config", config).failedWith(FOLDER_IN_USE, "node0");
        shell.run("node", "run", "--config", samePort).failedWith(PORT_IN_USE, shell.servers());
        shell.run("cluster", "kill", 5, "--dir", dir).failedWith(NOT_FOUND, "0 to 0");
        shell.run("table", "create", "orders", "--partitions", 10).succeeded();

        shell.run("cluster", "down", "--dir", dir, "--delete").succeeded();
        assertThat(samePort).as("a file that is not the cluster's").exists();
    }

    @Test
    void aFailedStartLeavesNothingBehind() throws IOException {
        try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            int port = taken.getLocalPort();
            shell.run("cluster", "up", "--dir", dir, "--port", port).failedWith(PORT_IN_USE, ":" + port);
            shell.run(
                            "cluster",
                            "up",
                            "--dir",
                            dir,
                            "--port",
                            0,
                            "--nodes",
                            2,
                            "--set",
                            "http.listen=127.0.0.1:" + port)
                    .failedWith(PORT_IN_USE, ":" + port);
        }
        shell.run("cluster", "up", "--dir", dir, "--port", 0, "--set", "retension=1h")
                .failedWith(INVALID_ARGUMENT, "Did you mean 'retention'?");
        shell.run("cluster", "up", "--dir", dir, "--nodes", 0).failedWith(INVALID_ARGUMENT);
        shell.run("cluster", "down", "--dir", dir).failedWith(NOT_FOUND, "no cluster");
        assertThat(processes()).isZero();
        assertThat(dir).doesNotExist();
    }

    private void up(int nodes, String... more) {
        List<Object> line =
                new ArrayList<>(List.of("cluster", "up", "--dir", dir, "--port", 0, "--nodes", nodes, "--json"));
        line.addAll(List.of(more));
        JsonNode started = shell.run(line.toArray()).jsonLines().get(0);
        shell = new Shell(started.at("/nodes/0/address").asText());
    }

    private List<JsonNode> tail(String from) {
        return shell.run("tail", "orders", "--from", from, "--until-now", "--json")
                .jsonLines();
    }

    private long processes() {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(dir.toString()))
                .count();
    }
}
