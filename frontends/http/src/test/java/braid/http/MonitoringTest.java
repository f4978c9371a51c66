package braid.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.local.Tools;
import braid.model.ErrorCode;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Test;

/** The metrics, the probes, and the page in a real browser. */
final class MonitoringTest extends FrontendFixture {
    private static final String MARKUP = "<img src=x onerror=alert(1)>";

    /** The map's colours for a partition that is idle, and for one with a thousand changes a second or more. */
    private static final int IDLE = 0x1b2539;

    private static final int HOTTEST = 0xfff9ef;

    @Test
    void theManualAndTheAlertRulesNameTheMetricsThatANodeServes() throws Exception {
        curl.post(changes, lines(0, 70)).ok();
        try (BraidClient client = BraidClient.connect(cluster.servers())) {
            client.await(join(client, "scraped", "idler").leave());
        }
        String text = awaitMetrics("braid_group_lag_changes{group=\"scraped\"} 70.0");

        List<String> served = namesIn(text, "(?m)^# TYPE (\\w+)");
        assertThat(namesIn(text, "(?m)^# HELP (\\w+)")).isEqualTo(served);
        assertThat(namesIn(Files.readString(Path.of("../../docs/monitoring.md")), "`(braid_[a-z_]+)`"))
                .filteredOn(name -> !name.equals("braid_tokens_refused_total"))
                .filteredOn(MonitoringTest::needsNoDatabase)
                .containsExactlyInAnyOrderElementsOf(served);
        assertThat(namesIn(
                        Files.readString(Path.of("../../release/prometheus/alerts.yml")), "(braid_\\w+?)(_bucket)?\\b"))
                .filteredOn(MonitoringTest::needsNoDatabase)
                .isNotEmpty()
                .isSubsetOf(served);
    }

    /** SourceCommandsTest checks the others. */
    private static boolean needsNoDatabase(String metric) {
        return !metric.startsWith("braid_source_");
    }

    @Test
    void aNodeWithoutAMajorityIsAliveButNotReady() throws InterruptedException {
        awaitReadiness(200);
        cluster.kill(1);
        cluster.kill(2);
        try {
            awaitReadiness(503).isRefusal(503, ErrorCode.UNAVAILABLE, "Not in touch with a majority");
            curl.get("/health").ok();
            assertThat(awaitMetrics("braid_cluster_nodes_down 2.0")).contains("braid_replica_serves{shard=\"0\"} 0.0");
        } finally {
            cluster.start(1);
            cluster.start(2);
            cluster.awaitReady();
        }
        awaitReadiness(200);
    }

    @Test
    void thePageLightsABusyPartitionAndShowsNamesAsText() throws Exception {
        assumeTrue(Tools.has("chromium"));
        Path picture = folder.resolve("page.png");
        try (BraidClient client = BraidClient.connect(cluster.servers())) {
            GroupWorker worker = join(client, "shown", MARKUP);
            curl.post(changes, lines(0, 70)).ok();
            curl.post("/v1/feeds/" + table + "/move", "{\"from\": 0, \"percent\": 50, \"to\": 1}")
                    .ok();
            holdAtTheHandOff(worker);

            // An overview is reused for most of a second, and a quick browser would get the one from before these
            // writes.
            while (!curl.get("/v1/overview").body().matches("(?s).*\"busy_partitions\": ?1\\b.*")) {
                writeToOneKey();
            }
            CompletableFuture<String> page = CompletableFuture.supplyAsync(() -> render(picture));
            while (!page.isDone()) {
                writeToOneKey();
            }

            assertThat(page.get())
                    .contains(table, "1 of 100 busy", "<td>shown</td>", cluster.address(2), "The hand-off of ")
                    .contains("worker &lt;img src=x onerror=alert(1)&gt;")
                    .doesNotContain("<img src=\"x\"");
        }
        BufferedImage image = ImageIO.read(picture.toFile());
        int[] pixels = image.getRGB(0, 0, image.getWidth(), image.getHeight(), null, 0, image.getWidth());
        assertThat(pixelsOf(HOTTEST, pixels)).as("one cell of 24 by 24").isBetween(24L * 24, 24L * 24 + 50);
        assertThat(pixelsOf(IDLE, pixels)).isGreaterThanOrEqualTo(99L * 24 * 24);
    }

    private void writeToOneKey() throws InterruptedException {
        curl.post(changes, "{\"key\":\"hot\",\"value\":\"v\"}\n".repeat(500)).ok();
        Thread.sleep(20);
    }

    private GroupWorker join(BraidClient client, String group, String name) {
        return client.join(GroupOptions.of(group, table)
                .startingAt(Start.earliest())
                .manualProgress()
                .workerName(name));
    }

    /** Takes every batch and finishes none, until the page has a finding that names the worker. */
    private void holdAtTheHandOff(GroupWorker worker) {
        while (!curl.get("/v1/overview").body().contains("HAND_OFF_HELD")) {
            var unused = worker.poll(Duration.ofMillis(100));
        }
    }

    private String render(Path picture) {
        try {
            Process browser = Chromium.with(
                            folder,
                            "--virtual-time-budget=2500",
                            "--force-prefers-reduced-motion",
                            "--window-size=1400,1200",
                            "--screenshot=" + picture,
                            "--dump-dom",
                            "http://" + cluster.httpAddress(1) + "/")
                    .start();
            String page = new String(browser.getInputStream().readAllBytes(), UTF_8);
            assertThat(browser.waitFor()).isZero();
            return page;
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The figures of the whole cluster may be some seconds old. The test's timeout ends the wait. */
    private String awaitMetrics(String line) throws InterruptedException {
        Curl.Reply reply = curl.get("/metrics");
        while (!reply.body().contains(line)) {
            assertThat(reply.status()).as(reply.body()).isEqualTo(200);
            Thread.sleep(250);
            reply = curl.get("/metrics");
        }
        return reply.body();
    }

    private Curl.Reply awaitReadiness(int status) throws InterruptedException {
        Curl.Reply reply = curl.get("/ready");
        while (reply.status() != status) {
            Thread.sleep(100);
            reply = curl.get("/ready");
        }
        return reply;
    }

    private static long pixelsOf(int colour, int[] pixels) {
        return Arrays.stream(pixels)
                .filter(pixel -> (pixel & 0xffffff) == colour)
                .count();
    }

    private static List<String> namesIn(String text, String pattern) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .distinct()
                .toList();
    }
}
