package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.ErrorCode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's commands for a table's own retention and its drop, on real nodes. */
final class TableLifetimeCommandsTest {
    @Test
    void anOperatorPreviewsAndShortensARetentionAndDropsTheTable(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1))) {
            Shell shell = new Shell(cluster.servers());
            shell.run("table", "create", "clicks", "--retention", "7d", "--retention-size", "2GiB")
                    .succeeded();
            shell.run("table", "create", "bad", "--retention", "0s")
                    .failedWith(ErrorCode.INVALID_ARGUMENT, "longer than zero");
            shell.run("tail", "clicks", "--group", "ads", "--join", "--from", "earliest", "--until-now")
                    .succeeded();
            shell.run("put", "clicks", "c1", "home").succeeded();
            assertThat(shell.run("table", "list").succeeded()).containsPattern("clicks .* 7d +2GiB");

            shell.run("table", "set", "clicks").failedWith(ErrorCode.INVALID_ARGUMENT, "retention");
            assertThat(shell.run("table", "set", "clicks", "--retention", "1ms").succeeded())
                    .contains("7d", "would remove 1 change", "Groups that would expire: ads", "--force");
            assertThat(shell.run("table", "set", "clicks", "--retention-size", "none")
                            .succeeded())
                    .containsPattern("7d +none");
            assertThat(shell.run("table", "set", "clicks", "--retention", "default", "--force")
                            .succeeded())
                    .containsPattern("default +none");

            assertThat(shell.run("table", "drop", "clicks").succeeded())
                    .contains("would remove 1 change", "Groups that would stop: ads", "--force");
            shell.run("table", "drop", "clicks", "--force").succeeded();
            shell.run("put", "clicks", "c2", "cart").failedWith(ErrorCode.NOT_FOUND, "clicks");
            shell.run("table", "create", "clicks").succeeded();
            assertThat(shell.run("tail", "clicks", "--from", "earliest", "--until-now")
                            .succeeded())
                    .doesNotContain("home");
            assertThat(shell.run("tail", "clicks", "--group", "ads", "--join", "--until-now")
                            .exitCode())
                    .isNotZero();
        }
    }
}
