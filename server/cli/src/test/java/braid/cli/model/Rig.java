package braid.cli.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import braid.cli.model.History.Cause;
import braid.cli.model.History.Effect;
import braid.cli.model.History.Seen;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Sources;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.local.Program;
import braid.model.Feed;
import braid.protocol.SourceProtocol.SourceProgress;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.protocol.SourceProtocol.SourceState;
import braid.protocol.SourceProtocol.SourceStatus;
import braid.protocol.SourceProtocol.Steering;
import braid.protocol.SourceProtocol.TableState;
import braid.testing.postgres.Postgres;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;

/** Three nodes with small heaps, whose source follows an application's database through a relay. */
final class Rig implements AutoCloseable {
    static final int NODES = 3;

    private static final String SOURCE = "shop";
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final ObjectMapper JSON = new ObjectMapper();

    final List<Cause> causes = new ArrayList<>();

    Postgres postgres;
    Application application;
    Relay relay;
    LocalCluster cluster;
    BraidClient braid;

    /** What a node runs from its next start on. */
    volatile Program program;

    private Path password;

    void start(Path folder, Program first) throws IOException, SQLException {
        program = first;
        postgres = new Postgres(folder);
        postgres.execute("alter system set max_prepared_transactions = 20");
        postgres.execute("alter system set logical_decoding_work_mem = '256kB'");
        postgres.stop();
        postgres.start();
        application = new Application(postgres);
        relay = new Relay(postgres.port());
        password = Files.writeString(folder.resolve("password"), "secret");
        ClusterPlan plan = ClusterPlan.of(NODES).withJavaOptions(List.of("-Xms128m", "-Xmx512m"));
        cluster = LocalCluster.up(folder.resolve("cluster"), plan.withPrograms(node -> program));
        braid = BraidClient.builder()
                .servers(cluster.servers())
                .timeout(PATIENCE)
                .build();
    }

    Sources sources() {
        return braid.admin().sources();
    }

    void add() {
        String url = "postgresql://app@127.0.0.1:" + relay.port() + "/postgres";
        braid.await(sources()
                .add(new SourceSpec(SOURCE, url, password.toString(), "", List.of("public.*"), List.of(), SOURCE, 64)));
    }

    SourceStatus status() {
        return braid.await(sources().show(SOURCE));
    }

    void steer(Steering steering) {
        braid.await(sources().steer(SOURCE, steering));
    }

    /** Notes a step that began earlier and has just ended. */
    void onCause(String table, Effect effect, long from) {
        causes.add(new Cause(table.isEmpty() ? "" : History.PREFIX + table, effect, from, History.now()));
    }

    /** Waits until the source has saved every commit so far, and returns the time up to which that holds. */
    long hearAll() throws Exception {
        long now = History.now();
        assertThat(hearsOrNeedsRepair(now))
                .as("a repair without a cause: %s", status())
                .isTrue();
        return now;
    }

    /** Returns false if the source needs a repair instead. */
    boolean hearsOrNeedsRepair(long time) throws Exception {
        await("the commits so far", () -> {
            SourceProgress progress = status().progress();
            return progress.state() == SourceState.NEEDS_REPAIR || progress.completeThroughMicros() >= time;
        });
        return status().progress().state() != SourceState.NEEDS_REPAIR;
    }

    /** Waits until the source has looked at all tables anew, and all are live. */
    void settle() throws Exception {
        hearAll();
        hearAll(); // Any survey that was under way has ended.
        hearsOrNeedsRepair(History.now() + 3_000_000);
        int[] quietRounds = {0};
        await("only live tables", () -> {
            hearAll();
            boolean live = status().progress().tables().stream().allMatch(table -> table.state() == TableState.LIVE);
            quietRounds[0] = live ? quietRounds[0] + 1 : 0;
            return quietRounds[0] == 4;
        });
    }

    /** Waits until a record that vouches for all so far has been written, and nothing is left to reread. */
    void awaitProgressRecord() throws Exception {
        long now = hearAll();
        await(
                "a progress record",
                () -> read(History.PROGRESS, Start.snapshot()).stream()
                        .anyMatch(seen -> History.throughOf(seen.json()) >= now
                                && seen.json().get("except").isEmpty()));
    }

    History history(long restedAt) throws IOException, SQLException {
        List<String> tables =
                braid.await(braid.admin().list()).stream().map(Feed::name).toList();
        Map<String, List<Seen>> snapshots = new HashMap<>();
        for (String table : tables) {
            if (table.startsWith(History.PREFIX)) {
                snapshots.put(table, read(table, Start.snapshot()));
            }
        }
        braid.await(braid.admin().createFeed("all", tables, 1));
        return new History(
                application.ledger(), causes, read("all", Start.earliest()), application.rows(), snapshots, restedAt);
    }

    void await(String what, Callable<Boolean> condition) throws Exception {
        long began = System.nanoTime();
        while (!condition.call()) {
            assertThat(cluster.running()).as("nodes that live").hasSize(NODES);
            if (System.nanoTime() - began > PATIENCE.toNanos()) {
                fail("Waited in vain for %s. %s", what, status());
            }
            Thread.sleep(50);
        }
    }

    @Override
    public void close() throws IOException {
        if (braid != null) {
            braid.abort();
            cluster.close();
        }
        if (relay != null) {
            relay.close();
        }
        if (postgres != null) {
            postgres.close();
        }
    }

    private List<Seen> read(String feed, Start start) throws IOException {
        List<Seen> changes = new ArrayList<>();
        try (Reader reader = braid.reader(ReadOptions.feed(feed).from(start).untilNow())) {
            while (!reader.isFinished()) {
                Batch batch = reader.poll(Duration.ofMillis(100));
                for (Change change : batch == null ? List.<Change>of() : batch.changes()) {
                    String json =
                            change.isDelete() ? change.headers().get(0).value().text() : change.valueText();
                    String id = JSON.readTree(change.keyText()).path("id").asText();
                    changes.add(new Seen(change.table(), change.keyText(), id, change.isDelete(), JSON.readTree(json)));
                }
            }
        }
        return changes;
    }
}
