package braid.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.host.real.Address;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers that ask for much and do not take it cost a node a bounded amount. */
final class StalledReadersTest extends FrontendFixture {
    private static final int CHANGES = 5;
    private static final int VALUE_BYTES = 1_000_000;

    /** More than a socket's buffers take. */
    private static final int WHOLE_PAGE_BYTES = 10 * VALUE_BYTES;

    private final List<Socket> stalled = new ArrayList<>();
    private String page;

    /** The budget is then 128 MiB, and is crowded at 64. */
    @Override
    List<String> javaOptions() {
        return List.of("-Xms224m", "-Xmx512m");
    }

    @BeforeEach
    void writeOneLargePage() {
        String plain = "{\"key\": \"k\", \"value\": \"" + "v".repeat(VALUE_BYTES) + "\"}\n";
        curl.post(changes, plain.repeat(CHANGES - 1) + plain.replace("vv", "\\u0001\\u0001"))
                .ok();
        page = changes + "?until_now=true";
    }

    @AfterEach
    void hangUp() throws IOException {
        for (Socket socket : stalled) {
            socket.close();
        }
        stalled.clear();
    }

    @Test
    void pagesShrinkWhileTooMuchIsUnsentAndStillMissNothing() throws IOException {
        int whole = 0;
        for (int i = 0; i < 16; i++) {
            whole += lengthOf(stall(curl, page)) > WHOLE_PAGE_BYTES ? 1 : 0;
        }
        assertThat(whole).as("whole pages that fit in 64 MiB").isBetween(1, 7);

        List<String> values = new ArrayList<>();
        String cursor = "earliest";
        for (boolean finished = false; !finished; ) {
            JsonNode part = curl.get(page + "&from=" + cursor).ok();
            values.addAll(values(part));
            cursor = part.get("cursor").asText();
            finished = part.get("finished").asBoolean();
        }
        assertThat(values.size()).isEqualTo(CHANGES);

        hangUp();
        while (saved().size() < CHANGES) {
            Thread.onSpinWait();
        }
    }

    /** What they would hold is several times the heap. */
    @Test
    void streamsBeyondTheBudgetAreCutOffAndOthersGoOn() throws IOException {
        Curl other = node(1);
        while (stalled.size() < 1_000) {
            stall(other, changes + "?format=lines");
        }
        while (!Files.readString(cluster.log(1)).contains("Closing stalled connections")) {
            Thread.onSpinWait();
        }
        hangUp();
        // Until the node has seen the hang-ups it is beyond its budget, and may cut off any stream that waits.
        while (!other.get("/metrics").body().contains("\nbraid_flows 0.0")) {
            Thread.onSpinWait();
        }
        assertThat(other.stream(page + "&format=lines")).hasSize(CHANGES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"lines", "events"})
    void aStreamIsMadeInSmallPartsHoweverManyChangesWereSavedTogether(String format) throws IOException {
        String cursor = curl.get(page + "&from=latest").ok().get("cursor").asText();
        String writer = curl.post("/v1/tables/" + table + "/writers", "")
                .ok()
                .get("writer")
                .asText();
        curl.post(changes + "?number=1&writer=" + writer, lines(0, 20_000)).ok();

        String path = page + "&format=" + format + "&from=" + cursor;
        List<Integer> parts = stall(curl, path)
                .lines()
                .filter(line -> line.matches("[0-9a-f]+"))
                .map(size -> Integer.parseInt(size, 16))
                .takeWhile(size -> size > 0)
                .toList();
        assertThat(Collections.max(parts)).isLessThan(256 << 10);
        assertThat(curl.stream(path).filter(line -> line.contains("\"key\"")).toList())
                .hasSize(20_000)
                .doesNotHaveDuplicates();
    }

    private BufferedReader stall(Curl frontend, String path) throws IOException {
        Socket socket = new Socket();
        stalled.add(socket);
        socket.setReceiveBufferSize(4096);
        socket.connect(Address.parse(frontend.address()).resolve());
        socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(UTF_8));
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    }

    private static int lengthOf(BufferedReader answer) {
        String header = "content-length: ";
        return answer.lines()
                .filter(line -> line.startsWith(header))
                .mapToInt(line -> Integer.parseInt(line.substring(header.length())))
                .findFirst()
                .orElseThrow();
    }
}
