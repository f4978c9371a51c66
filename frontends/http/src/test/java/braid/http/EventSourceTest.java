package braid.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** npm's eventsource, which gives up on any status but 200 as browsers do, and forgets an id that has no data. */
final class EventSourceTest extends FrontendFixture {
    private static final int CONNECTIONS = 50;
    private static final String FOLLOWER = """
            import { EventSource } from "eventsource";
            const source = new EventSource("%s");
            source.onopen = () => console.log("open");
            source.onerror = () => console.log(source.readyState === EventSource.CLOSED ? "gave up" : "retrying");
            source.onmessage = (event) => console.log(JSON.parse(event.data).value);
            """;

    private final List<Socket> others = new ArrayList<>();

    @Override
    Map<String, String> settings() {
        return Map.of("max.connections", "" + CONNECTIONS);
    }

    @AfterEach
    void hangUp() throws IOException {
        for (Socket socket : others) {
            socket.close();
        }
        others.clear();
    }

    @Test
    void aWriteWhileItReconnectsBeforeItsFirstChangeArrives() throws Exception {
        try (Script follower = follow(node(1), "latest")) {
            assertThat(follower.nextLine()).isEqualTo("open");
            cluster.kill(1);
            curl.post(changes, lines(0, 1)).ok();
            cluster.start(1);
            cluster.awaitReady();
            awaitLine(follower, "open");
            assertThat(nextChange(follower)).isEqualTo("0");
        }
    }

    @Test
    void aConnectionBeyondTheLimitRetries() throws Exception {
        curl.post(changes, lines(0, 1)).ok();
        while (others.size() < CONNECTIONS) {
            others.add(node(2).connect(""));
        }
        try (Script follower = follow(node(2), "earliest")) {
            awaitLine(follower, "retrying");
            hangUp();
            assertThat(nextChange(follower)).isEqualTo("0");
        }
    }

    @Test
    void aNodeAtThatLimitPassesItsLivenessProbe() throws Exception {
        // A connection that is kept alive could get a place before the others have taken all, and would never be
        // refused.
        String request = "GET /v1/tables HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
        while (others.size() < CONNECTIONS || !node(2).raw(request).startsWith("HTTP/1.1 429")) {
            others.add(node(2).connect(""));
        }

        node(2).get("/health").ok();
    }

    private Script follow(Curl node, String from) throws IOException {
        return Script.start("js", FOLLOWER.formatted("http://" + node.address() + changes + "?from=" + from), folder);
    }

    private static void awaitLine(Script follower, String wanted) throws Exception {
        for (String line = ""; !line.equals(wanted); line = follower.nextLine()) {
            assertThat(line).isNotEqualTo("gave up");
        }
    }

    /** Writes again each time the follower reports, so that one that has skipped a change shows a later one. */
    private String nextChange(Script follower) throws Exception {
        String line;
        do {
            curl.post(changes, lines(50, 51)).ok();
            line = follower.nextLine();
        } while (line.equals("open") || line.equals("retrying"));
        return line;
    }
}
