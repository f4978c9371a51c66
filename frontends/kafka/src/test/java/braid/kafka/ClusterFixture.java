package braid.kafka;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** One cluster for all the tests of a class. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
public abstract class ClusterFixture {
    public TestCluster cluster;

    @BeforeAll
    void start(@TempDir Path folder) {
        cluster = new TestCluster(folder);
    }

    @AfterAll
    void stop() {
        cluster.close();
    }
}
