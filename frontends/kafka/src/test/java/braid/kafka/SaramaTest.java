package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Start;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** sarama goes to a partition's end, without a word, if it finds its group's offset outside the partition. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SaramaTest {
    private TestCluster cluster;
    private Path buildCache;

    @BeforeAll
    void start(@TempDir Path folder) {
        buildCache = folder.resolve("go");
        cluster = new TestCluster(folder, Map.of("cluster.shards", "1"));
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void groupWithAnExpiredOffsetGetsAnErrorUntilItIsMoved() throws Exception {
        cluster.createTable("orders", 1);
        cluster.write("orders", 0, 100);
        commit("orders", 10);
        setRetention(Duration.ofSeconds(1));
        var oldest = new FindOffset(
                cluster.braid.await(cluster.braid.describe("orders")).id(), 0, Goal.OFFSET, 99);
        TestCluster.await(
                "the trim",
                () -> cluster.braid
                        .call(oldest)
                        .handle((found, refusal) -> found == null)
                        .join());
        setRetention(Duration.ofDays(1));
        cluster.braid.await(cluster.braid.writer().put("orders", "k", "kept"));

        for (int start = 0; start < 2; start++) {
            assertThat(read("orders"))
                    .singleElement()
                    .asString()
                    .contains("error:", "not authorized to access this topic");
        }

        cluster.braid.await(cluster.braid.groups().seek("orders", Start.earliest()));
        cluster.braid.await(cluster.braid.writer().put("orders", "k", "last"));
        assertThat(read("orders")).containsExactly("kept", "last");
    }

    @Test
    void groupOfADroppedFeedReadsTheNextOfItsNameFromTheBeginning() throws Exception {
        cluster.createTable("stock", 1);
        cluster.write("stock", 0, 1);
        cluster.braid.await(cluster.braid.admin().createFeed("again", List.of("stock"), 1));
        commit("again", 1);
        cluster.braid.await(cluster.braid.admin().dropFeed("again"));
        cluster.braid.await(cluster.braid.admin().createFeed("again", List.of("stock"), 1));
        cluster.braid.await(cluster.braid.writer().put("stock", "k", "last"));

        assertThat(read("again")).containsExactly("0", "last");
    }

    @Test
    void groupWithDefaultSettingsCommits() throws Exception {
        cluster.createTable("mail", 1);
        commit("mail", 0);
        cluster.write("mail", 0, 1);
        cluster.braid.await(cluster.braid.writer().put("mail", "k", "last"));
        assertThat(read("mail")).containsExactly("0", "last");

        cluster.braid.await(cluster.braid.writer().put("mail", "k", "last"));
        assertThat(read("mail")).containsExactly("last");
        assertThat(cluster.nodes.running()).noneMatch(node -> cluster.hasLogged(node, "a bug in Braid"));
    }

    @Test
    void groupStartsWhereItWasDeclared() throws Exception {
        cluster.createTable("bills", 1);
        cluster.write("bills", 0, 2);
        cluster.braid.await(cluster.braid.groups().declare("bills", "bills", Start.latest()));
        cluster.write("bills", 2, 3);
        cluster.braid.await(cluster.braid.writer().put("bills", "k", "last"));

        assertThat(read("bills")).containsExactly("2", "last");
    }

    private void setRetention(Duration retention) {
        var admin = cluster.braid.admin();
        cluster.braid.await(admin.previewSettings(retention, null, null).thenCompose(admin::changeSettings));
    }

    /** Each group is named after its topic. */
    private void commit(String topic, long offset) {
        try (var consumer = cluster.consumer("group.id", topic)) {
            consumer.commitSync(Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset)));
        }
    }

    private List<String> read(String topic) throws Exception {
        return Finished.run(
                        Programs.go(buildCache, "run", "src/test/clients/member.go", cluster.servers(), topic, topic))
                .output()
                .lines()
                .toList();
    }
}
