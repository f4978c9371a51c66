package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Start;
import braid.json.Json;
import braid.local.ClusterPlan;
import braid.local.Program;
import braid.model.ErrorCode;
import braid.protocol.SourceProtocol.SourceState;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Managing and watching sources, and their repair. */
@Timeout(180)
final class SourceCommandsTest extends SourceFixture {
    private static final String ORDERS = "create table orders (id int primary key); insert into orders values (1), (2)";

    @Test
    void aSourceIsCheckedAddedPausedAndDroppedAndItsPasswordIsKeptNowhere() throws Exception {
        start(ClusterPlan.of(1));
        sql(ORDERS + "; create table visits (page text)");
        add().failedWith(ErrorCode.CONFLICT, "public.visits has no primary key");
        add("--tables", "orders").failedWith(ErrorCode.INVALID_ARGUMENT, "with its schema");
        shell.run("source", "add", "shop", "--postgres", url("postgres"))
                .failedWith(ErrorCode.CONFLICT, "Node 0 cannot use the database", "password");
        Shell.Result inUrl =
                shell.run("source", "add", "shop", "--postgres", url("postgres").replace("@", ":s3cret@"));
        inUrl.failedWith(ErrorCode.INVALID_ARGUMENT, "no password");
        assertThat(inUrl.err()).doesNotContain("s3cret");
        assertThat(shell.run("source", "list").succeeded()).contains("no sources");

        assertThat(add("--exclude", "*.visits").succeeded()).contains("running", "shop.public.orders");
        add().failedWith(ErrorCode.ALREADY_EXISTS, "shop");
        awaitEqual("orders");
        shell.run("source", "repair", "shop").failedWith(ErrorCode.CONFLICT, "backfill");
        shell.run("source", "backfill", "shop", "public.odrers").failedWith(ErrorCode.NOT_FOUND, "odrers");
        shell.run("source", "backfill", "shop", "public.orders").succeeded();
        catchUp("shop");
        assertThat(changes("shop.public.orders")).hasSize(4);

        Path salvage = Files.writeString(
                passwordFile.resolveSibling("salvage.jsonl"),
                "{\"key\": \"9\", \"value\": \"gone\", \"salvaged\": \"0/7/1/0/1/0/0/0/1\"}");
        shell.run("put", "shop.public.orders", "--file", salvage, "--doubtful", "save")
                .failedWith(ErrorCode.CONFLICT, "braid source repair shop");

        assertThat(shell.run("source", "pause", "shop").succeeded()).contains("paused");
        sql("insert into orders values (3); delete from orders where id = 3");
        await("the held log", () -> status().progress().heldWalBytes() > 0);
        assertThat(shell.run("doctor").out()).contains("source shop", "It is paused", "braid source resume shop");
        assertThat(shell.run("cluster", "status").succeeded()).contains("Source 'shop' is paused.");
        assertThat(changes("shop.public.orders")).hasSize(4);
        shell.run("source", "resume", "shop").succeeded();
        catchUp("shop");
        assertThat(changes("shop.public.orders")).hasSize(6);

        assertThat(shell.run("source", "drop", "shop").succeeded()).contains("--force");
        assertThat(postgres.query("select 1 from pg_replication_slots")).hasSize(1);
        shell.run("source", "drop", "shop", "--force").succeeded();
        assertThat(postgres.query("select 1 from pg_publication union all select 1 from pg_replication_slots"))
                .isEmpty();
        shell.run("source", "show", "shop").failedWith(ErrorCode.NOT_FOUND, "shop");
        cluster.close();
        try (Stream<Path> files = Files.walk(cluster.folder())) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains("s3cret"))
                        .as("%s has the password", file)
                        .isFalse();
            }
        }
    }

    @Test
    void aSourceThatHasLostItsDatabaseClaimsNoLaterTimeAndIsReportedEverywhere() throws Exception {
        start(ClusterPlan.of(1));
        sql(ORDERS);
        Map<String, String> asked =
                Map.of("name", "shop", "postgres", url("postgres"), "password_file", passwordFile.toString());
        assertThat(http("/v1/sources", Json.write(asked), 201)).contains("\"state\":\"running\"");
        awaitEqual("orders");
        Instant quiet = Instant.now();
        await("progress while nothing is written", () -> completeThrough().isAfter(quiet));
        assertThat(http("/metrics", null, 200)).contains("braid_source_running{source=\"shop\"} 1.0");
        for (String file : List.of("docs/monitoring.md", "release/prometheus/alerts.yml")) {
            assertThat(sourceMetricsIn(Files.readString(Path.of("../..", file))))
                    .isNotEmpty()
                    .isSubsetOf(sourceMetricsIn(http("/metrics", null, 200)));
        }
        shell.run("doctor").succeeded();
        assertThat(shell.run("cluster", "status").succeeded()).doesNotContainIgnoringCase("source");

        postgres.execute("alter role app nologin;");
        postgres.query("select pg_terminate_backend(pid, 5000) from pg_stat_activity where usename = 'app'");
        sql("insert into orders values (3)");
        Instant committed = Instant.now();
        await("two seconds of lag", () -> status().progress().lagMillis() > 2500);

        assertThat(completeThrough()).isBefore(committed);
        Shell.Result doctor = shell.run("doctor", "--json");
        assertThat(doctor.exitCode()).isOne();
        assertThat(doctor.out()).contains("SOURCE_STOPPED", "not permitted to log in");
        assertThat(shell.run("source", "show", "shop").exitCode()).isOne();
        assertThat(shell.run("cluster", "status").succeeded())
                .contains("NOT EVERY SOURCE IS UP TO DATE", "Source 'shop' has stopped.", "not permitted to log in");
        assertThat(http("/v1/status", null, 200)).contains("\"late_sources\":[\"Source 'shop' has stopped.");
        cluster.awaitReady();
        assertThat(http("/metrics", null, 200))
                .contains("braid_source_running{source=\"shop\"} 0.0", "braid_source_lag_seconds{source=\"shop\"}");
        assertThat(http("/v1/sources", null, 200)).contains("\"state\":\"failing\"");

        postgres.execute("alter role app login");
        await("the commit", () -> completeThrough().isAfter(committed));
        assertThat(changes("shop.public.orders")).hasSize(3);
        assertThat(http("/v1/sources/shop/pause", "", 200)).contains("\"state\":\"paused\"");
        assertThat(http("/v1/sources/shop/resume", "", 200)).contains("\"state\":\"running\"");
        assertThat(http("/v1/sources/shop/backfill", "{}", 200)).contains("shop.public.orders");
        assertThat(http("/v1/sources/shop/repair", "", 409)).contains("backfill");

        postgres.stop();
        assertThat(http("/v1/sources/shop/drop", "{\"force\":true}", 409)).contains("--leave-slot");
        http("/v1/sources/shop/drop", "{\"force\":true,\"leave_slot\":true}", 200);
        http("/v1/sources/shop", null, 404);
        postgres.start();
        add().failedWith(ErrorCode.CONFLICT, "pg_drop_replication_slot");
    }

    @Test
    void aLostSlotAndARestoreOfBraidAreNoticedAndTheRepairSendsTheMissedDeletes() throws Exception {
        start(ClusterPlan.of(1));
        sql(ORDERS + ", (3), (4)");
        add().succeeded();
        awaitEqual("orders");

        shell.run("source", "pause", "shop").succeeded();
        sql("delete from orders where id = 1");
        await(
                "an idle slot",
                () -> postgres.query("select 1 from pg_replication_slots where active")
                        .isEmpty());
        postgres.query("select pg_drop_replication_slot('braid_shop')");
        assertThat(shell.run("source", "resume", "shop").out()).contains("needs_repair", "is gone");
        assertThat(shell.run("doctor").out()).contains("braid source repair shop");
        shell.run("source", "repair", "shop").succeeded();
        awaitEqual("orders");

        cluster.kill(0);
        cluster.copyDisk(0);
        cluster.start(0);
        sql("delete from orders where id = 2; insert into orders values (5)");
        awaitEqual("orders");
        cluster.kill(0);
        cluster.restoreDisk(0);
        cluster.nameRestore(0, "monday");
        cluster.start(0);
        braid.abort();
        connect();
        cluster.awaitReady();
        await("the notice", () -> status().progress().problem().contains("Braid was restored"));
        assertThat(shell.run("doctor").out()).contains("fill it from a snapshot");
        shell.run("source", "repair", "shop").succeeded();
        awaitEqual("orders");
    }

    @Test
    void onASecuredClusterOnlyAnAdminAddsOneAndItMovesToANodeThatHasThePassword() throws Exception {
        Program withPassword = new Program(Program.current().classPath(), Map.of("SHOP_PASSWORD", "plain"));
        start(ClusterPlan.of(3).withSecurity(true).withPrograms(node -> node == 1 ? Program.current() : withPassword));
        postgres.execute("alter role app password 'plain'");
        sql(ORDERS);
        Path admin = cluster.authority().firstToken();
        Path team = Files.writeString(
                folder.resolve("team"),
                as(admin, "--json", "token", "create", "team", "--admin", "shop.*")
                        .jsonLines()
                        .get(0)
                        .get("token")
                        .asText());
        Object[] add = {"source", "add", "shop", "--postgres", url("postgres"), "--password-env", "SHOP_PASSWORD"};

        as(team, add).failedWith(ErrorCode.FORBIDDEN);
        as(admin, add).succeeded();
        for (String verb : List.of("show", "pause", "backfill", "repair", "drop")) {
            as(team, "source", verb, "shop").failedWith(ErrorCode.FORBIDDEN);
        }
        awaitEqual("orders");

        assertThat(status().node()).isEqualTo(2);
        cluster.kill(2);
        sql("delete from orders where id = 1");
        awaitEqual("orders");
        assertThat(status().node()).isZero();
        assertThat(status().progress().state()).isEqualTo(SourceState.RUNNING);

        as(admin, "source", "pause", "shop").succeeded();
        assertThat(as(admin, "cluster", "status").succeeded()).contains("Source 'shop' is paused.");
        assertThat(as(team, "cluster", "status").succeeded()).doesNotContainIgnoringCase("source");
    }

    private Shell.Result as(Path token, Object... arguments) {
        Stream<Object> credentials = Stream.of("--ca", cluster.authority().ca(), "--token-file", token);
        return shell.run(Stream.concat(Stream.of(arguments), credentials).toArray());
    }

    private static List<String> sourceMetricsIn(String text) {
        return Pattern.compile("braid_source_\\w+")
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private Instant completeThrough() {
        return read("shop.progress", Start.snapshot()).stream()
                .map(change -> jsonOf(change).get("complete_through"))
                .map(JsonNode::asText)
                .map(Instant::parse)
                .reduce(Instant.EPOCH, (earlier, later) -> later);
    }

    private String http(String path, String body, int status) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://" + cluster.httpAddress(0) + path));
        if (body != null) {
            request.header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.ofString(body));
        }
        HttpResponse<String> response = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .build()
                .send(request.build(), HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
        return response.body();
    }
}
