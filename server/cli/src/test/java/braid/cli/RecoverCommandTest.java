package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.ErrorCode;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoverCommandTest {
    @Test
    void forceAppliesThePreviewAndNothingElse(@TempDir Path folder) {
        ClusterPlan twelveShards = ClusterPlan.of(3).withSettings(Map.of("cluster.shards", "12"));
        try (LocalCluster cluster = LocalCluster.up(folder, twelveShards)) {
            Shell shell = new Shell(cluster.address(0));
            assertThat(shell.run("cluster", "recover", "all", "--force").succeeded())
                    .contains("No shard needs a recovery");
            cluster.kill(1);
            cluster.kill(2);
            preview(shell, "catalog");

            for (int retry = 0; retry < 2; retry++) {
                shell.run("cluster", "recover", "all", "--force").failedWith(ErrorCode.CONFLICT, "without --force");
            }
            shell.run("cluster", "recover", "all", "--plan", "1").failedWith(ErrorCode.INVALID_ARGUMENT, "--force");
            JsonNode preview = preview(shell, "all");
            assertThat(preview.at("/shards/0/silent")).hasToString("[1,2]");
            shell.run("cluster", "recover", "all", "--force", "--plan", "1")
                    .failedWith(ErrorCode.CONFLICT, "not plan 1");

            String plan = preview.get("plan").asText();
            assertThat(shell.run("cluster", "recover", "catalog", "--force").succeeded())
                    .contains("Recovered the catalog from node 0");
            assertThat(shell.run("cluster", "recover", "all", "--force", "--plan", plan)
                            .succeeded())
                    .contains("Recovered shards 0-11 from node 0");
        }
    }

    private static JsonNode preview(Shell shell, String shard) {
        return shell.run("cluster", "recover", shard, "--json").jsonLines().get(0);
    }
}
