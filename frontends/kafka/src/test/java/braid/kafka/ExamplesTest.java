package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
        assertThat(Files.readString(Path.of("../../docs/kafka.md"))).contains(Files.readString(Path.of(source)));
        int before = cluster.readAll("orders").size();
        assertThat(Finished.run(command).output()).endsWith("order-17 paid\n");
        assertThat(cluster.readAll("orders")).hasSize(before + 1);
    }
}
