package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.shard.Command;
import braid.simulation.SimCluster;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A reader began at the earliest change after a backup, and has read less than that backup holds when it is restored. */
class LostStartTest extends Story {
    @Test
    void itSkipsNothingThatOnlyTheBackupWasAboutToTrim() {
        start(3, 1, 1, 1);
        save("first");
        long second = save("second").position().stamp();
        save("third");
        // As for a reader that opens just before a trim, which a restart then calls off.
        world.await(SimCluster.shardOn(leaderOf(0), 0).submit(new Command.MoveStart(second, true, List.of())));
        var backup = backUp();
        Change first = readFrom(Start.earliest()).get(0);
        assertThat(first.keyText()).isEqualTo("first");

        restore(backup, Duration.ZERO);

        assertThat(readFrom(Start.after(first.cursor())))
                .extracting(Change::keyText)
                .containsExactly("second", "third");
    }

    private List<Change> readFrom(Start start) {
        return read(ReadOptions.feed("orders").from(start).untilNow());
    }
}
