package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TlsWithoutNativeCodeTest {
    /** No native code can be unpacked into a file, as none can be loaded from a folder that is mounted noexec. */
    @Test
    void nodesThatCannotLoadBoringSslServeAndSayWhyTheyAreSlower(@TempDir Path folder) throws IOException {
        Path noFolder = Files.createFile(folder.resolve("tmp"));
        ClusterPlan plan = ClusterPlan.of(3)
                .withSecurity(true)
                .withJavaOptions(List.of("-Djava.io.tmpdir=" + noFolder, "-Dio.netty.native.workdir=" + noFolder));
        try (LocalCluster nodes = LocalCluster.up(folder.resolve("cluster"), plan);
                BraidClient client = BraidClient.builder()
                        .servers(nodes.servers())
                        .credentials(nodes.credentials())
                        .timeout(SecuredCluster.PATIENCE)
                        .build()) {
            client.await(client.admin().createTable("orders", 20));
            client.await(client.writer().put("orders", "order-1", "placed".repeat(50_000)));

            assertThat(nodes.log(0)).content().contains("BoringSSL did not load", "io.netty.native.workdir");
        }
    }
}
