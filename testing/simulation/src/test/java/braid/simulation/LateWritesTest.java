package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Saved;
import braid.model.Table;
import braid.testing.SimHost;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A write that is held up somewhere must not be saved behind what was written once its sender had gone. */
final class LateWritesTest extends Story {
    @Test
    void aDeadWritersBatchInAPausedProxyIsNotSavedBehindItsSuccessors() {
        start(3, 3, 30, 1);
        Table notes = cluster.createTable("notes", 30, "");
        for (SimNode paused : cluster.nodes) {
            SimHost host = cluster.newHost("first");
            BraidClient first = cluster.client(host);
            putAll(first, "placed").forEach(world::await);

            paused.host.pause();
            List<CompletableFuture<Saved>> unused = putAll(first, "paid");
            world.runFor(50_000);
            host.crash();
            putAll(cluster.client(cluster.newHost("second")), "shipped").forEach(world::await);
            pass(1);
            paused.host.resume();
            pass(3);

            Map<String, String> last = new HashMap<>();
            read(ReadOptions.feed(notes.name()).untilNow()).forEach(each -> last.put(each.keyText(), each.valueText()));
            assertThat(last.values()).containsOnly("shipped");
            awaitHealth();
        }
    }

    @Test
    void aWriterWhoseBatchesTakeLongerThanTheirLifeStillGetsThrough() {
        start(3, 3, 30, 1);
        save("key");
        network.delay(writer.host.name(), Duration.ofMillis(300));
        pass(400);

        assertThat(save("key").isAcknowledged()).isTrue();
    }

    private static List<CompletableFuture<Saved>> putAll(BraidClient client, String value) {
        return IntStream.range(0, 20)
                .mapToObj(i -> client.writer().put("notes", "key" + i, value))
                .toList();
    }
}
