package braid.simulation.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.Story;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that each send as much as a node has room for. They go on at once after a success, and a second after a 429. */
final class HttpRetriesTest extends Story {
    private static final int CLIENTS = 12;
    private static final int CHANGES = 2_500;

    private final int[] saved = new int[CLIENTS];
    private int sending = CLIENTS;
    private long end;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachHasItsTurns(boolean sameBodies) {
        start(1, 2, 20, 1);
        node(0).host.setHeapBytes(16 << 20);
        node(0).restart();
        awaitHealth();
        node(0).host.disk().setSyncTime(Duration.ofMillis(100));
        end = world.nowMicros() + 20_000_000;

        for (int client = 0; client < CLIENTS; client++) {
            send(client, sameBodies);
        }
        await(() -> sending == 0);

        assertThat(Arrays.stream(saved)).allMatch(count -> count >= 3);
    }

    private void send(int client, boolean sameBodies) {
        if (world.nowMicros() >= end) {
            sending--;
            return;
        }
        String body = ("{\"key\": \"" + (sameBodies ? "k" : client + "/" + saved[client]) + "\", \"value\": \"v\"}\n")
                .repeat(CHANGES);
        onAnswer(HttpCutTest.ask(cluster, 0, "POST /v1/tables/orders/changes", body), client, sameBodies);
    }

    private void onAnswer(StringBuilder heard, int client, boolean sameBodies) {
        if (heard.length() < 12) {
            world.schedule(1_000, () -> onAnswer(heard, client, sameBodies));
        } else if (heard.substring(9, 12).equals("200")) {
            saved[client]++;
            send(client, sameBodies);
        } else {
            assertThat(heard).startsWith("HTTP/1.1 429");
            world.schedule(1_000_000, () -> send(client, sameBodies));
        }
    }
}
