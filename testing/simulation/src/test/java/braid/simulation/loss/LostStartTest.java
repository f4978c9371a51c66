package braid.simulation.loss;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.Cursor;
import braid.shard.Command;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimCluster;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A reader began at the earliest change after a backup, and has read less than that backup holds when it is restored. */
class LostStartTest extends Story {
    private List<SimDisk.Image> backup;

    @Test
    void itSkipsNothingThatOnlyTheBackupWasAboutToTrim() {
        Cursor first = readTheFirstOfThreeAfterABackup();

        restore(backup, Duration.ZERO);

        assertThat(readFrom(Start.after(first))).extracting(Change::keyText).containsExactly("second", "third");
    }

    @ExpectedToFail
    void norIfNobodyNamesTheRollback() {
        Cursor first = readTheFirstOfThreeAfterABackup();

        for (SimNode node : cluster.nodes) {
            node.host.crash();
            node.host.disk().restore(backup.get(node.id()));
        }
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();

        assertThat(readFrom(Start.after(first)))
                .extracting(Change::keyText)
                .as(SYMPTOM)
                .containsExactly("second", "third");
    }

    private Cursor readTheFirstOfThreeAfterABackup() {
        start(3, 1, 1, 1);
        save("first");
        long second = save("second").position().stamp();
        save("third");
        // As for a reader that opens just before a trim, which a restart then calls off.
        world.await(SimCluster.shardOn(leaderOf(0), 0).submit(new Command.MoveStart(second, true, List.of())));
        backup = backUp();
        Change first = readFrom(Start.earliest()).get(0);
        assertThat(first.keyText()).isEqualTo("first");
        return first.cursor();
    }

    private List<Change> readFrom(Start start) {
        return read(ReadOptions.feed("orders").from(start).untilNow());
    }
}
