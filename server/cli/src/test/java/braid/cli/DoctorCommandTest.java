package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DoctorCommandTest {
    @Test
    void theDoctorFailsWithTheCauseEvenIfTheNodeThatItWasGivenIsTheDeadOne(@TempDir Path folder) {
        ClusterPlan twelveShards = ClusterPlan.of(3).withSettings(Map.of("cluster.shards", "12"));
        try (LocalCluster cluster = LocalCluster.up(folder, twelveShards)) {
            Shell shell = new Shell(cluster.address(0));
            assertThat(shell.run("doctor").succeeded())
                    .contains("3 nodes, 12 shards and 0 groups", "Nothing is held up");

            cluster.kill(0);

            Shell.Result text = shell.run("doctor");
            assertThat(text.exitCode()).isEqualTo(Braid.FAILED);
            assertThat(text.out()).contains("WARNING: node 0", cluster.address(0), "Remedy: Start it");
            assertThat(Shell.json(shell.run("doctor", "--json").out()).findValuesAsText("code"))
                    .contains("NODE_DOWN");
        }
    }
}
