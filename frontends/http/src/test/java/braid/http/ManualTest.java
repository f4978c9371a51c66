package braid.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the examples of {@code docs/http.md}, with only the address and the table's name changed. */
final class ManualTest extends FrontendFixture {
    @Test
    void curl() throws Exception {
        String script = String.join("\n", examples("sh", curl.address(), "orders"));
        assertThat(String.join("\n", run("sh", "set -euo pipefail\n" + script)))
                .contains("\"value\":\"placed\"", "\"saved\":2", "\"value\":\"paid\"")
                .doesNotContain("\"error\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"python", "js", "java"})
    void aProgramReadsTheWholeFeed(String language) throws Exception {
        curl.post(changes, lines(0, 2500)).ok();
        List<String> read =
                run(language, examples(language, curl.address(), table).get(0));
        assertThat(read).hasSize(2500).anyMatch(line -> line.contains("k49") && line.contains("2499"));
    }

    @Test
    void theGroupReadsEveryStreamOnceAndInOrderAcrossResizes() throws Exception {
        String script = shellExample("group=", curl.address())
                .replace("\"orders\"", '"' + table + '"')
                .replace("search", table);
        curl.post(changes, lines(0, 100)).ok();
        List<String> read = new ArrayList<>(run("sh", script));
        assertThat(read).hasSize(100);

        curl.post(changes, lines(100, 200)).ok();
        curl.post("/v1/feeds/" + table + "/resize", "{\"streams\": 5}").ok();
        curl.post(changes, lines(200, 300)).ok();
        curl.post("/v1/feeds/" + table + "/resize", "{\"streams\": 2}").ok();
        curl.post(changes, lines(300, 400)).ok();
        read.addAll(run("sh", script));
        List<String> values =
                read.stream().map(line -> Curl.json(line).get("value").asText()).toList();
        assertThat(values).containsExactlyInAnyOrderElementsOf(numbers(0, 400));
        for (int i = 0; i < 350; i++) {
            assertThat(values).containsSubsequence("" + i, "" + (i + 50));
        }
    }

    @Test
    void twoWorkersShareAFeedAcrossAResize() throws Exception {
        String program = examples("python", curl.address(), table).get(1).replace("\"orders\"", '"' + table + '"');
        try (Script one = Script.start("python", program, folder);
                Script other = Script.start("python", program, folder)) {
            while (holders().size() < 2) {
                pauseBeside(one, other);
            }
            curl.post(changes, lines(0, 100)).ok();
            curl.post("/v1/feeds/" + table + "/resize", "{\"streams\": 2}").ok();
            curl.post(changes, lines(100, 200)).ok();
            while (curl.get("/v1/groups/billing").ok().get("lag_changes").asInt(-1) != 0) {
                pauseBeside(one, other);
            }
            pauseBeside(one, other);

            List<String> ofOne = one.stop();
            List<String> ofOther = other.stop();
            assertThat(ofOne).isNotEmpty();
            assertThat(ofOther).isNotEmpty();
            assertThat(Stream.concat(ofOne.stream(), ofOther.stream()))
                    .map(line -> line.substring(line.indexOf(' ') + 1))
                    .containsExactlyInAnyOrderElementsOf(numbers(0, 200));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aPythonProgramGoesOnAfterARetryableRefusalAndALostConnection(int example) throws Exception {
        byte[] page = """
                {"worker": "w", "changes": [{"key": "k", "value": "v"}], "cursor": "c", "commit": {}, "finished": true}
                """.getBytes(UTF_8);
        AtomicInteger requests = new AtomicInteger();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            try (exchange) {
                int request = requests.incrementAndGet();
                if (request == 1) {
                    exchange.sendResponseHeaders(503, -1);
                } else if (request > 2) {
                    exchange.sendResponseHeaders(200, page.length);
                    exchange.getResponseBody().write(page);
                }
            }
        });
        node.start();
        String source = examples("python", "127.0.0.1:" + node.getAddress().getPort(), table)
                .get(example);
        try (Script script = Script.start("python", source, folder)) {
            assertThat(script.nextLine()).isEqualTo("k v");
        } finally {
            node.stop(0);
        }
    }

    /** A tunnel or a proxy may end an answer properly though its source broke off, so HTTP itself shows nothing. */
    @ParameterizedTest
    @ValueSource(strings = {"sh", "js", "java"})
    void aProgramFailsOnLinesThatOnlyLookComplete(String language) throws Exception {
        curl.post(changes, lines(0, 100)).ok();
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", exchange -> {
            String whole = curl.get(exchange.getRequestURI().toString()).body();
            byte[] half = whole.substring(0, whole.indexOf('\n', whole.length() / 2) + 1)
                    .getBytes(UTF_8);
            try (exchange) {
                exchange.sendResponseHeaders(200, half.length);
                exchange.getResponseBody().write(half);
            }
        });
        proxy.start();
        String address = "127.0.0.1:" + proxy.getAddress().getPort();
        String source = language.equals("sh")
                ? shellExample("format=lines", address)
                : examples(language, address, table).get(0);
        try (Script script = Script.start(language, source, folder)) {
            script.fails();
        } finally {
            proxy.stop(0);
        }
    }

    static List<String> examples(String language, String address, String table) throws IOException {
        return Pattern.compile("(?s)```" + language + "\n(.*?)```")
                .matcher(Files.readString(Path.of("../../docs/http.md")))
                .results()
                .map(block -> block.group(1).replace("127.0.0.1:7401", address).replace("/orders/", "/" + table + "/"))
                .toList();
    }

    private static void pauseBeside(Script one, Script other) throws Exception {
        Thread.sleep(50);
        one.checkRuns();
        other.checkRuns();
    }

    private Set<String> holders() {
        return Curl.json(curl.get("/v1/groups/billing").body()).findValues("worker").stream()
                .filter(JsonNode::isTextual)
                .map(JsonNode::asText)
                .collect(Collectors.toSet());
    }

    private String shellExample(String phrase, String address) throws IOException {
        return examples("sh", address, table).stream()
                .filter(example -> example.contains(phrase))
                .findFirst()
                .orElseThrow();
    }

    private List<String> run(String language, String source) throws Exception {
        try (Script script = Script.start(language, source, folder)) {
            return script.succeeds();
        }
    }
}
