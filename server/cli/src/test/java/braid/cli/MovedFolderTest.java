package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.ErrorCode;
import braid.protocol.ReadProtocol.Describe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The copies are made without their files' times. */
final class MovedFolderTest {
    private final Shell shell = new Shell("");

    @Test
    void aMoveIsNoRestoreButABackupFromTheSameStopIs(@TempDir Path folder) throws IOException {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1))) {
            new Shell(cluster.servers()).run("table", "create", "orders").succeeded();
            Path data = cluster.dataDir(0);
            shell.run("node", "accept-move", data).failedWith(ErrorCode.FOLDER_IN_USE);
            cluster.kill(0);
            cluster.copyDisk(0);
            cluster.restoreDisk(0);

            shell.run("node", "accept-move", data).succeeded();
            Files.createFile(data.resolve("moved"));
            cluster.copyDisk(0);
            assertThat(restoresAfterAStart(cluster)).isZero();

            cluster.restoreDisk(0);
            assertHeldAndRelease(cluster);
            assertThat(restoresAfterAStart(cluster)).isOne();

            restore(data, "second").succeeded();
            shell.run("node", "accept-move", data).failedWith(ErrorCode.CONFLICT, "restored");
            assertThat(restoresAfterAStart(cluster)).isEqualTo(2);
        }
    }

    @Test
    void aRestoreTakesANewNameAndAStoppedNode(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1))) {
            new Shell(cluster.servers()).run("table", "create", "orders").succeeded();
            Path data = cluster.dataDir(0);
            restore(data, "second").failedWith(ErrorCode.FOLDER_IN_USE);
            cluster.kill(0);
            restore(data, "").failedWith(ErrorCode.INVALID_ARGUMENT);
            restore(data, "x".repeat(65)).failedWith(ErrorCode.INVALID_ARGUMENT);

            restore(data, "mistyped").succeeded();
            restore(data, "x".repeat(64)).succeeded();
            assertThat(restoresAfterAStart(cluster)).isOne();
            assertThat(restoresAfterAStart(cluster)).isOne();

            restore(data, "x".repeat(64)).failedWith(ErrorCode.CONFLICT, "new name");
        }
    }

    @Test
    void aFolderThatWasWrittenAfterTheBackupGetsNoName(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1))) {
            new Shell(cluster.servers()).run("table", "create", "orders").succeeded();
            Path data = cluster.dataDir(0);
            cluster.kill(0);
            cluster.copyDisk(0);
            Instant taken = Instant.now();
            assertThat(restoresAfterAStart(cluster)).isZero();

            shell.run("node", "restore", data, "--history", "second", "--taken", taken)
                    .failedWith(ErrorCode.CONFLICT, "last written at");
            assertThat(restoresAfterAStart(cluster)).isZero();

            cluster.restoreDisk(0);
            shell.run("node", "restore", data, "--history", "second", "--taken", "2027-01-08 02:15")
                    .failedWith(ErrorCode.INVALID_ARGUMENT, "zone");
            assertThat(shell.run("node", "restore", data, "--history", "second", "--taken", taken)
                            .succeeded())
                    .contains("last written at");
            assertThat(restoresAfterAStart(cluster)).isOne();
        }
    }

    @Test
    void whereDisksAreSnapshottedEveryStartOfAllNodesWaitsForTheOperator(@TempDir Path folder) {
        ClusterPlan plan = ClusterPlan.of(1).withSettings(Map.of("data.snapshots", "true"));
        try (LocalCluster cluster = LocalCluster.up(folder, plan)) {
            new Shell(cluster.servers()).run("table", "create", "orders").succeeded();
            cluster.kill(0);

            assertHeldAndRelease(cluster);
            assertThat(restoresAfterAStart(cluster)).isOne();
        }
    }

    @Test
    void anotherFolderIsRefusedAndLeftAlone(@TempDir Path folder) {
        shell.run("node", "accept-move", folder).failedWith(ErrorCode.NOT_FOUND, "data folder");
        shell.run("node", "accept-move", folder.resolve("missing")).failedWith(ErrorCode.NOT_FOUND, "data folder");

        restore(folder, "second").failedWith(ErrorCode.NOT_FOUND, "data folder");
        assertThat(folder).isEmptyDirectory();
    }

    private Shell.Result restore(Path folder, String history) {
        return shell.run("node", "restore", folder, "--history", history, "--taken", "0s");
    }

    private static void assertHeldAndRelease(LocalCluster cluster) {
        cluster.start(0);
        Shell operator = new Shell(cluster.servers());
        String status;
        do {
            status = operator.run("cluster", "status").succeeded();
            assertThat(status).contains("NOT FULLY AVAILABLE");
        } while (!status.contains("braid node restore"));
        operator.run("cluster", "recover", "--restored", "--force").succeeded();
    }

    /** The write waits for the record of a restore. Leaves the node stopped. */
    private static int restoresAfterAStart(LocalCluster cluster) {
        cluster.start(0);
        try (BraidClient client = BraidClient.connect(cluster.servers())) {
            client.await(client.admin().awaitReady());
            client.await(client.writer().put("orders", "key", "value"));
            return client.await(client.call(new Describe("orders"))).recoveries();
        } finally {
            cluster.kill(0);
        }
    }
}
