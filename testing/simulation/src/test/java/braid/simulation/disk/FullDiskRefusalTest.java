package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.model.ErrorCode;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimHost;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The HTTP frontend and the command line write with such a client. */
class FullDiskRefusalTest extends Story {
    private BraidClient client;

    @BeforeEach
    void startWithAClientThatFailsOnAFullDisk() {
        start(3, 1, 20, 1);
        SimHost host = cluster.newHost("writer");
        client = BraidClient.builder()
                .servers(node(0).address())
                .failOnFullDisk()
                .loop(host.loop(), host.network())
                .build();
        put();
    }

    @Test
    void aWriteFailsAtOnceWhileAllDisksAreFull() {
        cluster.nodes.forEach(node -> node.host.disk().fill(0));
        pass(1);

        long sentAt = world.nowMicros();
        assertRefused(ErrorCode.DISK_FULL, this::put);
        assertThat(world.nowMicros() - sentAt).isLessThan(100_000);

        cluster.nodes.forEach(node -> node.host.disk().makeRoom());
        pass(1);
        assertThat(put()).isEqualTo(2);
    }

    @Test
    void noWriteFailsWhileAFullLeaderHandsOver() {
        SimNode full = leaderOf(0);
        full.host.disk().fill(0);

        for (int sequence = 2; sequence < 500; sequence++) {
            assertThat(put()).isEqualTo(sequence);
        }

        assertThat(leaderOf(0)).isNotSameAs(full);
    }

    private long put() {
        return world.await(client.writer().put("orders", "key", "value")).sequence();
    }
}
