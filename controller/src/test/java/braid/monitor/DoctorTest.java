package braid.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import braid.client.GroupWorker;
import braid.client.Start;
import braid.host.Disk;
import braid.model.Limits;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.Severity;
import braid.testing.SimDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each fault is named with its remedy, and the finding goes once the remedy is applied. */
final class DoctorTest {
    @Test
    void aBusyClusterAndAQuietOneAreBothWell() {
        Ward ward = new Ward(3);
        ward.work(ward.hire("search", "indexer", 0, 1, 2, 3));
        ward.write(500);
        assertThat(ward.findings()).isEmpty();

        ward.runFor(300); // The checkpoints may now be older than the retention, but nothing waits behind them.
        assertThat(ward.findings()).isEmpty();
    }

    @Test
    void aDeadNodeIsNamedOnceAndNotForEachOfItsShards() {
        Ward ward = new Ward(3);
        ward.host(0).kill();
        ward.runFor(3);

        Finding finding = ward.only(Ailment.NODE_DOWN);
        assertThat(finding.subject()).isEqualTo("node 0");
        assertThat(finding.cause()).contains("db0:1", "12 shards");
        assertThat(finding.remedy()).startsWith("Start it");

        ward.start(0);
        ward.runFor(5);
        assertThat(ward.findings()).isEmpty();
    }

    @Test
    void shardsWithoutAMajorityComeFirstWithTheNodesToStartAndTheStreamsThatWait() {
        Ward ward = new Ward(6);
        ward.work(ward.hire("search", "indexer", 0, 1, 2, 3));
        ward.write(100);
        ward.host(3).kill();
        ward.host(4).kill();
        ward.runFor(5);

        List<Finding> findings = ward.findings();
        assertThat(findings)
                .extracting(Finding::ailment, Finding::subject)
                .containsExactly(
                        tuple(Ailment.NO_MAJORITY, "shards 6-11"),
                        tuple(Ailment.NODE_DOWN, "node 3"),
                        tuple(Ailment.NODE_DOWN, "node 4"),
                        tuple(Ailment.LAG_UNKNOWN, "group search"));
        assertThat(findings.get(0).cause()).contains("nodes 3, 4", "streams 2, 3 of changes");
        assertThat(findings.get(0).remedy()).contains("Start nodes 3, 4", "braid cluster recover all");

        ward.start(3);
        ward.start(4);
        ward.runFor(10);
        assertThat(ward.findings()).isEmpty();
    }

    @Test
    void theLastNodeStillAnswersWithoutTheCatalog() {
        Ward ward = new Ward(3);
        ward.host(0).kill();
        ward.host(1).kill();
        ward.runFor(5);

        Finding finding = ward.findings().get(0);
        assertThat(finding.subject()).isEqualTo("the catalog and shards 0-11");
        assertThat(finding.remedy()).contains("Start nodes 0, 1");
    }

    @Test
    void aDiskIsNamedWhenItIsLowAndWhenItIsFull() {
        Ward ward = new Ward(3);
        ward.host(1).disk().fill(1 << 20);
        assertThat(ward.only(Ailment.DISK_LOW).subject()).isEqualTo("node 1");

        ward.host(1).disk().fill(0);
        for (int i = 0; i < 200 && ward.findings().get(0).ailment() == Ailment.DISK_LOW; i++) {
            ward.world.await(ward.client.writer().put("orders", "key" + i, ward.world.noise(500_000)));
        }
        ward.runFor(5);
        Finding finding = ward.only(Ailment.DISK_FULL);
        assertThat(finding.subject()).isEqualTo("node 1");
        assertThat(finding.remedy()).contains("Free some space", "braid node drain 1");

        ward.host(1).disk().makeRoom();
        ward.runFor(20);
        assertThat(ward.findings()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void hungDisksAreNamedAndNoRecoveryIsProposed(int nodes) {
        Ward ward = new Ward(3);
        IntStream.range(0, nodes).forEach(node -> ward.host(node).disk().setStalled(true));
        var write = ward.client.writer().put("orders", "key", "value");
        ward.runFor(15);

        assertThat(ward.findings())
                .anyMatch(finding -> finding.ailment() == Ailment.DISK_HUNG)
                .noneMatch(finding -> finding.remedy().contains("recover all"));

        IntStream.range(0, nodes).forEach(node -> ward.host(node).disk().setStalled(false));
        ward.world.await(write);
        ward.runFor(60);
        assertThat(ward.findings()).isEmpty();
    }

    @Test
    void aHeldHandOffIsBlamedOnTheWorkerOfTheGivingStream() {
        Ward ward = new Ward(3);
        ward.work(ward.hire("billing", "biller", 0, 1, 2, 3));
        ward.work(ward.hire("search", "quick", 0, 2, 3));
        GroupWorker stuck = ward.hire("search", "stuck", 1);
        ward.write(500);
        ward.world.await(ward.client.admin().reshape("changes", new Shape.Share(1, 50, 2)));
        ward.write(500);
        ward.runFor(10);

        Finding finding = ward.only(Ailment.HAND_OFF_HELD);
        assertThat(finding.severity()).isEqualTo(Severity.WARNING);
        assertThat(finding.subject()).isEqualTo("group search");
        assertThat(finding.cause()).contains("holds stream 2 of changes", "processed stream 1 ", "worker stuck");
        assertThat(finding.remedy()).contains("worker stuck").doesNotContain("quick");

        ward.work(stuck);
        ward.runFor(5);
        assertThat(ward.findings()).isEmpty();
    }

    @Test
    void aGroupThatHasStoppedIsBehindThenNearExpiryThenExpired() {
        Ward ward = aMinuteAfterAGroupStopped("search", 300);
        assertThat(ward.only(Ailment.GROUP_BEHIND).cause()).contains("300 changes and 60 s behind", "no worker");

        ward.runFor(100);
        Finding finding = ward.only(Ailment.GROUP_NEAR_EXPIRY);
        assertThat(finding.subject()).isEqualTo("group search");
        assertThat(finding.cause()).containsPattern("not processed in (39|40) s");
        assertThat(finding.remedy()).contains("Start the group's workers", "raise retention");

        ward.runFor(150);
        assertThat(ward.only(Ailment.GROUP_EXPIRED).remedy()).contains("braid group seek search --to earliest");
    }

    @Test
    void aRaisedRetentionEndsTheAlarmThoughHistoryHasBeenTrimmed() {
        Ward ward = new Ward(3);
        ward.write(300);
        ward.runFor(250);
        ward.world.await(ward.hire("search", "worker", 0, 1, 2, 3).leave());
        ward.write(300);
        ward.runFor(160);
        ward.only(Ailment.GROUP_NEAR_EXPIRY);

        ward.world.await(ward.client
                .admin()
                .previewSettings(Duration.ofDays(1), null, null)
                .thenCompose(ward.client.admin()::changeSettings));
        ward.runFor(200);

        assertThat(ward.findings())
                .extracting(Finding::ailment)
                .containsExactly(Ailment.GROUP_BEHIND, Ailment.SETTING_IGNORED);
    }

    @Test
    void theAlarmOfASizeLimitDoesNotReturnWithARestartOnceThatIsRaised() {
        Ward ward = new Ward(3);
        limitSize(ward, 4L << 20);
        for (int i = 0; i < 30; i++) {
            ward.world.await(ward.client.writer().put("orders", "key0", ward.world.noise(500_000)));
            ward.runFor(1);
        }
        ward.runFor(10);
        GroupWorker worker = ward.work(ward.hire("search", "worker", 0, 1, 2, 3));
        ward.runFor(5);
        ward.world.await(worker.leave());
        ward.write(1);
        ward.runFor(600);
        assertThat(ward.findings()).extracting(Finding::ailment).contains(Ailment.GROUP_NEAR_EXPIRY);

        limitSize(ward, 1L << 40);
        for (int node = 0; node < 3; node++) {
            ward.host(node).kill();
            ward.start(node);
        }
        ward.runFor(20);

        assertThat(ward.findings())
                .extracting(Finding::ailment)
                .containsExactly(Ailment.GROUP_BEHIND, Ailment.SETTING_IGNORED);
    }

    private static void limitSize(Ward ward, long bytes) {
        ward.world.await(ward.client
                .admin()
                .previewSettings(Duration.ofDays(1), bytes, null)
                .thenCompose(ward.client.admin()::changeSettings));
    }

    @Test
    void aGroupsNameStaysOneWordInTheCommandsOfARemedy() {
        Ward ward = aMinuteAfterAGroupStopped("Bob's $(x) é", 1);
        assertThat(ward.only(Ailment.GROUP_BEHIND).remedy()).contains("braid group drop Bob\\'s\\ \\$\\(x\\)\\ é'");
    }

    @Test
    void aClusterThatLacksAFounderSaysSo() {
        Finding finding = Ward.unformed(3).findings().get(0);
        assertThat(finding.ailment()).isEqualTo(Ailment.NOT_FORMED);
        assertThat(finding.cause()).contains("founders");
    }

    @Test
    void aClusterThatLacksANodeSaysSo() {
        Ward ward = Ward.unformed(4);
        Finding finding = ward.findings().get(0);
        assertThat(finding.ailment()).isEqualTo(Ailment.NOT_FORMED);
        assertThat(finding.cause()).contains("4");

        ward.start(3);
        ward.runFor(10);
        assertThat(ward.only(Ailment.NOT_FORMED).cause()).contains("braid cluster init");

        ward.world.await(ward.client.admin().initCluster());
        ward.runFor(10);
        assertThat(ward.findings()).isEmpty();
    }

    @Test
    void aReplicaThatIsCutOffFromItsLeadersIsANote() {
        Ward ward = new Ward(3);
        ward.world.network().cut("db1", "db2");
        ward.runFor(5);

        assertThat(ward.findingsThrough(0)).isNotEmpty().allSatisfy(finding -> {
            assertThat(finding.ailment()).isEqualTo(Ailment.SHORT_OF_A_COPY);
            assertThat(finding.severity()).isEqualTo(Severity.NOTE);
            assertThat(finding.cause())
                    .startsWith(
                            switch (finding.subject()) {
                                case "shards 4-7" -> "The copy on node 2 ";
                                case "shards 8-11" -> "The copy on node 1 ";
                                default -> "The copy on nodes 1, 2 ";
                            });
        });

        ward.world.network().heal();
        ward.runFor(5);
        assertThat(ward.findings()).isEmpty();
    }

    @Test
    void aNodeThatIsCutOffSaysThatItMayBeTheOne() {
        Ward ward = new Ward(3);
        List.of("db1", "db2").forEach(other -> ward.world.network().cut("db0", other));
        ward.runFor(10);

        assertThat(ward.findingsThrough(0))
                .filteredOn(finding -> finding.ailment() == Ailment.NO_MAJORITY)
                .isNotEmpty()
                .allMatch(finding -> finding.remedy().contains("may be the one that is cut off"));
    }

    @Test
    void aNodeThatSendsItsClientsAwayIsNamed() {
        Ward ward = new Ward(6);
        List.of("db0", "db1", "db2").forEach(other -> ward.world.network().cut("db3", other));
        var unused = ward.through(3).writer().put("orders", "key", "v");
        ward.runFor(30);

        assertThat(ward.findingsThrough(4))
                .anyMatch(finding ->
                        finding.subject().equals("node 3") && finding.cause().contains("sends its clients away"));
    }

    @Test
    void damageThatNoReplicaCanRepairIsNamed() throws IOException {
        Ward ward = new Ward(3);
        ward.world.await(ward.client.writer().put("orders", "key", ward.world.noise(Limits.VALUE_BYTES)));
        ward.runFor(5);
        for (int node = 0; node < 3; node++) {
            SimDisk disk = ward.host(node).disk();
            String name = disk.list("history.").get(0);
            try (Disk.File file = disk.open(name)) {
                disk.flipBit(name, file.size() / 2);
            }
        }
        ward.runFor(60);

        assertThat(ward.findings()).hasSize(3).allSatisfy(finding -> {
            assertThat(finding.ailment()).isEqualTo(Ailment.HISTORY_DAMAGED);
            assertThat(finding.cause()).containsPattern("history of shard \\d+ has failed");
        });
    }

    @Test
    void aWrongClockIsNamed() {
        Ward ward = new Ward(3);
        ward.host(2).setClockOffset(Duration.ofMinutes(-1));

        Finding finding = ward.only(Ailment.CLOCK_SKEW);
        assertThat(finding.subject()).isEqualTo("node 2");
        assertThat(finding.cause()).contains("behind");
    }

    @Test
    void aGroupIsExpiredThoughTheRetentionThatTrimmedItsChangesHasBeenRaisedAgain() {
        Ward ward = new Ward(3);
        ward.write(300);
        ward.world.await(ward.client.groups().checkpoints("search", "changes", Start.latest()));
        ward.write(300);
        ward.runFor(35);
        ward.only(Ailment.GROUP_BEHIND);

        for (Duration retention : List.of(Duration.ofSeconds(10), Duration.ofDays(1))) {
            var admin = ward.client.admin();
            ward.world.await(admin.changeSettings(ward.world.await(admin.previewSettings(retention, null, null))));
            ward.runFor(40);
        }

        assertThat(ward.findings()).map(Finding::ailment).contains(Ailment.GROUP_EXPIRED);
    }

    private static Ward aMinuteAfterAGroupStopped(String group, int changesMissed) {
        Ward ward = new Ward(3);
        GroupWorker worker = ward.work(ward.hire(group, "indexer", 0, 1, 2, 3));
        ward.world.await(worker.leave());
        ward.write(changesMissed);
        ward.runFor(60);
        return ward;
    }
}
