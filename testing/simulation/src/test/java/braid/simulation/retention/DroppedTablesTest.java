package braid.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Admin;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.TableRetention;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Finding;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What becomes of a dropped table's groups, and of a drop or a retention that a restore undoes. */
class DroppedTablesTest extends Story {
    private static final Duration DAY = Policy.DEFAULT.retention();

    @Test
    void aGroupStaysAndItsWorkersGetAnErrorAlsoOnceTheNameIsUsedAgain() {
        startWithClicks(TableRetention.DEFAULT);
        GroupOptions options = GroupOptions.of("ads", "clicks").startingAt(Start.latest());
        GroupWorker worker = world.await(cluster.operator.joinAsync(options));
        GroupWorker standby = world.await(cluster.operator.joinAsync(options));
        pass(2);
        assertThat(world.await(admin().previewDropTable("clicks").thenCompose(admin()::groupsStoppedBy)))
                .containsExactly("ads");

        drop();
        pass(10);
        assertRefused(ErrorCode.NOT_FOUND, worker::poll);
        assertRefused(ErrorCode.NOT_FOUND, standby::poll);
        world.await(admin().createTable("clicks", 20, "", 1));
        cluster.nodes.forEach(SimNode::restart);
        pass(60);

        assertRefused(ErrorCode.CONFLICT, () -> world.await(cluster.operator.joinAsync(options)));
        assertThat(world.await(cluster.operator.groups().show("ads")).streams())
                .allMatch(stream -> stream.lag().problem().contains("dropped"));
        assertThat(world.await(cluster.operator.call(new Diagnose())).findings())
                .extracting(Finding::ailment)
                .containsExactly(Ailment.TABLE_DROPPED);
        world.await(cluster.operator.groups().drop("ads"));
        world.await(cluster.operator.joinAsync(options)).close();
    }

    @Test
    void aRestoreFromBeforeTheDropBringsTheTableBackWhole() {
        startWithClicks(TableRetention.DEFAULT);
        List<SimDisk.Image> backup = backUp();
        drop();
        world.await(admin().createTable("clicks", 20, "", 1));
        pass(20);

        restore(backup, Duration.ZERO);
        awaitHealth();
        resumeTrims();
        pass(20);

        assertThat(world.await(
                        cluster.client(cluster.newHost("writer")).writer().put("clicks", "after", "restore")))
                .isNotNull();
        assertThat(clicks()).hasSize(41);
    }

    @Test
    void aShortRetentionThatARestoreBringsBackTrimsNothingUntilItIsPreviewedAndConfirmed() {
        startWithClicks(TableRetention.of(Duration.ofMinutes(1)));
        List<SimDisk.Image> backup = backUp();
        world.await(admin().previewRetention("clicks", DAY.toMillis(), null).thenCompose(admin()::changeRetention));

        restore(backup, Duration.ZERO);
        awaitHealth();
        pass(120);

        assertThat(clicks()).hasSize(40);
        assertThat(world.await(admin().previewSettings(DAY, 0L, null)).changesTooOld())
                .isEqualTo(40);
        resumeTrims();
        pass(10);
        assertThat(clicks()).isEmpty();
    }

    private void startWithClicks(TableRetention retention) {
        start(3, 2, 20, 1);
        world.await(admin().keeping(retention).createTable("clicks", 20, "", 1));
        world.await(Futures.all(IntStream.range(0, 40)
                .mapToObj(i -> cluster.operator.writer().put("clicks", "click" + i, "seen"))
                .toList()));
    }

    private void drop() {
        world.await(admin().previewDropTable("clicks").thenCompose(admin()::dropTable));
    }

    private void resumeTrims() {
        world.await(admin().previewSettings(DAY, 0L, null).thenCompose(admin()::changeSettings));
    }

    private List<Change> clicks() {
        return read(ReadOptions.feed("clicks").from(Start.earliest()).untilNow());
    }

    private Admin admin() {
        return cluster.operator.admin();
    }
}
