package braid.control.tables;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.control.TestCluster;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.placement.TableRoom;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.shard.write.PartitionHeap;
import braid.testing.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableRoomTest {
    private static final long MIB = 1 << 20;

    @Test
    void aTableThatCouldTakeTheSmallestHeapByItselfIsRefused() {
        TestCluster cluster = TestCluster.of(3);
        restartWithHeap(cluster, 2, 128 * MIB);

        BraidException refusal = cluster.refusal(cluster.admin.createTable("wide", 4_000_000));
        assertThat(refusal.code()).isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(refusal).hasMessageContaining("128 MiB on node 2");
        for (int i = 0; i < 4; i++) {
            cluster.await(cluster.admin.createTable("sparse" + i, 400_000));
        }

        restartWithHeap(cluster, 2, 512 * MIB);
        cluster.await(cluster.admin.createTable("wide", 4_000_000));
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
    void firstWritesToPartitionsWaitOnceAHeapIsFullAndOthersGoOn() {
        TestCluster cluster = TestCluster.of(3);
        cluster.await(cluster.admin.createTable("wide", 1_000_000));
        cluster.await(cluster.admin.createTable("unwritten", 10));
        restartWithHeap(cluster, 2, 8 * MIB);
        List<CompletableFuture<?>> writes = new ArrayList<>();
        for (int key = 0; key < 40_000; key++) {
            writes.add(cluster.client.writer().put("wide", "key" + key, ""));
            if (key % 1_000 == 0) {
                cluster.runFor(100);
            }
        }
        cluster.runFor(3_000);

        assertThat(writes.stream().filter(CompletableFuture::isDone).count()).isBetween(27_000L, 31_000L);
        assertThat(cluster.status().healthy()).isFalse();
        assertThat(cluster.await(cluster.client.call(new Diagnose())).findings())
                .anySatisfy(finding -> {
                    assertThat(finding.ailment()).isEqualTo(Ailment.HEAP_TOO_SMALL);
                    assertThat(finding.subject()).isEqualTo("node 2");
                });
        SimHost other = cluster.world.host("other");
        BraidClient impatient = BraidClient.builder()
                .servers(TestCluster.address(0))
                .failOnFullDisk()
                .loop(other.loop(), other.network())
                .build();
        cluster.await(impatient.writer().put("wide", "key1", "again"));
        assertThat(cluster.refusal(impatient.writer().put("unwritten", "key", "")))
                .hasMessageContaining("heap of 8 MiB on node 2");

        restartWithHeap(cluster, 2, 64 * MIB);
        writes.forEach(cluster::await);
        assertThat(cluster.status().healthy()).isTrue();
    }

    @Test
    void aNodeIsGivenNoMoreReplicasThanItsHeapHoldsThePartitionsOf() {
        TestCluster cluster = TestCluster.of(6);
        cluster.await(cluster.admin.createTable("wide", 1_000_000));
        for (int part = 0; part < 20; part++) {
            cluster.write("wide", part + "-", 2_500);
        }
        restartWithHeap(cluster, 0, 8 * MIB);
        long most = 4 * MIB / PartitionHeap.PARTITION_BYTES;
        assertThat(cluster.node(0).shards().writtenPartitions()).isLessThan(most);

        IntStream.of(3, 4, 5).forEach(node -> cluster.await(cluster.admin.drain(node)));
        cluster.runFor(60_000);
        assertThat(cluster.node(0).shards().writtenPartitions()).isLessThan(most);
        assertThat(cluster.status().problems()).anyMatch(problem -> problem.startsWith(TableRoom.SHORTAGE));

        cluster.kill(0);
        cluster.host(0).setHeapBytes(64 * MIB);
        cluster.start(0);
        cluster.world.runUntil(
                () -> IntStream.of(3, 4, 5)
                        .allMatch(node -> cluster.node(node).shards().all().isEmpty()),
                Duration.ofMinutes(2));
    }

    private static void restartWithHeap(TestCluster cluster, int node, long bytes) {
        cluster.kill(node);
        cluster.host(node).setHeapBytes(bytes);
        cluster.start(node);
        cluster.runFor(2_000);
        cluster.awaitReady();
    }
}
