package braid.control.settings;

import static braid.control.settings.ClusterRetentionTest.BRIEF;
import static braid.control.settings.ClusterRetentionTest.SMALL;
import static braid.control.settings.ClusterRetentionTest.WEEK;
import static braid.control.settings.ClusterRetentionTest.form;
import static braid.control.settings.ClusterRetentionTest.start;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Schema;
import braid.catalog.Schema.Card;
import braid.catalog.Schema.Member;
import braid.client.Admin;
import braid.config.NodeConfig.Policy;
import braid.control.TestCluster;
import braid.metadata.ControlProtocol.Delta;
import braid.metadata.ControlProtocol.Greeted;
import braid.metadata.ControlProtocol.Join;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.SettingsChange;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Finding;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Adopting, showing and changing the settings that the catalog keeps. */
class SettingsTest {
    private final TestCluster cluster = TestCluster.unstarted(3);
    private final Admin admin = cluster.admin;

    @Test
    void statusHasTheSettingsAndTheDoctorNamesAFileThatDiffers() {
        form(cluster, WEEK, Policy.DEFAULT, BRIEF);

        assertThat(cluster.status().settings()).isEqualTo(WEEK.asSettings());
        assertThat(findings()).singleElement().satisfies(finding -> {
            assertThat(finding.ailment()).isEqualTo(Ailment.SETTING_IGNORED);
            assertThat(finding.subject()).isEqualTo("node 2");
            assertThat(finding.cause()).contains("asks for retention = 10s", "has retention = 7d");
        });
    }

    @Test
    void filesRaiseTheRetentionOnlyIfAllAskAndNoCommandHasSetIt() {
        form(cluster, BRIEF, BRIEF, BRIEF);

        restart(0, WEEK);
        restart(1, WEEK);
        assertThat(cluster.awaitReady().settings()).isEqualTo(BRIEF.asSettings());
        restart(2, Policy.DEFAULT);
        assertThat(cluster.awaitReady().settings()).isEqualTo(Policy.DEFAULT.asSettings());

        cluster.await(admin.changeSettings(previewRetention(BRIEF.retention())));
        restart(2, WEEK);
        assertThat(cluster.awaitReady().settings()).isEqualTo(BRIEF.asSettings());
    }

    @Test
    void endingThePauseOfTrimsThatLongerFilesCauseCountsAsShortening() {
        form(cluster, Policy.DEFAULT, Policy.DEFAULT, Policy.DEFAULT);
        assertThat(cluster.await(admin.previewSettings(null, null, Duration.ofMinutes(1)))
                        .shortens())
                .isFalse();
        restart(0, WEEK);
        restart(1, WEEK);

        SettingsChange change = cluster.await(admin.previewSettings(null, null, Duration.ofMinutes(1)));

        assertThat(change.shortens()).isTrue();
        cluster.await(admin.changeSettings(change));
        assertThat(cluster.await(admin.previewSettings(null, null, Duration.ofMinutes(2)))
                        .shortens())
                .isFalse();
    }

    @Test
    void aPreviewCountsWhatAShorterRetentionThenRemoves() {
        List<String> old = form(cluster, WEEK, WEEK, WEEK);
        cluster.runFor(100_000);
        List<String> young = cluster.write("orders", "young", 50);

        SettingsChange change = previewRetention(Duration.ofSeconds(60));
        cluster.runFor(2_000);
        assertThat(change.shortens()).isTrue();
        assertThat(change.changesTooOld()).isEqualTo(old.size());
        assertThat(cluster.readAll("orders")).hasSize(old.size() + young.size());

        cluster.await(admin.changeSettings(change));
        cluster.runFor(50_000);
        assertThat(cluster.readAll("orders")).containsAll(young).hasSizeLessThan(old.size());
        cluster.runFor(30_000);
        assertThat(cluster.readAll("orders")).isEmpty();
    }

    @Test
    void aSizeLimitShortensAndItsRemovalDoesNot() {
        form(cluster, WEEK, WEEK, WEEK);

        SettingsChange limit = cluster.await(admin.previewSettings(null, 1_000L, null));
        assertThat(limit.shortens()).isTrue();
        assertThat(limit.bytesOverSize()).isPositive();
        assertThat(limit.after()).isEqualTo(SMALL.asSettings());

        cluster.await(admin.changeSettings(limit));
        assertThat(cluster.await(admin.previewSettings(null, 0L, null)).shortens())
                .isFalse();
    }

    @Test
    void aLateRepeatDoesNotUndoANewerChange() {
        form(cluster, WEEK, WEEK, WEEK);
        SettingsChange shorter = previewRetention(Duration.ofHours(1));
        cluster.await(admin.changeSettings(shorter));
        cluster.await(admin.changeSettings(shorter));
        cluster.await(admin.changeSettings(previewRetention(Duration.ofDays(30))));

        assertThat(cluster.refusal(admin.changeSettings(shorter)).code()).isEqualTo(ErrorCode.CONFLICT);
        assertThat(cluster.refusal(admin.previewSettings(Duration.ZERO, null, null))
                        .code())
                .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void aNodeThatHasNotHeardOfALiftedLimitTrimsNothing() {
        Policy limited = new Policy(WEEK.retention(), 100_000, WEEK.replaceAfter());
        form(cluster, limited, limited, limited);
        start(cluster, 3, limited);
        cluster.awaitStatus(status -> status.healthy()
                && status.nodes().size() == 4
                && status.nodes().get(3).replicas() > 0);
        cluster.await(admin.createTable("later", 48));
        cluster.runFor(1_000);
        cluster.kill(3);
        cluster.await(admin.changeSettings(cluster.await(admin.previewSettings(null, 0L, null))));
        List<String> keys = IntStream.range(0, 30)
                .mapToObj(round -> cluster.writeNoise("later", 1_000))
                .flatMap(List::stream)
                .toList();

        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (!to.equals("db3") || !(envelope.message() instanceof Delta || envelope.message() instanceof Greeted)) {
                forward.accept(envelope, 0);
            }
        });
        start(cluster, 3, limited);
        cluster.runFor(20_000);
        assertThat(cluster.copy(3).settings()).isEqualTo(limited.asSettings());
        cluster.world.network().intercept(null);
        cluster.runFor(2_000);

        assertThat(cluster.readAll("later")).hasSameSizeAs(keys);
    }

    @Test
    void aClusterWithoutSettingsAdoptsThemFromAMajorityOfEachShard() {
        List<String> keys = form(cluster, WEEK, WEEK, WEEK);
        start(cluster, 3, BRIEF);
        cluster.awaitStatus(status -> status.healthy() && status.nodes().size() == 4);
        stopWithoutSettings(4);

        start(cluster, 0, BRIEF);
        start(cluster, 1, WEEK);
        start(cluster, 2, BRIEF);
        cluster.runFor(30_000);

        assertThat(cluster.status().settings()).isEqualTo(WEEK.asSettings());
        start(cluster, 3, BRIEF);
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void theFileOfTheLastNodeToBeUpgradedCountsToo() {
        // The catalog's leader records its own file again before it stops, and that may be adopted.
        form(cluster, Policy.DEFAULT, Policy.DEFAULT, Policy.DEFAULT);
        start(cluster, 3, WEEK);
        cluster.awaitStatus(status -> status.healthy() && status.nodes().size() == 4);
        stopWithoutSettings(4);
        IntStream.range(0, 3).forEach(node -> start(cluster, node, Policy.DEFAULT));
        cluster.runFor(10_000);
        assertThat(cluster.status().settings()).isEqualTo(Policy.DEFAULT.asSettings());

        start(cluster, 3, WEEK);

        assertThat(cluster.awaitReady().settings()).isEqualTo(WEEK.asSettings());
    }

    @Test
    void aSizeLimitIsNotAdoptedWhileANodeThatMayHaveNoneIsDown() {
        List<String> keys = form(cluster, WEEK, WEEK, WEEK);
        start(cluster, 3, WEEK);
        cluster.awaitStatus(status -> status.healthy()
                && status.nodes().size() == 4
                && status.nodes().get(3).replicas() > 0);
        stopWithoutSettings(4);

        IntStream.range(0, 3).forEach(node -> start(cluster, node, SMALL));
        cluster.runFor(30_000);
        assertThat(findings()).extracting(Finding::ailment).contains(Ailment.NO_RETENTION);

        start(cluster, 3, WEEK);
        assertThat(cluster.awaitReady().settings()).isEqualTo(WEEK.asSettings());
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    /** Leaves the catalog as the releases did that kept no settings in it. */
    private void stopWithoutSettings(int nodes) {
        int leader = cluster.status().shards().get(0).leader();
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (!(envelope.message() instanceof Join)) {
                forward.accept(envelope, 0);
            }
        });
        cluster.await(cluster.node(leader).control().editor().edit(draft -> {
            draft.remove(Schema.SETTINGS, "");
            for (Member member : cluster.copy(leader).members()) {
                Card card = member.card();
                draft.put(new Member(new Card(card.node(), card.address(), card.zone(), "", ""), member.duty(), false));
            }
        }));
        cluster.runFor(1_000);
        assertThat(cluster.status().settings()).isNull();
        cluster.kill(IntStream.range(0, nodes).toArray());
        cluster.world.network().intercept(null);
    }

    private void restart(int node, Policy file) {
        cluster.kill(node);
        start(cluster, node, file);
        cluster.runFor(5_000);
    }

    private SettingsChange previewRetention(Duration retention) {
        return cluster.await(admin.previewSettings(retention, null, null));
    }

    private List<Finding> findings() {
        return cluster.await(cluster.client.call(new Diagnose())).findings();
    }
}
