package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StartByAgeTest extends Story {
    /** The nodes of shard 0 have the catalog too, so there the feed's description waits, and else only the start. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anAgeCountsFromTheCallThoughItWaitsOutAnOutage(int shard) {
        start(6, 2, 20, 1);
        save(20, i -> "old" + i);
        pass(10);
        save(20, i -> "wanted" + i);
        List<SimNode> paused = cluster.replicasOf(shard).subList(1, 3);
        paused.forEach(node -> node.host.pause());
        world.schedule(8_000_000, () -> paused.forEach(node -> node.host.resume()));

        assertThat(read(ReadOptions.feed("changes")
                        .from(Start.ago(Duration.ofSeconds(2)))
                        .untilNow()))
                .hasSize(20)
                .allMatch(change -> change.keyText().startsWith("wanted"));
    }

    @Test
    void aStartJustAfterAllClocksHaveLeaptTakesNoChangeForAFutureOne() {
        start(3, 1, 20, 1);
        setClocks(Duration.ofDays(1));
        pass(5);
        save("ahead");
        setClocks(Duration.ZERO);
        pass(5);
        save("earlier");
        pass(5);
        Instant time = Instant.ofEpochMilli(node(0).host.loop().wallMicros() / 1000);

        network.intercept((from, to, envelope, forward) -> {
            boolean confirmsALeap =
                    envelope.message().getClass().getSimpleName().equals("ClockRead");
            forward.accept(envelope, confirmsALeap ? 400_000 : 0);
        });
        setClocks(Duration.ofDays(2));

        assertThat(read(ReadOptions.feed("changes").from(Start.at(time)).untilNow()))
                .anyMatch(change -> change.keyText().equals("ahead"));
    }

    private void setClocks(Duration offset) {
        cluster.nodes.forEach(node -> node.setClockOffset(offset));
    }
}
