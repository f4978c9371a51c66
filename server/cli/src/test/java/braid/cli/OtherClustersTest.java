package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
final class OtherClustersTest {
    @Test
    void aBadFileOfAnotherClusterOnTheMachineFailsNoCommand(@TempDir Path folder) throws IOException {
        try (LocalCluster other = LocalCluster.up(folder.resolve("other"), ClusterPlan.of(1));
                LocalCluster own = LocalCluster.up(folder.resolve("own"), ClusterPlan.of(1))) {
            Files.writeString(
                    other.folder().resolve("node0/braid.conf"), "retension = 1h\n", StandardOpenOption.APPEND);

            assertThat(LocalCluster.runningAt("127.0.0.1:1")).isEmpty();
            assertThat(new Shell(own.address(0))
                            .run("cluster", "status", "--json")
                            .succeeded())
                    .contains(own.dataDir(0).toString());
        }
    }
}
