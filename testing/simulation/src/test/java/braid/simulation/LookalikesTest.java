package braid.simulation;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.testing.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Open bugs in which nodes have the same disks and messages as in another run, where what they do is right. */
final class LookalikesTest extends Story {
    /** They are a backup of a later moment, in which the third replica is behind. */
    @ExpectedToFail
    void twoNewerFoldersThatAreNamedBesideOneSnapshotBringNothingBack() {
        start(3, 2, 20, 1);
        pass(1);
        SimDisk.Image snapshot = node(0).host.disk().copy();
        assertThat(isSaved("given up")).isTrue();
        List<SimDisk.Image> folders = new ArrayList<>(
                cluster.nodes.stream().map(node -> node.host.disk().copy()).toList());
        folders.set(0, snapshot);

        restore(folders, Duration.ZERO);

        assertThat(read(ReadOptions.feed("orders").from(Start.earliest()).untilNow()))
                .as(SYMPTOM)
                .isEmpty();
    }

    /** Node 0 is the first of nodes that are stopped in turn for the restore. */
    @ExpectedToFail
    void norBesideTheBackupOfANodeThatTheyRecordAsAbsent() {
        start(3, 2, 20, 1);
        pass(1);
        SimDisk.Image backup = backUp().get(0);
        assertThat(isSaved("given up")).isTrue();
        node(0).host.kill();
        pass(15);
        List<SimDisk.Image> folders = new ArrayList<>(backUp());
        folders.set(0, backup);

        restore(folders, Duration.ZERO);

        assertThat(read(ReadOptions.feed("orders").from(Start.earliest()).untilNow()))
                .as(SYMPTOM)
                .isEmpty();
    }

    @ExpectedToFail
    void anAbsentVoterStandsInForOneWhoseDiskHangs() {
        start(3, 2, 20, 1);
        node(2).host.kill();
        pass(15);
        assertThat(isSaved("before")).isTrue();
        node(1).host.disk().setStalled(true);

        node(2).restart();

        assertThat(isSaved("after")).as(SYMPTOM).isTrue();
    }

    private boolean isSaved(String value) {
        BraidClient client = cluster.client(cluster.newHost("writer-" + value.replace(' ', '-')));
        CompletableFuture<?> write = client.writer().put("orders", keyIn(0), value);
        pass(20);
        return write.isDone() && !write.isCompletedExceptionally();
    }
}
