package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.ErrorCode;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardCommandTest {
    @Test
    void anOperatorSplitsMergesAndMovesShards(@TempDir Path folder) {
        ClusterPlan plan = ClusterPlan.of(1).withSettings(Map.of("cluster.moves", "true", "cluster.shards", "12"));
        try (LocalCluster cluster = LocalCluster.up(folder, plan)) {
            Shell shell = new Shell(cluster.servers());
            shell.run("table", "create", "orders", "--partitions", "1").succeeded();
            shell.run("put", "orders", "key", "before").succeeded();

            assertThat(shell.run("shard", "split", "0").succeeded()).contains("now in shards 12-13");
            assertThat(shell.run("shard", "list").succeeded())
                    .containsPattern("12 +open +4.2%")
                    .containsPattern("0 +ended");
            assertThat(shell.run("put", "orders", "key", "between").succeeded()).contains("sequence 2");
            shell.run("shard", "split", "0").failedWith(ErrorCode.NOT_FOUND, "braid shard list");
            shell.run("shard", "merge", "12", "3").failedWith(ErrorCode.INVALID_ARGUMENT, "neighbours");
            shell.run("shard", "move", "12", "--nodes", "7").failedWith(ErrorCode.INVALID_ARGUMENT, "nodes");

            assertThat(shell.run("shard", "merge", "12", "13", "1").succeeded()).contains("now in shard 14");
            assertThat(shell.run("shard", "move", "14").succeeded()).contains("now in shard 15");
            assertThat(shell.run("put", "orders", "key", "after").succeeded()).contains("sequence 3");

            assertThat(shell.run("cluster", "status").succeeded())
                    .contains("moved shard 0 to shards 12-13: an operator's split");
            assertThat(shell.run("feed", "show", "orders").succeeded()).containsPattern("0 +1 +15 +orders");
            assertThat(shell.run("doctor").succeeded()).contains("16 shards");
            assertThat(shell.run("tail", "orders", "--from", "earliest", "--until-now")
                            .succeeded())
                    .containsSubsequence("before", "between", "after");
        }
    }

    @Test
    void movesAreOffByDefault(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1))) {
            new Shell(cluster.servers()).run("shard", "split", "0").failedWith(ErrorCode.CONFLICT, "cluster.moves");
        }
    }
}
