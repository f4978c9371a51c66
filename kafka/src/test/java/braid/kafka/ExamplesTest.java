package braid.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The programs that the manual shows. */
class ExamplesTest extends ClusterFixture {
    @BeforeAll
    void createOrders() {
        cluster.createTable("orders", 4);
    }

    @Test
    void python() throws Exception {
        check("examples/example.py", Programs.python("examples/example.py", cluster.servers()));
    }

    @Test
    void node() throws Exception {
        check("examples/example.js", Programs.node("examples/example.js", cluster.servers()));
    }

    @Test
    void java() throws Exception {
        check("examples/Example.java", Programs.java("examples/Example.java", cluster.servers()));
    }

    private void check(String source, List<String> command) throws Exception {
        assertThat(Files.readString(Path.of("../docs/kafka.md"))).contains(Files.readString(Path.of(source)));
        int before = cluster.readAll("orders").size();
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        try {
            assertThat(process.waitFor(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();
            assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                    .endsWith("order-17 paid\n");
            assertThat(cluster.readAll("orders")).hasSize(before + 1);
        } finally {
            process.destroyForcibly();
        }
    }
}
