package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.BraidClient;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClosingTest {
    @Test
    void aProgramThatIgnoresItsFuturesStillHearsThatCloseGaveUpOnAWrite(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1))) {
            new Shell(cluster.servers()).run("table", "create", "orders").succeeded();
            BraidClient braid = BraidClient.builder()
                    .servers(cluster.servers())
                    .timeout(Duration.ofSeconds(3))
                    .build();
            braid.writer().put("orders", "order-17", "placed").join();
            cluster.kill(0);

            var unused = braid.writer().put("orders", "order-17", "paid");

            assertThatThrownBy(braid::close)
                    .isInstanceOfSatisfying(
                            BraidException.class, why -> assertThat(why.code()).isEqualTo(ErrorCode.CLOSED))
                    .hasMessageContaining("may or may not be saved");
            braid.close();
        }
    }
}
