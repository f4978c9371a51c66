package braid.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimReader;
import braid.simulation.Simulation;
import braid.simulation.Story;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Shard 3 gets a note on the feed before it has had any change of it, and the layout of that note is then dropped. Here the
 * catalog always counts as large. Each stream has its own shard.
 */
class StaleTrimNoteTest extends Story {
    private String visitor;
    private Cursor cursor;

    @BeforeEach
    void leaveANoteBehind() {
        start(
                new Plan(6, 4, keeping(Duration.ofSeconds(10)), Simulation.tuning(4_096, 4, 1_024, 64 << 10, 0, 0)),
                40,
                4);
        cluster.createTable("other", 40, "");
        visitor = keyOfStream(0);
        cursor = readToEnd(reader(1)).lastCursor();
        world.await(move(visitor, 1));
        world.await(cluster.operator.writer().put("other", keyIn(3), "value"));
        await(() -> !SimCluster.shardOn(leaderOf(3), 3)
                .registers()
                .under("trimmed/")
                .isEmpty());
        world.await(move(visitor, 0));
        dropLayoutsAfterAWriteIn(2);
    }

    @Test
    void anIdleStreamsCursorResumesOnceThatShardHasHadAChange() {
        dropLayoutsAfterAWriteIn(3);
        Write fresh = save(keyOfStream(1));

        SimReader resumed = readToEnd(reader(1).after(cursor));
        assertThat(resumed.failure()).isNull();
        assertThat(resumed.changes).containsExactly(fresh);
    }

    @Test
    void aCursorThatHasMissedThatShardsChangeExpires() {
        String guest = keyOfStream(3);
        world.await(move(guest, 1));
        save(guest);
        world.await(move(guest, 3));
        dropLayoutsAfterAWriteIn(2);

        assertThat(readToEnd(reader(1).after(cursor)).failure().code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void anIdleStreamsCursorOutlivesATrimThatPassesAMove() {
        trimPastAMove();

        assertThat(readToEnd(reader(1).after(cursor)).failure()).isNull();
    }

    @Test
    void anIdleCursorOutlivesATrimByALeaderThatHasNotHeardOfAMove() {
        keepCatalogFrom(List.of(leaderOf(3)));
        trimPastAMove();

        // The checker would fail a reader of its own. This one stops at its first hand-off.
        Throwable end = catchThrowable(
                () -> read(ReadOptions.feed("changes").from(Start.after(cursor)).untilNow()));
        assertThat(end).hasMessageFindingMatch("reached a hand-off|retention has removed its layouts");
        assertThat(end).hasMessageContaining("reached a hand-off");
    }

    private void trimPastAMove() {
        world.await(move(visitor, 1));
        long stamp = save(keyOfStream(3)).position().stamp();
        await(() -> SimCluster.shardOn(leaderOf(3), 3).logs().history().trimmedThrough() >= stamp);
        network.intercept(null);
        world.await(move(visitor, 0));
        dropLayoutsAfterAWriteIn(3);
    }

    private void dropLayoutsAfterAWriteIn(int stream) {
        world.await(move(visitor, 1));
        long last = world.await(move(visitor, 0)).stamp();
        world.await(move(visitor, 1));
        save(keyOfStream(stream));
        await(() -> cluster.prunedThrough(changes.id()) == last);
        world.await(move(visitor, 0));
    }
}
