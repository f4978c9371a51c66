package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimReader;
import braid.simulation.Story;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Readers that are behind share their reads only while each gains by it. */
class CatchingUpTest extends Story {
    @Test
    void aFastReaderIsNotHeldToASlowOneThatItHasReached() {
        start(new Plan(3, 1, Policy.DEFAULT, Tuning.DEFAULT), 20, 1);
        SimReader live = team().via(node(0)).fromLatest().open();
        for (int i = 0; i < 1_000; i++) {
            writer.write(orders, "key" + i, world.noise(50_000));
            world.runUntil(writer::isDone);
        }
        awaitCaughtUp(live);
        startLoad(i -> "key" + i);
        pass(3);
        readSlowly(world.await(cluster.client(cluster.newHost("slow"))
                .openReader(ReadOptions.feed("changes")
                        .streams(0)
                        .via(node(0).address())
                        .from(Start.earliest())
                        .bufferBytes(2_000_000))));
        world.runFor(300_000);

        SimReader fast = team().via(node(0)).open();

        // The slow one needs 6 s. With a quarter of the pace of history, the fast one would need half a second.
        assertThat(await(() -> fast.changes.size() >= 1_000)).isLessThan(Duration.ofMillis(500));
        stopLoad();
    }

    @Test
    void nodesKeepFewPagesOfHistoryThatTheirReaderHasHad() {
        start(new Plan(3, 1, Policy.DEFAULT, Tuning.DEFAULT), 20, 1);
        for (int i = 0; i < 200; i++) {
            writer.write(orders, "key" + i, world.noise(50_000));
            world.runUntil(writer::isDone);
        }
        pass(3);
        readSlowly(world.await(cluster.client(cluster.newHost("slow"))
                .openReader(ReadOptions.feed("changes")
                        .streams(0)
                        .via(leaderOf(0).address())
                        .from(Start.earliest())
                        .bufferBytes(200_000))));
        world.runFor(600_000);

        // Two rings hold what the reader has yet to take. With a quarter of a second of the rest, they would have 5 MB.
        assertThat(leaderOf(0).counter("ring_bytes")).isBetween(1L, 2_000_000L);
    }

    /** Takes a change every 6 ms. */
    private void readSlowly(Reader reader) {
        Batch batch = reader.poll();
        world.schedule(6_000L * (batch == null ? 1 : batch.changes().size()), () -> readSlowly(reader));
    }
}
