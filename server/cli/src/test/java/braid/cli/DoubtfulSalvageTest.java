package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.json.Salvaged;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.ErrorCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The survivor of a recovery has a change past the point where the histories parted, and its clock was ahead. */
class DoubtfulSalvageTest {
    @Test
    void aChangeFromBeforeTheRecoveryIsNotTakenForANewerOneWhateverItsStamp(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(3))) {
            Shell shell = new Shell(cluster.servers());
            shell.run("table", "create", "orders", "--partitions", 1).succeeded();
            long parted;
            try (BraidClient client = BraidClient.connect(cluster.servers())) {
                parted = client.await(client.writer().put("orders", "a", "shared"))
                        .stamp();
            }
            shell.run("put", "orders", "a", "survivor's").succeeded();
            cluster.kill(2);
            cluster.start(2);
            cluster.awaitReady(); // A restarted node is ready only once it has every log.
            List.of(0, 1, 2).forEach(cluster::kill);
            cluster.start(2);
            try (BraidClient client = BraidClient.connect(cluster.address(2))) {
                client.await(client.admin().previewRecovery().thenCompose(client.admin()::recover));
            }
            shell.run("put", "orders", "b", "newer").succeeded();
            String line = "{\"key\": \"%s\", \"value\": \"lost\", \"salvaged\": \"%s\"}";
            Path file = Files.write(
                    folder.resolve("orders.jsonl"),
                    List.of(
                            line.formatted("a", new Salvaged(0, 7, parted + 1, 0, 2, parted, 0, 0, 1)),
                            line.formatted("b", new Salvaged(0, 7, parted + 1, 0, 3, parted, 0, 0, 1))));

            shell.run("put", "orders", "--file", file).failedWith(ErrorCode.CONFLICT, "('b')", "--outdated");
            shell.run("put", "orders", "--file", file, "--outdated", "skip")
                    .failedWith(ErrorCode.CONFLICT, "('a')", "--doubtful");
            shell.run("put", "orders", "--file", file, "--outdated", "skip", "--doubtful", "save")
                    .succeeded();

            assertThat(shell.run("tail", "orders", "--until-now", "--json").jsonLines())
                    .map(change -> change.get("key").asText() + "="
                            + change.get("value").asText())
                    .containsExactly("a=shared", "a=survivor's", "b=newer", "a=lost");
        }
    }
}
