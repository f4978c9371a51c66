package braid.simulation.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.model.Cursor;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.wire.Bytes;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An HTTP read of one partition is open while its shard takes a write, which a forced recovery then loses. */
final class HttpUnsafeCursorTest extends Story {
    private SimNode bystander;
    private Cursor kept;

    @BeforeEach
    void readAChangeThatIsKept() {
        start(6, 2, 20, 2);
        bystander = cluster.replicasOf(0).get(0);
        put(keyIn(1), "kept");
        kept = read(ReadOptions.feed("orders").partition(partition()).untilNow())
                .get(0)
                .cursor();
        pass(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"page", "lines"})
    void aClientThatWasGivenNothingOfTheLostHistoryResumes(String format) {
        StringBuilder heard = ask(format);
        loseAWriteOf(keyOfAnotherPartition());

        await(() -> heard.toString().contains("\"error\""));
        assertThat(heard).contains("\"retryable\":true").doesNotContain("CURSOR_UNSAFE");

        put(keyIn(1), "later");
        StringBuilder resumed = ask(format);
        await(() -> resumed.toString().contains("\"later\""));
    }

    @Test
    void aClientThatWasGivenALostChangeIsToldAtOnce() {
        StringBuilder heard = ask("lines");
        loseAWriteOf(keyIn(1));

        await(() -> heard.toString().contains("\"error\""));
        assertThat(heard).contains("\"lost\"", "CURSOR_UNSAFE");
    }

    private void loseAWriteOf(String key) {
        SimNode survivor = followerOf(1);
        List<SimNode> others =
                cluster.replicasOf(1).stream().filter(node -> node != survivor).toList();
        network.isolate(survivor.name());
        put(key, "lost");
        pass(4);
        others.forEach(node -> node.host.crash());
        network.blackHoleConnections(survivor.name());
        network.heal();
        pass(3);
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), 1));
    }

    private StringBuilder ask(String format) {
        String request = "GET /v1/feeds/orders/changes?wait=60s&partition=%d&format=%s&from=%s";
        return HttpCutTest.ask(cluster, bystander.id(), request.formatted(partition(), format, kept), "");
    }

    private void put(String key, String value) {
        world.await(cluster.client(cluster.newHost(value)).writer().put("orders", key, value));
    }

    private int partition() {
        return orders.partitionOf(Bytes.utf8(keyIn(1)));
    }

    private String keyOfAnotherPartition() {
        for (int i = 0; ; i++) {
            int other = orders.partitionOf(Bytes.utf8("key" + i));
            if (other != partition() && orders.foundingShardOf(other) == 1) {
                return "key" + i;
            }
        }
    }
}
