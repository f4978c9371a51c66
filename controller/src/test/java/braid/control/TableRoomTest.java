package braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableRoomTest {
    private static final long MIB = 1 << 20;

    @Test
    void aTableMustFitInTheSmallestHeapWithAllItsPartitionsWritten() {
        TestCluster cluster = TestCluster.of(3);
        restartWithHeap(cluster, 2, 128 * MIB);

        BraidException refusal = cluster.refusal(cluster.admin.createTable("wide", 1_000_000));
        assertThat(refusal.code()).isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(refusal).hasMessageContaining("128 MiB on node 2").hasMessageContaining("room for 44");
        cluster.await(cluster.admin.createTable("first", 300_000));
        assertThat(cluster.refusal(cluster.admin.createTable("second", 300_000)).code())
                .isEqualTo(ErrorCode.TOO_LARGE);

        restartWithHeap(cluster, 2, 512 * MIB);
        cluster.await(cluster.admin.createTable("wide", 1_000_000));
    }

    @Test
    void theCatalogCountsAgainstTheHeapToo() {
        TestCluster cluster = TestCluster.of(3);
        restartWithHeap(cluster, 1, 32 * MIB);
        cluster.await(cluster.admin.createTable("stock", 100, "/", 0));
        List<String> prefixes = IntStream.range(0, 60)
                .mapToObj(i -> i + "/" + "x".repeat(16_000))
                .toList();

        assertThat(cluster.refusal(cluster.admin.createFeed("large", List.of("stock"), prefixes, 1)))
                .hasMessageContaining("no room for a larger catalog");
    }

    @Test
    void moreNodesHoldMorePartitionsAndMustThenStay() {
        TestCluster cluster = TestCluster.of(6);
        cluster.await(cluster.admin.createTable("wide", 5_900_000));

        cluster.await(cluster.admin.drain(5));
        assertThat(cluster.refusal(cluster.admin.drain(4))).hasMessageContaining("would not fit in the heap");
    }

    @Test
    void aNodeWhoseHeapFillsWithWrittenPartitionsIsNotHealthy() {
        TestCluster cluster = TestCluster.of(3);
        cluster.await(cluster.admin.createTable("wide", 1_000_000));
        restartWithHeap(cluster, 2, 8 * MIB);
        cluster.await(CompletableFuture.allOf(IntStream.range(0, 50_000)
                .mapToObj(key -> cluster.client.writer().put("wide", "key" + key, ""))
                .toArray(CompletableFuture<?>[]::new)));
        cluster.runFor(3_000);

        assertThat(cluster.status().healthy()).isFalse();
        assertThat(cluster.await(cluster.client.call(new Diagnose())).findings())
                .anySatisfy(finding -> {
                    assertThat(finding.ailment()).isEqualTo(Ailment.HEAP_TOO_SMALL);
                    assertThat(finding.subject()).isEqualTo("node 2");
                });
        restartWithHeap(cluster, 2, 64 * MIB);
        assertThat(cluster.status().healthy()).isTrue();
    }

    private static void restartWithHeap(TestCluster cluster, int node, long bytes) {
        cluster.kill(node);
        cluster.host(node).setHeapBytes(bytes);
        cluster.start(node);
        cluster.runFor(2_000);
        cluster.awaitReady();
    }
}
