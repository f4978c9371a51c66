package braid.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import braid.local.Tools;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** A real browser, on a page that the test serves and to which the page reports. */
final class BrowserTest extends FrontendFixture {
    private static final String REPORTER = """
            <script>
              let reports = Promise.resolve();
              const report = (text) => reports = reports.then(() => fetch("/report", {method: "POST", body: text}));
              const show = (change) => report(change.value);
              onunhandledrejection = (event) => report(event.reason.message);
              EventSource = class extends EventSource {
                constructor(url) {
                  super(url);
                  for (const type of ["open", "error"]) this.addEventListener(type, () => report(type));
                }
              };
            </script>
            """;

    private final HttpServer site = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final BlockingQueue<String> reports = new LinkedBlockingQueue<>();
    private volatile String page = "";

    BrowserTest() throws IOException {
        site.createContext("/", this::serve);
        site.start();
    }

    @Override
    Map<String, String> settings() {
        return Map.of("http.origins", origin("127.0.0.1"));
    }

    @AfterAll
    void stopSite() {
        site.stop(0);
    }

    @Test
    void theManualsPageResumesByItselfAfterItsNodeWasKilled() throws Exception {
        followAcrossAKill(curl.address());
    }

    /** While the node is down nginx answers 502, after which the browser would not try again. */
    @Test
    void theManualsPageAlsoResumesBehindNginx() throws Exception {
        try (Nginx nginx = Nginx.before("http://" + curl.address(), folder)) {
            followAcrossAKill(nginx.address());
        }
    }

    @Test
    void theManualsPageStopsAtARefusalThatIsFinal() throws Exception {
        String example = ManualTest.examples("html", curl.address(), "missing").get(0);
        try (Browser browser = open("127.0.0.1", example)) {
            assertThat(browser.next(2).get(1)).contains("'missing'");
        }
    }

    private void followAcrossAKill(String address) throws Exception {
        try (Browser browser =
                open("127.0.0.1", ManualTest.examples("html", address, table).get(0))) {
            assertThat(browser.next(1)).containsExactly("open");
            curl.post(changes, lines(0, 20)).ok();
            List<String> shown = browser.next(20);
            cluster.kill(0);
            try {
                node(1).post(changes, lines(20, 40)).ok();
                assertThat(browser.next(2)).as("the cut, and a failed attempt").containsExactly("error", "error");
            } finally {
                cluster.start(0);
            }
            while (shown.size() < 40) {
                browser.next(1).stream()
                        .filter(report -> !report.equals("open") && !report.equals("error"))
                        .forEach(shown::add);
            }
            assertThat(shown).isEqualTo(saved());
        }
    }

    @Test
    void aPageOfAnotherOriginCanNeitherWriteNorRead() throws Exception {
        String script = """
                <script type="module">
                  await fetch("URL", {method: "POST", mode: "no-cors", body: '{"key": "k", "value": "v"}'});
                  report(await fetch("URL?wait=0s").then(() => "read", () => "refused"));
                </script>
                """;
        try (Browser browser = open("localhost", script.replace("URL", "http://" + curl.address() + changes))) {
            assertThat(browser.next(1)).containsExactly("refused");
            assertThat(saved()).isEmpty();
        }
    }

    private Browser open(String host, String content) throws IOException {
        assumeTrue(Tools.has("chromium"));
        page = REPORTER + content;
        reports.clear();
        ProcessBuilder chromium = Chromium.with(folder, origin(host)).redirectOutput(Redirect.DISCARD);
        return new Browser(chromium.start(), reports);
    }

    private String origin(String host) {
        return "http://" + host + ":" + site.getAddress().getPort();
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            if (exchange.getRequestMethod().equals("POST")) {
                reports.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            }
            exchange.getResponseHeaders().set("Content-Type", "text/html");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(page.getBytes(UTF_8));
        }
    }

    private record Browser(Process process, BlockingQueue<String> reports) implements AutoCloseable {
        List<String> next(int count) throws InterruptedException {
            List<String> taken = new ArrayList<>();
            while (taken.size() < count) {
                taken.add(reports.take());
            }
            return taken;
        }

        @Override
        public void close() {
            List<ProcessHandle> helpers = process.descendants().toList();
            process.destroyForcibly().onExit().join();
            helpers.forEach(ProcessHandle::destroyForcibly);
        }
    }
}
