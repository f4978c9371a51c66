package braid.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.model.Dates;
import braid.model.Stamps;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.shard.time.DateProtocol.SpreadShifts;
import braid.wire.Bytes;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes that a recovery gave up return with nothing that speaks against it, and need no operator. */
class ReturnAfterRecoveryTest {
    private TestCluster cluster;

    @Test
    void aSettingThatChangedAfterASecondRecoveryStopsNobody() {
        cluster = TestCluster.of(3);
        for (int days = 2; days <= 3; days++) {
            cluster.runFor(2_000);
            cluster.kill(0, 1);
            cluster.runFor(4_000);
            var admin = cluster.connect(2).admin();
            cluster.await(ForcedRecovery.ofAll(admin));
            cluster.await(
                    admin.previewSettings(Duration.ofDays(days), null, null).thenCompose(admin::changeSettings));

            start(0, 1);

            assertThat(cluster.refusals).isEmpty();
            cluster.awaitStatus(ClusterStatus::healthy);
        }
    }

    @Test
    void aTakeoverIsCalledOffIfTheOldMajorityWasFirst() {
        cluster = TestCluster.of(6);
        cluster.await(cluster.admin.createTable("orders", 48));
        List<String> early = cluster.write("orders", "early", 100);
        cluster.kill(3, 4);
        cluster.runFor(4_000);
        var interrupted = ForcedRecovery.ofAll(cluster.admin);
        cluster.world.runUntil(() -> !cluster.copy(0).all(Schema.TAKEOVER, "").isEmpty());
        cluster.kill(5);
        cluster.runFor(500);
        cluster.kill(0, 1, 2);
        cluster.world.runUntil(interrupted::isDone);

        start(3, 4, 5);
        start(0);
        start(1, 2);

        cluster.awaitStatus(ClusterStatus::healthy);
        assertThat(cluster.refusals).isEmpty();
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(early);
    }

    @Test
    void aCatalogThatWasRecoveredFromBeforeItHadShardsAcceptsTheirRecovery() {
        cluster = TestCluster.unstarted(6);
        IntStream.range(0, 6).forEach(cluster::start);
        var unused = cluster.admin.initCluster();
        cluster.world.runUntil(() -> cluster.host(3).disk().list("catalog").contains("catalog"));
        Bytes firstCopy = cluster.readFile(3, "catalog");
        cluster.awaitReady();
        cluster.runFor(1_000);
        cluster.kill(0, 1, 2, 3, 4, 5);
        cluster.host(3).restart();
        cluster.writeFile(3, "catalog", firstCopy);
        start(3);
        assertThat(cluster.copy(3).foundingShards()).isZero();
        try (var operator = cluster.connect(3)) {
            cluster.await(ForcedRecovery.ofAll(operator.admin()));
            // A shard's leader sends this if all clocks have gone back.
            long dayAhead = Stamps.ofMillis(cluster.host(3).loop().wallMicros() / 1000 + 86_400_000);
            cluster.copy(3).hearOf(List.of(new Dates.Shift(dayAhead, 86_400_000)));
            var spread = cluster.node(3).context().leaders().call(new SpreadShifts());
            cluster.refusal(operator.admin().createTable("orders", 48));
            cluster.await(spread);
        }
        cluster.kill(3);
        start(0, 1, 2, 4);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));

        start(5);
        start(3);

        cluster.awaitStatus(ClusterStatus::healthy);
    }

    @Test
    void thePreviewOfASecondRecoveryShowsNoTimeInTheFuture() {
        cluster = TestCluster.of(3);
        for (int recovery = 0; recovery < 3; recovery++) {
            cluster.runFor(2_000);
            cluster.kill(0, 1);
            cluster.runFor(4_000);

            Instant now = Instant.ofEpochMilli(cluster.host(2).loop().wallMicros() / 1000);
            assertThat(cluster.await(ForcedRecovery.ofAll(cluster.connect(2).admin())))
                    .filteredOn(step -> step.shard() == Catalog.SHARD)
                    .singleElement()
                    .satisfies(step -> assertThat(step.time()).isBetween(now.minusSeconds(600), now));
            start(0, 1);
            cluster.awaitStatus(ClusterStatus::healthy);
        }
    }

    private void start(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
        cluster.runFor(15_000);
    }
}
