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
        assertThat(Files.readString(Path.of("../../docs/kafka.md")))
                .contains(Files.readString(Path.of("examples/example.py")));
        check(Programs.python("examples/example.py", cluster.servers()));
    }

    @Test
    void node() throws Exception {
        check(Programs.node("examples/example.js", cluster.servers()));
    }

    @Test
    void java() throws Exception {
        check(Programs.java("examples/Example.java", cluster.servers()));
    }

    private void check(List<String> command) throws Exception {

        int before = cluster.readAll("orders").size();
        assertThat(Finished.run(command).output()).endsWith("order-17 paid\n");
        assertThat(cluster.readAll("orders")).hasSize(before + 1);
    }
}
