package braid.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;

/** Clients that close their sending side after the request, as {@code nc -N} does. */
final class HalfCloseTest extends FrontendFixture {
    private static final int PART_BYTES = 64 << 10;

    @Test
    void aWriteIsAcknowledgedOrRefusedWithTheCause() throws IOException {
        for (int i = 0; i < 10; i++) {
            String body = lines(i, i + 1);
            String answer = ask("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
                    .formatted(changes, body.length(), body));
            if (answer.startsWith("HTTP/1.1 200")) {
                assertThat(saved()).contains("" + i);
            } else {
                assertThat(answer).startsWith("HTTP/1.1 503").contains("closed its sending side");
            }
        }
    }

    @Test
    void pipelinedRequestsAreAllAnswered() throws IOException {
        assertThat(ask("GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(3))
                        .split("HTTP/1.1 200", -1))
                .hasSize(4);
    }

    @Test
    void aReadThatWouldWaitIsRefusedWithTheCause() throws IOException {
        assertThat(ask("GET " + changes + "?wait=5m HTTP/1.1\r\nHost: localhost\r\n\r\n"))
                .startsWith("HTTP/1.1 503")
                .contains("closed its sending side");
    }

    @Test
    void aLongAnswerIsWholeThoughItFillsTheSocketAgainAndAgain() throws Exception {
        String line = "{\"key\":\"k\",\"value\":\"" + "v".repeat(100_000) + "\"}\n";
        for (int i = 0; i < 16; i++) {
            curl.post(changes, line.repeat(10)).ok();
        }
        ByteArrayOutputStream answer = new ByteArrayOutputStream();
        try (Socket socket =
                curl.connect("GET " + changes + "?format=lines&until_now=true HTTP/1.1\r\nHost: localhost\r\n\r\n")) {
            socket.setReceiveBufferSize(PART_BYTES);
            socket.shutdownOutput();
            for (int before = -1; answer.size() > before; ) {
                before = answer.size();
                answer.writeBytes(socket.getInputStream().readNBytes(PART_BYTES));
                Thread.sleep(10); // It reads more slowly than the node sends.
            }
        }

        assertThat(answer.size()).isGreaterThan(160 * line.length());
        assertThat(answer.toString(UTF_8).substring(answer.size() - 5)).isEqualTo("0\r\n\r\n");
    }

    @Test
    void aBodyThatIsCutShortSavesNothing() throws IOException {
        assertThat(ask("POST " + changes + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: 999\r\n\r\n" + lines(0, 1)))
                .doesNotContain(" 200 ");
        assertThat(saved()).isEmpty();
    }

    private String ask(String request) throws IOException {
        try (Socket socket = curl.connect(request)) {
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
