package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.Stamps;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node lets 48 readers catch up at a time. Readers that cannot use such a place must not keep it from the others. */
class CatchUpPlacesTest extends Story {
    private static final int READERS = 60;

    private SimNode merger;
    private List<Write> writes;

    @BeforeEach
    void startWithAQuietStream() {
        start(3, 1, 10, 1);
        writes = IntStream.range(0, READERS + 1).mapToObj(i -> save("key" + i)).toList();
        awaitCaughtUp(reader(0).via(followerOf(0)).open());
        merger = leaderOf(0);
        assertThat(merger.counter("mergers")).isEqualTo(1);
        pass(2);
    }

    @Test
    void readersThatResumeTogetherOnTheMergersOwnNodeAreAllServed() {
        BraidClient client = cluster.client(cluster.newHost("team"));
        world.await(client.describe("changes"));
        List<CompletableFuture<Reader>> opening = writes.subList(0, READERS).stream()
                .map(write -> open(client, write.position().stamp()))
                .toList();

        for (int i = 0; i < READERS; i++) {
            assertThat(keysFrom(opening.get(i))).hasSize(READERS - i);
        }
    }

    @Test
    void readersThatWaitForTheFutureKeepNobodyFromCatchingUp() {
        BraidClient client = cluster.client(cluster.newHost("team"));
        awaitCaughtUp(reader(0).via(merger).open());
        long tomorrow = writes.get(0).position().stamp()
                + Stamps.ofMillis(Duration.ofDays(1).toMillis());
        IntStream.range(0, READERS).forEach(i -> world.await(open(client, tomorrow + i)));
        pass(2);

        assertThat(keysFrom(open(client, writes.get(0).position().stamp()))).hasSize(READERS);
    }

    private CompletableFuture<Reader> open(BraidClient client, long afterStamp) {
        return client.openReader(
                ReadOptions.feed("changes").streams(0).via(merger.address()).from(Start.afterStamp(afterStamp)));
    }

    private List<String> keysFrom(CompletableFuture<Reader> opening) {
        Reader reader = world.await(opening);
        List<String> keys = new ArrayList<>();
        world.runUntil(() -> {
            for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                batch.forEach(change -> keys.add(change.keyText()));
            }
            return keys.contains("key" + READERS);
        });
        return keys;
    }
}
