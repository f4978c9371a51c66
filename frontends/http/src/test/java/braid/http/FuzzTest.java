package braid.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import braid.local.ClusterPlan;
import braid.model.Cursor;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Bad and outsize requests to a node with the smallest heap. {@code -Dfuzz.seed} and {@code -Dfuzz.requests} run more. */
final class FuzzTest extends FrontendFixture {
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final int REQUESTS = Integer.getInteger("fuzz.requests", 3000);
    private static final int SENDERS = 8;
    private static final int GLANCE_MILLIS = 50;
    private static final int ANSWER_MILLIS = 60_000;
    private static final int MIB = 1 << 20;
    private static final String UNANSWERED = "none";

    @Override
    ClusterPlan plan() {
        return ClusterPlan.of(1).withSettings(settings()).withJavaOptions(List.of("-Xms224m", "-Xmx224m"));
    }

    @AfterEach
    void theNodeStillServesAndHasMetNoBug() throws IOException {
        assertThat(Files.readAllLines(cluster.log(0))).noneMatch(line -> line.matches(".*(ERROR|OutOfMemory).*"));
        String cursor =
                curl.get(changes + "?from=latest&wait=0s").ok().get("cursor").asText();
        curl.post(changes, lines(0, 1)).ok();
        assertThat(values(curl.get(changes + "?wait=0s&from=" + cursor).ok())).contains("0");
    }

    @Test
    @Timeout(3600)
    void damagedRequestsAreServedOrRefused() throws Exception {
        curl.post(changes, lines(0, 100)).ok();
        Cursor cursor = Cursor.parse(curl.get(changes + "?group=g&stream=0&limit=1")
                .ok()
                .get("cursor")
                .asText());
        String writer = curl.post("/v1/tables/" + table + "/writers", "")
                .ok()
                .get("writer")
                .asText();
        SortedMap<String, Integer> statuses = new ConcurrentSkipListMap<>();
        List<Callable<Integer>> sendings = LongStream.range(SEED, SEED + REQUESTS)
                .<Callable<Integer>>mapToObj(seed -> () -> {
                    String status = statusOf(new RandomRequests(seed, table, cursor, writer).next(), seed);
                    return statuses.merge(status, 1, Integer::sum);
                })
                .toList();
        ExecutorService senders = Executors.newFixedThreadPool(SENDERS);
        try {
            for (Future<Integer> sent : sendings.stream().map(senders::submit).toList()) {
                sent.get();
            }
        } finally {
            senders.shutdownNow();
        }
        System.out.println("Statuses: " + statuses);
        assertThat(statuses).as("the layers that were reached").containsKeys("200", "400", "404", "409", "414");
    }

    @ParameterizedTest
    @MethodSource("bodies")
    void aBodyThatSwellsInMemoryIsServedOrRefused(String path, int status, Supplier<String> body) {
        Curl.Reply reply = curl.post(path.isEmpty() ? changes : path, body.get());
        assertThat(reply.status()).as(() -> reply.body().substring(0, 100)).isEqualTo(status);
    }

    @Test
    void smallBodiesThatSwellAreServedOrRefusedWhenTheyComeTogether() {
        String body = withHeaders("\"" + "n".repeat(1000) + "\":[" + "0,".repeat(999) + "0]")
                .repeat(10);
        List<CompletableFuture<Curl.Reply>> replies = Stream.generate(() ->
                        CompletableFuture.supplyAsync(() -> curl.post(changes, body), task -> new Thread(task).start()))
                .limit(40)
                .toList();
        assertThat(replies.stream().map(reply -> reply.join().status()))
                .isSubsetOf(200, 429)
                .contains(200);
    }

    @Test
    void theLargestWriteIsNotTakenForStalledWhileOthersAreServed() {
        String body = withValue('"' + "x".repeat(140) + '"').repeat(100_000);
        for (int i = 0; i < 3; i++) {
            var reply = CompletableFuture.supplyAsync(() -> curl.post(changes, body), task -> new Thread(task).start());
            while (!reply.isDone()) {
                IntStream.range(0, 8).parallel().forEach(each -> curl.get("/v1/tables"));
            }
            assertThat(reply.join().status()).isIn(200, 429);
        }
    }

    @Test
    void namesAreNotRememberedFromOneRequestToTheNext() {
        for (int i = 0; i < 400; i++) {
            String name = i + "n".repeat(40_000);
            String body = join(20, n -> "\"" + n + "-" + name + "\":0");
            assertThat(curl.post("/v1/tables", "{" + body + "}").status()).isEqualTo(400);
        }
    }

    private static Stream<Arguments> bodies() {
        return Stream.of(
                write("millions of headers", 413, () -> withHeaders("\"h\":[" + "\"\",".repeat(5 * MIB) + "\"\"]")),
                write("millions in a line that fits", 413, () -> withHeaders("\"h\":[" + "0,".repeat(3 * MIB) + "0]")),
                write("headers with no values", 413, () -> withHeaders(join(600_000, i -> "\"" + i + "\":[]"))),
                write(
                        "the most headers in each line",
                        200,
                        () -> withHeaders("\"\":[" + "\"\",".repeat(32_767) + "\"\"]")
                                .repeat(160)),
                write("one header more", 413, () -> withHeaders("\"\":[" + "\"\",".repeat(32_768) + "\"\"]")),
                write(
                        "a long name for many values",
                        413,
                        () -> withHeaders("\"" + "n".repeat(250) + "\":[" + "0,".repeat(250) + "0]")
                                .repeat(20_000)),
                write(
                        "a value with many names",
                        413,
                        () -> withValue("{" + join(700_000, i -> "\"" + i + "\":0") + "}")),
                write("many null fields", 400, () -> "{" + join(500_000, i -> "\"" + i + "\":null") + "}"),
                write("a long string", 413, () -> withValue("\"Ω" + "x".repeat(7 * MIB) + "\"")),
                write("a long list", 413, () -> withValue("[\"Ω\"" + ",0".repeat(3 * MIB) + "]")),
                write("a long number", 413, () -> withValue("1".repeat(7 * MIB))),
                write("deep lists", 413, () -> withValue("[".repeat(7 * MIB))),
                write("too many lines", 413, () -> withValue("0").repeat(100_001)),
                write("the most lines", 200, () -> withValue("0").repeat(100_000)),
                write("only line ends", 400, () -> "\n".repeat(16 * MIB)),
                body("the most objects", "/v1/feeds", 400, () -> "{\"tables\":[" + "{},".repeat(19_990) + "{}]}"),
                body("many objects", "/v1/feeds", 413, () -> "{\"tables\":[" + "{},".repeat(340_000) + "{}]}"),
                body("a large definition", "/v1/feeds", 413, () -> " ".repeat(2 * MIB)));
    }

    private static Arguments write(String name, int status, Supplier<String> body) {
        return body(name, "", status, body);
    }

    private static Arguments body(String name, String path, int status, Supplier<String> body) {
        return argumentSet(name, path, status, body);
    }

    private static String withValue(String value) {
        return "{\"key\":\"k\",\"value\":" + value + "}\n";
    }

    private static String withHeaders(String headers) {
        return withValue("0,\"headers\":{" + headers + "}");
    }

    private static String join(int count, IntFunction<String> part) {
        return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining(","));
    }

    private String statusOf(RandomRequests.Request request, long seed) throws IOException {
        String line;
        try (Socket socket = curl.connect("")) {
            socket.setSoTimeout(request.mustBeAnswered() ? ANSWER_MILLIS : GLANCE_MILLIS);
            socket.getOutputStream().write(request.bytes().getBytes(ISO_8859_1));
            BufferedReader answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
            do {
                line = answer.readLine();
            } while (line != null && (line.isEmpty() || line.contains(" 100 ")));
        } catch (SocketTimeoutException waiting) {
            line = UNANSWERED;
        } catch (IOException reset) {
            line = reset.toString();
        }
        String what = "seed " + seed + ": "
                + request.bytes().substring(0, Math.min(500, request.bytes().length()));
        if (UNANSWERED.equals(line) && !request.mustBeAnswered()) {
            return UNANSWERED;
        }
        assertThat(line).as("%s", what).matches("HTTP/1.1 [24]\\d\\d .*");
        return line.substring(9, 12);
    }
}
