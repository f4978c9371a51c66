package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class TrimNoticeCommandTest {
    private static final String NOTICE = "Retention has removed older changes of 'customers'";

    @Test
    void everyCommandThatStartsAtTheEarliestSaysThatChangesHaveExpired(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster =
                LocalCluster.up(folder, ClusterPlan.of(1).withSettings(Map.of("retention", "2s")))) {
            Shell shell = new Shell(cluster.servers());
            shell.run("table", "create", "customers").succeeded();
            shell.run("put", "customers", "ann", "old").succeeded();
            while (!shell.run("tail", "customers", "--until-now").succeeded().isEmpty()) {
                Thread.sleep(200);
            }
            shell.run("table", "create", "later").succeeded();

            assertOnlyTheNotice(shell.run("tail", "customers", "--until-now", "--json"));
            assertThat(shell.run("tail", "later", "--until-now").err()).isEmpty();
            assertOnlyTheNotice(
                    shell.run("tail", "customers", "--group", "late", "--join", "--from", "earliest", "--until-now"));

            assertThat(shell.run("group", "seek", "late", "--to", "earliest").succeeded())
                    .contains(NOTICE, "Nothing has changed");
            shell.run("group", "seek", "late", "--to", "earliest", "--force").succeeded();
            assertThat(shell.run("group", "show", "late").succeeded()).contains(NOTICE);
            assertOnlyTheNotice(shell.run("tail", "customers", "--group", "late", "--until-now"));
            assertThat(shell.run("group", "declare", "billing", "--feed", "customers", "--start", "earliest")
                            .succeeded())
                    .contains(NOTICE);
        }
    }

    private static void assertOnlyTheNotice(Shell.Result result) {
        assertThat(result.exitCode()).isZero();
        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains(NOTICE).hasLineCount(1);
    }
}
