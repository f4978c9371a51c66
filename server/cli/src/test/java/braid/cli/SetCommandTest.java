package braid.cli;

import static braid.model.ErrorCode.INVALID_ARGUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetCommandTest {
    @Test
    void keepingMoreIsDoneAtOnceAndKeepingLessNeedsForce(@TempDir Path folder) {
        try (LocalCluster cluster =
                LocalCluster.up(folder, ClusterPlan.of(1).withSettings(Map.of("retention", "7d")))) {
            Shell shell = new Shell(cluster.servers());
            shell.run("table", "create", "orders").succeeded();
            shell.run("put", "orders", "order-17", "placed").succeeded();
            assertThat(status(shell)).contains("retention = 7d, retention.size = none, replace.after = 5m");

            shell.run("cluster", "set", "--retention", "30d", "--replace-after", "1m")
                    .succeeded();
            assertThat(shell.run("cluster", "set", "--retention", "1ms").succeeded())
                    .contains("would remove 1 change by age", "Nothing was changed");
            assertThat(Shell.json(shell.run("cluster", "set", "--retention-size", "1GB", "--json")
                                    .succeeded())
                            .get("applied")
                            .asBoolean(true))
                    .isFalse();
            assertThat(status(shell)).contains("retention = 30d, retention.size = none, replace.after = 1m");

            shell.run("cluster", "set", "--retention", "90m", "--retention-size", "2GiB", "--force")
                    .succeeded();
            assertThat(status(shell)).contains("retention = 90m, retention.size = 2GiB, replace.after = 1m");

            shell.run("cluster", "set").failedWith(INVALID_ARGUMENT, "--retention");
        }
    }

    private static String status(Shell shell) {
        return shell.run("cluster", "status").succeeded();
    }
}
