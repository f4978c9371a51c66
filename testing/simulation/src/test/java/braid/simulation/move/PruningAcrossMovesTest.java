package braid.simulation.move;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Moves;
import braid.model.Cursor;
import braid.simulation.SimCluster.Plan;
import braid.simulation.Simulation;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PruningAcrossMovesTest extends Story {
    @Test
    void anIdleStreamsCursorOutlivesLayoutsThatWereDroppedWhileASuccessorHadTrimmedNothing() {
        var tuning = Simulation.tuning(4_096, 4, 1_024, 64 << 10, 0, 0).withMoves(Moves.ON);
        start(new Plan(3, 4, keeping(Duration.ofSeconds(10)), tuning), 40, 4);
        save(keyOfStream(0));
        Cursor idle = readToEnd(reader(3)).lastCursor();
        world.await(cluster.operator.admin().moveShards(List.of(0), 1, List.of()));
        world.await(move(keyOfStream(1), 3));
        world.await(move(keyOfStream(1), 1));
        // The trim of another table makes the successor note the change that it has inherited.
        world.await(cluster.operator.admin().unaligned().createTable("other", 4));
        for (int i = 0; i < 20; i++) {
            world.await(cluster.operator.writer().put("other", Bytes.utf8("key" + i), Bytes.EMPTY));
        }
        pass(20);

        pruneAll();
        pruneAll();
        save(keyOfStream(0));
        world.await(move(keyOfStream(1), 3));
        world.await(move(keyOfStream(1), 1));
        pruneAll();
        pruneAll();

        Write fresh = save(keyOfStream(3));
        assertThat(readToEnd(reader(3).after(idle)).changes).containsExactly(fresh);
    }

    private void pruneAll() {
        long last = world.await(move(keyOfStream(2), 1)).stamp();
        world.await(move(keyOfStream(2), 2));
        save(keyOfStream(2));
        await(() -> cluster.prunedThrough(changes.id()) == last);
        pass(1);
    }
}
