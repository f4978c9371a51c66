package braid.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import braid.local.ClusterPlan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every request goes through nginx with its defaults: it asks in HTTP/1.0, and gathers what it is sent. */
@Timeout(
        value = 120,
        threadMode = SEPARATE_THREAD) // Java's HTTP client ignores an interrupt while it waits for a line.
class ProxyTest extends FrontendFixture {
    private final List<Script> scripts = new ArrayList<>();
    private Nginx nginx;

    @Override
    ClusterPlan plan() {
        return ClusterPlan.of(1);
    }

    Nginx startProxy() throws Exception {
        return Nginx.before("http://" + cluster.httpAddress(0), folder);
    }

    @Override
    Curl entrance() throws Exception {
        nginx = startProxy();
        return new Curl(nginx.address());
    }

    @AfterEach
    void stopScripts() {
        scripts.forEach(Script::close);
        scripts.clear();
    }

    @AfterAll
    void stopProxy() {
        if (nginx != null) {
            nginx.close();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"lines", "events"})
    void eachChangeArrivesWhileItsAnswerIsStillOpen(String format) {
        try (Stream<String> answer = curl.stream(changes + "?from=latest&format=" + format)) {
            Iterator<String> read =
                    answer.filter(line -> line.contains("\"key\"")).iterator();
            for (int i = 0; i < 3; i++) {
                curl.post(changes, lines(i, i + 1)).ok();
                assertThat(read.next()).contains("\"value\":\"" + i + "\"");
            }
        }
    }

    @Test
    void aReadThatIsNotCutEndsWell() throws Exception {
        curl.post(changes, lines(0, 2500)).ok();
        assertThat(start("python", example("python")).succeeds()).hasSize(2500);
        assertThat(start("js", example("js")).succeeds()).hasSize(2500);
        assertThat(download("?format=lines&until_now=true").succeeds()).hasSize(2500);
    }

    /** Each read asks for one change more than there are, so it is open when the node dies, however fast it is. The Python program retries. */
    @Test
    void aReadThatAKilledNodeCutsFails() throws Exception {
        curl.post(changes, lines(0, 100).replace("\"}", " ".repeat(1000) + "\"}"))
                .ok();
        for (String language : List.of("js", "java")) {
            start(language, example(language).replace("until_now=true", "limit=101"));
        }
        download("?format=lines&limit=101");
        download("?format=events&limit=101");
        List<Script> failing = List.copyOf(scripts);
        for (Script script : failing) {
            script.nextLine();
        }
        Script retrying = Script.start(
                "python",
                example("python").replace("until_now=true", "limit=101"),
                folder,
                Map.of("PYTHONUNBUFFERED", "1"));
        scripts.add(retrying);
        for (int i = 0; i < 100; i++) {
            retrying.nextLine();
        }

        cluster.kill(0);
        try {
            for (Script script : failing) {
                script.fails();
            }
        } finally {
            cluster.start(0);
            cluster.awaitReady();
        }
        curl.post(changes, "{\"key\": \"after\", \"value\": \"restart\"}").ok();
        assertThat(retrying.nextLine()).isEqualTo("after restart");
    }

    private String example(String language) throws Exception {
        return ManualTest.examples(language, curl.address(), table).get(0);
    }

    /** Reads with curl, which knows nothing of Braid and can only go by HTTP's own signs. */
    private Script download(String query) throws Exception {
        return start("sh", "curl -fsSN 'http://" + curl.address() + changes + query + "'");
    }

    private Script start(String language, String source) throws Exception {
        Script script = Script.start(language, source, folder);
        scripts.add(script);
        return script;
    }
}
