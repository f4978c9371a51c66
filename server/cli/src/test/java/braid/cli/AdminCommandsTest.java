package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.ErrorCode;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminCommandsTest {
    @Test
    void aTeamCreatesReshapesAndDropsAFeed(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1))) {
            Shell shell = new Shell(cluster.servers());
            assertThat(shell.run("table", "list").succeeded()).contains("no tables");
            shell.run("table", "create", "orders", "--partitions", 1200).succeeded();
            assertThat(shell.run("table", "create", "stock", "--partition-by", "prefix:/")
                            .succeeded())
                    .contains("has no Kafka topic", "--unaligned");
            shell.run("feed", "set", "stock").failedWith(ErrorCode.INVALID_ARGUMENT, "unaligned");
            assertThat(json(shell, "feed", "set", "stock", "--unaligned")
                            .get("kafka_topic")
                            .asBoolean())
                    .isTrue();
            var bins = json(
                    shell,
                    "table",
                    "create",
                    "bins",
                    "--partition-by",
                    "prefix:/",
                    "--unaligned",
                    "--partitioner",
                    "crc32");
            assertThat(bins.get("kafka_topic").asBoolean()).isTrue();
            assertThat(bins.get("partitioner").asText()).isEqualTo("crc32");
            assertThat(shell.run("table", "set", "bins", "--partitioner", "any").succeeded())
                    .containsPattern("bins .* any");
            shell.run("table", "set", "bins", "--partitioner", "sticky")
                    .failedWith(ErrorCode.INVALID_ARGUMENT, "murmur2");
            shell.run("table", "create", "orders").failedWith(ErrorCode.ALREADY_EXISTS, "orders");
            shell.run("table", "create", "t", "--partition-by", "prefix:")
                    .failedWith(ErrorCode.INVALID_ARGUMENT, "prefix:/");
            assertThat(json(shell, "table", "show", "stock").get("partition_by").asText())
                    .isEqualTo("prefix:/");

            shell.run("feed", "create", "changes", "--tables", "orders,stock", "--streams", 0)
                    .failedWith(ErrorCode.INVALID_ARGUMENT, "at least one");
            shell.run("feed", "create", "changes", "--tables", "orders,stock", "--streams", 2)
                    .succeeded();
            shell.run("table", "show", "changes").failedWith(ErrorCode.INVALID_ARGUMENT, "feed show");
            assertThat(shell.run("feed", "list").succeeded()).containsPattern("changes +orders,stock +- +2 +0");

            assertThat(shell.run("feed", "resize", "changes", "--streams", 3, "--dry-run")
                            .succeeded())
                    .contains("Nothing was changed");
            assertThat(json(shell, "feed", "show", "changes").get("streams").asInt())
                    .isEqualTo(2);
            assertThat(shell.run("feed", "resize", "changes", "--streams", 3).succeeded())
                    .contains("has 3 streams", "Kafka topic changes keeps the feed's first layout, with 2 partitions");

            assertThat(json(shell, "feed", "move", "orders", "--partitions", "0-9,20", "--to", 2)
                            .get("partitions_moved")
                            .asInt())
                    .isEqualTo(11);
            assertThat(shell.run("feed", "show", "orders").succeeded()).contains("orders 0-9,20,600-899");
            shell.run("feed", "move", "orders", "--partitions", "x", "--to", 2)
                    .failedWith(ErrorCode.INVALID_ARGUMENT, "'x'");
            shell.run("feed", "move", "orders", "--to", 2).failedWith(ErrorCode.INVALID_ARGUMENT, "--from");
            assertThat(shell.run("feed", "rebalance", "orders").succeeded()).contains("Nothing needs to move");

            shell.run("tail", "changes", "--group", "billing", "--join", "--from", "earliest", "--until-now")
                    .succeeded();
            Shell.Result preview = shell.run("feed", "drop", "changes");
            assertThat(preview.exitCode()).isOne();
            assertThat(preview.out()).containsPattern("billing +be dropped").contains("--force");
            shell.run("group", "show", "billing").succeeded();
            shell.run("feed", "drop", "orders").failedWith(ErrorCode.INVALID_ARGUMENT, "is a table");
            shell.run("feed", "drop", "changes", "--force").succeeded();
            shell.run("feed", "drop", "changes", "--force").failedWith(ErrorCode.NOT_FOUND, "changes");
        }
    }

    @Test
    void anOperatorSeesADeadNodeAndRemovesIt(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(4))) {
            Shell shell = new Shell(cluster.servers());
            shell.run("node", "safe-to-stop", 3, "--wait", "30s").succeeded();
            JsonNode node = json(shell, "cluster", "status").get("nodes").get(3);
            assertThat(node.get("address").asText()).isEqualTo(cluster.address(3));
            assertThat(node.get("kafka").asText()).isEqualTo(cluster.kafkaAddress(3));
            assertThat(node.get("pid").asLong()).isEqualTo(cluster.pid(3).orElseThrow());
            shell.run("cluster", "recover", 0).failedWith(ErrorCode.CONFLICT, "needs no recovery");

            cluster.kill(3);
            assertThat(shell.run("cluster", "status").succeeded())
                    .contains("Node 3 at " + cluster.address(3) + " is down");
            shell.run("node", "safe-to-stop", 1).failedWith(ErrorCode.BUSY, "not safe to stop");

            assertThat(shell.run("node", "remove", 3).succeeded()).contains("is removed");
            shell.run("node", "safe-to-stop", 1, "--wait", "30s").succeeded();
            shell.run("node", "drain", 1).failedWith(ErrorCode.CONFLICT, "Add a node first");
            shell.run("node", "drain", 3).failedWith(ErrorCode.NOT_FOUND, "no node 3");
            assertThat(shell.run("node", "remove", 9, "--force").succeeded())
                    .contains("did not list it", "retired for good");
        }
    }

    @Test
    void aRecoveryOfLogsWithoutChangesNamesNoFalseDate(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(3))) {
            Shell shell = new Shell(cluster.address(0));
            cluster.kill(1);
            cluster.kill(2);

            shell.run("cluster", "recover", "every").failedWith(ErrorCode.INVALID_ARGUMENT, "or 'catalog'");
            assertThat(shell.run("cluster", "recover", 0).succeeded())
                    .contains("whose log")
                    .doesNotContain("1970");

            assertThat(json(shell, "cluster", "recover", "all").get("shards"))
                    .hasSameSizeAs(json(shell, "cluster", "status").get("shards"));
            assertThat(shell.run("cluster", "recover", "all", "--force").succeeded())
                    .contains("Recovered", "the catalog", "from node 0", "no second log");
            assertThat(shell.run("cluster", "recover", "all").succeeded()).contains("No shard needs a recovery");
        }
    }

    private static JsonNode json(Shell shell, Object... arguments) {
        return shell.run(
                        Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray())
                .jsonLines()
                .get(0);
    }
}
