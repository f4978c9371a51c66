package braid.http;

import static braid.model.ErrorCode.ALREADY_EXISTS;
import static braid.model.ErrorCode.FORBIDDEN;
import static braid.model.ErrorCode.INVALID_ARGUMENT;
import static braid.model.ErrorCode.NOT_FOUND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Management, the frontend's description of itself, and whom it lets in. */
final class SiteTest extends FrontendFixture {
    @Test
    void feedsAreManagedOverTheHistoryAlreadyThere() {
        curl.post(changes, lines(0, 20)).ok();
        String create = "{\"name\": \"all\", \"tables\": [\"" + table + "\"], \"streams\": 2}";
        assertThat(curl.post("/v1/feeds", create).status()).isEqualTo(201);
        curl.post("/v1/feeds", create).isRefusal(409, ALREADY_EXISTS, "all");
        assertThat(values(curl.get("/v1/feeds/all/changes?until_now=true").ok()))
                .isEqualTo(saved());
        curl.post("/v1/feeds/all/resize", "{\"streams\": 3}").ok();
        assertThat(curl.get("/v1/feeds/all").ok().get("streams").asInt()).isEqualTo(3);
        assertThat(curl.get("/v1/feeds").ok().findValuesAsText("name")).contains("all");
        assertThat(curl.get("/v1/tables").ok().findValuesAsText("name"))
                .contains(table)
                .doesNotContain("all");
        curl.send("DELETE", "/v1/feeds/all", "").ok();
        curl.get("/v1/feeds/all").isRefusal(404, NOT_FOUND, "'all'");
    }

    @Test
    void aBadBodyIsExplained() {
        curl.post("/v1/tables", "").isRefusal(400, INVALID_ARGUMENT, "JSON object");
        curl.post("/v1/tables", "{\"name\": \"a\"}").isRefusal(400, INVALID_ARGUMENT, "partitions");
        curl.post("/v1/tables", "{\"name\": \"a\", \"partitions\": 1.5}")
                .isRefusal(400, INVALID_ARGUMENT, "whole number");
        curl.post("/v1/tables", "{\"name\": \"a\", \"partitions\": 1, \"stream\": 1}")
                .isRefusal(400, INVALID_ARGUMENT, "\"stream\"");
        curl.post("/v1/tables", "\0{\0\0").isRefusal(400, INVALID_ARGUMENT, "UTF-8");
        curl.get("/v2").isRefusal(404, NOT_FOUND, "openapi.json");
    }

    @Test
    void theDescriptionListsTheMethodsAndParametersThatAreServed() {
        JsonNode api = curl.get("/v1/openapi.json").ok();
        assertThat(api.get("paths")).hasSizeGreaterThan(10);
        for (Map.Entry<String, JsonNode> described : api.get("paths").properties()) {
            String path = described.getKey().replaceAll("\\{\\w+}", table);
            String allowed =
                    curl.send("PUT", path, "").headers().firstValue("Allow").orElseThrow();
            assertThat(described.getValue().fieldNames())
                    .toIterable()
                    .as(path)
                    .filteredOn(name -> !name.equals("parameters"))
                    .containsExactlyInAnyOrder(allowed.replace("GET, HEAD", "GET")
                            .toLowerCase(Locale.ROOT)
                            .split(", "));
        }
        api.findValuesAsText("$ref")
                .forEach(ref -> assertThat(api.at(ref.substring(1))).as(ref).isNotEmpty());
        assertThat(api.at("/components/parameters").findValuesAsText("name")).contains(Query.parameters());
    }

    @Test
    void aFollowedChangeHasEveryFieldThatTheDescriptionRequires() {
        curl.post(changes, lines(0, 1)).ok();
        JsonNode change = curl.get(changes + "?from=earliest").ok().at("/changes/0");
        JsonNode required = curl.get("/v1/openapi.json").ok().at("/components/schemas/Change/required");
        assertThat(required).isNotEmpty();
        assertThat(required).map(JsonNode::asText).allMatch(change::has);
    }

    /** To a host that is neither loopback nor HTTPS, a browser sends nothing that says whose image this is. */
    @Test
    void anImageOfAnUnknownPageMakesNoGroup() {
        String read = changes + "?group=" + table + "&from=latest&wait=0s";
        String browser = "Mozilla/5.0 (X11; Linux x86_64)";
        curl.get(read, "User-Agent", browser, "Accept-Language", "en").isRefusal(403, FORBIDDEN, "origin");
        curl.get(read, "User-Agent", browser, "Accept-Language", "en", "Referer", "http://stranger.test/")
                .isRefusal(403, FORBIDDEN, "origin");
        assertThat(curl.get("/v1/groups").ok().findValuesAsText("name")).doesNotContain(table);

        curl.get(read, "User-Agent", browser, "Accept-Language", "en", "Referer", "http://" + curl.address() + "/")
                .ok();
        assertThat(curl.get("/v1/groups").ok().findValuesAsText("name")).contains(table);
    }

    @Test
    void aPageOfAnotherOriginCannotDriveTheFrontend() throws IOException {
        curl.post(changes, lines(0, 1), "Origin", "http://stranger.test").isRefusal(403, FORBIDDEN, "http.origins");
        curl.post(changes, lines(0, 1), "Origin", "null").isRefusal(403, FORBIDDEN, "origin");
        curl.post(changes, lines(0, 1), "Origin", "http://127.0.0.1:1").isRefusal(403, FORBIDDEN, "origin");
        curl.get(changes, "Sec-Fetch-Site", "cross-site").isRefusal(403, FORBIDDEN, "origin");
        assertThat(curl.raw("GET /v1/tables HTTP/1.0\r\nHost: rebound.test:7401\r\n\r\n"))
                .contains(" 403 ", "http.hosts");
        assertThat(saved()).isEmpty();

        curl.post(changes, lines(0, 1), "Origin", "http://" + curl.address()).ok();
        assertThat(curl.send("OPTIONS", changes, "", "Origin", FRIEND)
                        .headers()
                        .allValues("Access-Control-Allow-Origin"))
                .containsExactly(FRIEND);
        curl.post(changes, lines(1, 2), "Origin", FRIEND).ok();
        assertThat(saved()).hasSize(2);
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws IOException {
        String slow = "GET " + changes + "?wait=100ms HTTP/1.1\r\nHost: [::1]:1\r\n\r\n";
        String quick = "GET /%zz HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
        assertThat(curl.raw(slow + quick)).containsSubsequence(" 200 ", "\"changes\":[]", " 400 ", "hexadecimal");
    }

    @Test
    void aThousandOpenReadersAllGetTheNextChange() throws IOException {
        List<Socket> readers = new ArrayList<>();
        try {
            while (readers.size() < 1_000) {
                readers.add(curl.connect("GET " + changes + "?format=lines&limit=1 HTTP/1.0\r\n\r\n"));
            }
            for (Socket reader : readers) {
                assertThat(new String(reader.getInputStream().readNBytes(12), UTF_8))
                        .endsWith(" 200");
            }
            curl.post(changes, lines(7, 8)).ok();
            for (Socket reader : readers) {
                assertThat(reader.getInputStream().readAllBytes()).asString().containsOnlyOnce("\"value\":\"7\"");
            }
        } finally {
            for (Socket reader : readers) {
                reader.close();
            }
        }
    }
}
