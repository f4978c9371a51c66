package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.authority.Authority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A secured cluster for a class's tests, and the files of another that has the same host. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
@SuppressWarnings("NullAway.Init") // Set before all tests.
abstract class SecuredFixture {
    SecuredCluster cluster;
    Authority foreign;

    @BeforeAll
    void start(@TempDir Path folder) {
        cluster = new SecuredCluster(folder.resolve("cluster"));
        foreign = new Authority(folder.resolve("foreign"));
        foreign.provide(List.of("127.0.0.1"), List.of());
    }

    @AfterAll
    void stopAndFindNoSecretInTheLogs() throws IOException {
        cluster.close();
        for (int node = 0; node < cluster.nodes.size(); node++) {
            assertThat(Files.readString(cluster.nodes.log(node))).doesNotContainPattern("braid_[0-9a-f]|ERROR");
        }
    }
}
