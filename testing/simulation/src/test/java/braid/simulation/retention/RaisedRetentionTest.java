package braid.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.model.ClusterSettings;
import braid.protocol.AdminProtocol.SettingsChange;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Once a longer retention is set, nothing is deleted or passed over by the shorter one. */
class RaisedRetentionTest extends Story {
    private static final Duration SHORT = Duration.ofSeconds(30);

    @Test
    void nodesThatAreCutOffFromTheCatalogKeepWhatTheOldRetentionWouldRemove() {
        start(new Plan(6, 4, keeping(SHORT), SMALL), 40, 1);
        save(200, i -> "key" + i);
        cutOffFromTheCatalog();
        keepAll();
        pass(60);
        network.heal();
        awaitHealth();

        assertThat(changesFromEarliest()).isEqualTo(200);
    }

    @Test
    void nodesThatAreCutOffFromTheCatalogKeepWhatTheOldSizeLimitWouldRemove() {
        start(new Plan(6, 4, new Policy(SHORT, 60_000, Policy.DEFAULT.replaceAfter()), SMALL), 40, 1);
        cutOffFromTheCatalog();
        keepAll();
        for (int second = 0; second < 20; second++) {
            for (int i = 0; i < 40; i++) {
                writer.write(orders, keyIn(3), world.noise(500));
            }
            pass(1);
        }
        network.heal();
        awaitHealth();
        world.runUntil(writer::isDone);

        assertThat(changesFromEarliest()).isEqualTo(800);
    }

    @Test
    void theyTrimOnceTheyHearThatNothingHasChanged() {
        start(new Plan(6, 4, keeping(SHORT), SMALL), 40, 1);
        save(200, i -> "key" + i);
        cutOffFromTheCatalog();
        pass(60);
        network.heal();

        await(() -> sum(node -> node.counter("history_stored_bytes")) == 0);
    }

    @Test
    void earliestGivesWhatAnEarlierReaderPassedOverOnceItsTrimIsCalledOff() {
        start(new Plan(3, 1, keeping(Duration.ofMinutes(10)), SMALL), 40, 1);
        save(200, i -> "key" + i);
        pass(590);
        while (changesFromEarliest() == 200) {
            pass(1);
        }
        keepAll();

        assertThat(changesFromEarliest()).isEqualTo(200);
        pass(20);
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        assertThat(changesFromEarliest()).isEqualTo(200);
    }

    @Test
    void aRaiseThatARecoveryOfTheCatalogHasLostTrimsNothing() {
        start(new Plan(6, 4, keeping(SHORT), SMALL), 40, 1);
        List<SimNode> catalogs = cluster.replicasOf(-1);
        save(200, i -> keyIn(3));
        cutOffFromTheCatalog();
        keepAll();
        catalogs.forEach(node -> node.host.crash());
        catalogs.forEach(node -> network.blackHoleConnections(node.name()));
        pass(5);

        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), -1));

        assertKeptUntilTheRetentionIsGiven();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRaiseThatARestoreHasLostTrimsNothing(boolean ofFiles) {
        start(new Plan(6, 4, keeping(SHORT), SMALL), 40, 1);
        save(200, i -> keyIn(3));
        List<SimDisk.Image> backup =
                cluster.nodes.stream().map(node -> node.host.disk().copy()).toList();
        keepAll();

        if (ofFiles) {
            restore(backup, Duration.ZERO);
        } else {
            cluster.nodes.forEach(node -> node.host.kill());
            cluster.nodes.forEach(node -> node.host.disk().restore(backup.get(node.id())));
            cluster.nodes.forEach(SimNode::restart);
            awaitHealth();
            world.await(cluster.operator.admin().recordRestore());
        }

        assertKeptUntilTheRetentionIsGiven();
    }

    @Test
    void whileInDoubtAChangeThatLeavesALimitOutCountsAsKeepingLess() {
        start(new Plan(6, 4, keeping(SHORT), SMALL), 40, 1);
        save(200, i -> keyIn(3));
        restore(backUp(), Duration.ZERO);
        pass(60);

        SettingsChange other = preview(null, null, Duration.ofMinutes(30));

        assertThat(other.shortens()).isTrue();
        assertThat(other.changesTooOld()).isEqualTo(200);
        assertThat(preview(SHORT, null, null).shortens())
                .as("a table may have had a longer one of its own")
                .isTrue();
        world.await(cluster.operator.admin().changeSettings(other));
        await(() -> leaderOf(3).counter("history_stored_bytes") == 0);
    }

    @Test
    void settingsThatAnOperatorGaveBeforeTheBackupCanBeConfirmed() {
        start(new Plan(6, 4, keeping(SHORT), SMALL), 40, 1);
        long size = 1L << 30;
        world.await(cluster.operator.admin().changeSettings(preview(SHORT, size, null)));
        save(200, i -> keyIn(3));
        restore(backUp(), Duration.ZERO);

        assertThat(preview(SHORT, null, null).shortens()).isTrue();
        world.await(cluster.operator.admin().changeSettings(preview(SHORT, size, null)));

        await(() -> leaderOf(3).counter("history_stored_bytes") == 0);
    }

    private SettingsChange preview(@Nullable Duration retention, @Nullable Long size, @Nullable Duration replaceAfter) {
        return world.await(cluster.operator.admin().previewSettings(retention, size, replaceAfter));
    }

    private void assertKeptUntilTheRetentionIsGiven() {
        pass(60);
        assertThat(leaderOf(3).node().context().catalog().retentionMillis()).isEqualTo(SHORT.toMillis());
        assertThat(leaderOf(3).counter("history_stored_bytes")).isPositive();

        set(SHORT);
        await(() -> leaderOf(3).counter("history_stored_bytes") == 0);
    }

    private void cutOffFromTheCatalog() {
        List<SimNode> apart = cluster.replicasOf(3);
        assertThat(apart).doesNotContainAnyElementsOf(cluster.replicasOf(-1));
        apart.forEach(node -> cluster.replicasOf(-1).forEach(other -> network.cut(node.name(), other.name())));
    }

    private void keepAll() {
        set(Duration.ofDays(7));
    }

    private void set(Duration retention) {
        SettingsChange preview =
                world.await(cluster.operator.admin().previewSettings(retention, ClusterSettings.NO_SIZE_LIMIT, null));
        world.await(cluster.operator.admin().changeSettings(preview));
    }

    private int changesFromEarliest() {
        return read(ReadOptions.feed("orders").from(Start.earliest()).untilNow())
                .size();
    }
}
