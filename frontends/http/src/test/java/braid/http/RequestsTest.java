package braid.http;

import static braid.model.ErrorCode.INVALID_ARGUMENT;
import static braid.model.ErrorCode.NOT_FOUND;
import static braid.model.ErrorCode.TOO_LARGE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.URLConnection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests as common clients and proxies make them, and answers as common parsers take them. */
final class RequestsTest extends FrontendFixture {
    private static final String LAST = " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n";

    @Override
    ClusterPlan plan() {
        return ClusterPlan.of(1).withSettings(Map.of("http.origins", FRIEND));
    }

    @Test
    void headGetsTheStatusAndTypeOfGetAndNoBody() throws IOException {
        for (String path : List.of(
                "/",
                "/health",
                "/ready",
                "/v1/tables",
                "/v1/tables/missing",
                changes + "?from=Bx",
                changes + "?wait=0s&format=events")) {
            Curl.Reply head = curl.send("HEAD", path, "");
            assertThat(head.status()).as(path).isEqualTo(curl.get(path).status());
            assertThat(head.headers().firstValue("Content-Type"))
                    .isEqualTo(curl.get(path).headers().firstValue("Content-Type"));
        }
        String endless = "HEAD " + changes + "?format=lines HTTP/1.1\r\nHost: localhost\r\n\r\n";
        assertThat(curl.raw(endless + "HEAD " + changes + "?wait=5m" + LAST + "\r\n"))
                .matches("(HTTP/1.1 200 OK\r\n([\\w-]+: .*\r\n)+\r\n){2}");
    }

    @ParameterizedTest
    @CsvSource({"my+team, my team", "c%2B%2B, c++", "a;b, a;b", "café, café", "th%C3%A9, thé"})
    void aNameInAQueryMeansWhatItsSenderMeant(String written, String meant) throws IOException {
        assertThat(curl.raw("GET " + changes + "?stream=0&wait=0s&group=" + written + LAST + "\r\n"))
                .contains(" 200 ");
        assertThat(groups()).contains(meant);
    }

    @Test
    void aTimesZoneMayBeEscapedOrNot() {
        for (String time : List.of(
                "2100-01-01T01:00:00+01:00",
                "2100-01-01T01:00:00%2B01:00",
                "2100-01-01+01:00+01:00",
                "2100-01-01T01:00:00.000+01:00")) {
            assertThat(curl.get(changes + "?wait=1ms&from=" + time)
                            .ok()
                            .get("complete_through")
                            .asText())
                    .isEqualTo("2099-12-31T23:59:59.999Z");
        }
    }

    @Test
    void whatCannotBeDecodedIsRefusedRatherThanMisread() throws IOException {
        curl.get(changes + "?stream=0&wait=0s&group=caf%E9").isRefusal(400, INVALID_ARGUMENT, "UTF-8");
        curl.post(changes, lines(0, 1), "Content-Encoding", "gzip").isRefusal(400, INVALID_ARGUMENT, "uncompressed");
        assertThat(curl.raw("POST " + changes + LAST + "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n"))
                .contains(" 400 ", "gzip");
    }

    @Test
    void whatAProxyAddsIsTaken() throws IOException {
        assertThat(curl.raw("GET http://localhost/v1/tables" + LAST + "\r\n")).contains(" 200 ", table);
        String cookie = "c=" + "x".repeat(7000);
        curl.get("/v1/tables", "Cookie", cookie, "X-Forwarded-Access-Token", cookie, "X-Id-Token", cookie)
                .ok();
        assertThat(curl.send(
                                "OPTIONS",
                                changes,
                                "",
                                "Origin",
                                FRIEND,
                                "Access-Control-Request-Headers",
                                "cache-control,traceparent")
                        .headers()
                        .firstValue("Access-Control-Allow-Headers"))
                .hasValue("cache-control,traceparent");
    }

    @Test
    void aHeadPastALimitIsToldWhich() throws IOException {
        curl.get("/v1/tables/" + "x".repeat(8 << 10)).isRefusal(414, TOO_LARGE, "8192");
        curl.get("/v1/tables", "Cookie", "x".repeat(32 << 10)).isRefusal(431, TOO_LARGE, "32768");
        assertThat(curl.raw("GET /health" + LAST + "a: b\r\n".repeat(98) + "\r\n"))
                .contains(" 200 ");
        assertThat(curl.raw("GET /health" + LAST + "a: b\r\n".repeat(99) + "\r\n"))
                .contains(" 431 ", "100 header fields");
    }

    @Test
    void aReadThatIsRefusedOrOnlyLooksMakesNoGroup() {
        String read = changes + "?from=latest&group=unmade&stream=";
        curl.get(read + 9).isRefusal(404, NOT_FOUND, "0 to 3");
        assertThat(groups()).doesNotContain("unmade");
        assertThat(curl.send("HEAD", read + 2, "").status()).isEqualTo(200);
        assertThat(groups()).doesNotContain("unmade");
    }

    @Test
    void quietLinesKeepAProxyFromTimingOutAndStayOneChangeEach() throws IOException {
        URLConnection request = URI.create("http://" + curl.address() + changes + "?format=lines&limit=1")
                .toURL()
                .openConnection();
        request.setReadTimeout(60_000); // As nginx does.
        try (BufferedReader answer = new BufferedReader(new InputStreamReader(request.getInputStream(), UTF_8))) {
            assertThat(answer.read()).isEqualTo(' ');
            curl.post(changes, lines(0, 1)).ok();
            assertThat(answer.lines().map(line -> Curl.json(line).get("key").asText()))
                    .containsExactly("k0");
        }
    }

    @Test
    void pythonSplitsAnAnswerOnlyBetweenChanges() throws Exception {
        curl.post(
                        changes,
                        "{\"key\": \"é\\u0085\", \"value\": \"🥐\\u2028\\u2029\", \"headers\": {\"\\u2028\": \"\\u2029\"}}")
                .ok();
        String source = """
                import json, urllib.request
                answer = urllib.request.urlopen("http://%s?format=events&until_now=true")
                for line in answer.read().decode(answer.headers.get_content_charset("latin-1")).splitlines():
                    if '"key"' in line:
                        change = json.loads(line.removeprefix("data:"))
                        print(ascii([change["key"], change["value"], change["headers"]]))
                """;
        try (Script script = Script.start("python", source.formatted(curl.address() + changes), folder)) {
            assertThat(script.succeeds())
                    .containsExactly("['\\xe9\\x85', '\\U0001f950\\u2028\\u2029', {'\\u2028': '\\u2029'}]");
        }
    }

    private List<String> groups() {
        return curl.get("/v1/groups").ok().findValuesAsText("name");
    }
}
