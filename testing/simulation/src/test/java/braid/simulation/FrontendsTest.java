package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.testing.SimHost;
import braid.wire.Bytes;
import org.junit.jupiter.api.Test;

/** The real frontends on simulated sockets. */
final class FrontendsTest extends Story {
    @Test
    void aFrontendAnswersAndClosesAnIdleConnectionInSimulatedTime() {
        start(3, 3, 1, 1);
        SimHost client = cluster.newHost("client");
        StringBuilder heard = new StringBuilder();

        SimSocket.dial(client, SimNode.httpAddressOf(1), bytes -> heard.append(bytes.text()), heard::append)
                .send(Bytes.utf8("GET /v1/tables HTTP/1.1\r\nHost: node1\r\n\r\n"));
        world.runFor(1_000_000);
        assertThat(heard).startsWith("HTTP/1.1 200").doesNotContain("closed by the other side");

        world.runFor(121_000_000);
        assertThat(heard).endsWith("closed by the other side");
    }
}
