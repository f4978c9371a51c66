package braid.simulation.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimHttp;
import braid.simulation.SimNode;
import braid.simulation.SimSocket;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import braid.wire.Bytes;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A numbered HTTP write is for two shards. Shard 1 has no majority, and so cannot check its number. */
final class NumberCheckTest extends Story {
    private static final String WRITE = "POST /v1/tables/orders/changes";

    private final TwoStreamWorker http = new TwoStreamWorker(this);
    private String numbered;
    private String body;

    @BeforeEach
    void loseAMajority() {
        start(6, 2, 20, 2);
        node(0).host.setHeapBytes(16 << 20);
        node(0).restart();
        awaitHealth();
        String id = http.call("POST /v1/tables/orders/writers", "")
                .required("writer")
                .asText();
        numbered = WRITE + "?number=1&writer=" + id;
        body = (line(0) + line(1)).repeat(1_250);
        cluster.replicasOf(1).subList(0, 2).forEach(node -> node.host.crash());
        pass(3);
    }

    @Test
    void theRefusalComesAfterTenSeconds() {
        StringBuilder heard = HttpCutTest.ask(cluster, 0, numbered, body);

        assertThat(await(() -> heard.toString().contains("}\n")))
                .isBetween(Duration.ofSeconds(9), Duration.ofMillis(10_500));
        assertThat(heard).startsWith("HTTP/1.1 503").contains("\"retryable\":true");
    }

    @Test
    void abandonedAttemptsLeaveRoomForWritesToTheOtherShard() {
        String request = numbered + " HTTP/1.1\r\nHost: node0\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        for (int attempt = 0; attempt < 8; attempt++) {
            SimSocket socket =
                    SimSocket.dial(cluster.newHost("impatient"), SimNode.httpAddressOf(0), bytes -> {}, reason -> {});
            socket.send(Bytes.utf8(request));
            world.runFor(Duration.ofMillis(500));
            socket.close();
        }
        pass(1);

        assertThat(SimHttp.errorIn(http.call(WRITE, line(0).repeat(2_500)))).isNull();
    }

    private String line(int shard) {
        return "{\"key\": \"" + keyIn(shard) + "\", \"value\": \"v\"}\n";
    }
}
