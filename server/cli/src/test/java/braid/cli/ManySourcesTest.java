package braid.cli;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.protocol.SourceProtocol.SourceState;
import braid.protocol.SourceProtocol.SourceStatus;
import com.fasterxml.jackson.databind.JsonNode;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The parts of a partitioned database feed one table, while nodes fail. */
@Timeout(300)
final class ManySourcesTest extends SourceFixture {
    private static final int PARTS = 8;
    private static final int KEYS_OF_A_PART = 200;
    private static final int COMMITS_BETWEEN_FAULTS = 50;
    private static final String TABLE = "shop.public.orders";

    private final long seed = Long.getLong("seed", 1);
    private final AtomicIntegerArray commits = new AtomicIntegerArray(PARTS);
    private volatile boolean writing = true;

    @Test
    void everyCommitOfEightDatabasesArrivesOnceAndInOrderThoughTheirNodesAreKilled() throws Exception {
        start(ClusterPlan.of(3));
        for (int part = 0; part < PARTS; part++) {
            postgres.execute("create database part" + part + " owner app");
            in(part, "create table orders (id int primary key, version int)");
            addPart(part);
        }
        catchUpAll();
        List<FutureTask<Map<Integer, List<String>>>> writers =
                IntStream.range(0, PARTS).mapToObj(this::startWriter).toList();
        try {
            killTheBusiestNodeForAWhile();
            killTheBusiestNodeForAWhile();
        } finally {
            writing = false;
        }
        Map<Integer, List<String>> committed = new TreeMap<>();
        for (var writer : writers) {
            committed.putAll(writer.get());
        }
        catchUpAll();

        Map<Integer, List<String>> delivered = new TreeMap<>();
        for (Change change : changes(TABLE)) {
            JsonNode json = jsonOf(change);
            delivered
                    .computeIfAbsent(json(change.keyText()).get("id").intValue(), id -> new ArrayList<>())
                    .add(json.get("op").asText() + json.at("/after/version").asText());
        }
        assertThat(delivered).as("seed %d", seed).isEqualTo(committed);
        assertThat(rowsAfter(read(TABLE, Start.snapshot())).values())
                .containsExactlyInAnyOrderElementsOf(rowsOfAllParts());
    }

    private void killTheBusiestNodeForAWhile() throws Exception {
        awaitMoreCommits();
        Map<Integer, Long> counts = sources().stream().collect(groupingBy(SourceStatus::node, counting()));
        int node =
                Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
        cluster.kill(node);
        await(
                "all sources to run on the other nodes",
                () -> sources().stream()
                        .allMatch(source ->
                                source.node() != node && source.progress().state() == SourceState.RUNNING));
        awaitMoreCommits();
        cluster.start(node);
        cluster.awaitReady();
    }

    private List<SourceStatus> sources() {
        return braid.await(braid.admin().sources().list());
    }

    private void catchUpAll() throws Exception {
        for (int part = 0; part < PARTS; part++) {
            catchUp("p" + part);
        }
    }

    private void awaitMoreCommits() throws Exception {
        int[] before = IntStream.range(0, PARTS).map(commits::get).toArray();
        await(
                "more commits in each database",
                () -> IntStream.range(0, PARTS)
                        .allMatch(part -> commits.get(part) >= before[part] + COMMITS_BETWEEN_FAULTS));
    }

    /** The task returns each key's changes, as their {@code op} and version. A few keys get most of them. */
    private FutureTask<Map<Integer, List<String>>> startWriter(int part) {
        Random random = new Random(seed * PARTS + part);
        FutureTask<Map<Integer, List<String>>> task = new FutureTask<>(() -> {
            Map<Integer, List<String>> histories = new HashMap<>();
            try (Connection connection = connectTo(part);
                    Statement statement = connection.createStatement()) {
                for (int version = 1; writing; version++) {
                    int id = random.nextInt(1 + random.nextInt(KEYS_OF_A_PART)) * PARTS + part;
                    List<String> history = histories.computeIfAbsent(id, key -> new ArrayList<>());
                    if (history.isEmpty() || history.get(history.size() - 1).equals("d")) {
                        statement.execute("insert into orders values (" + id + ", " + version + ")");
                        history.add("c" + version);
                    } else if (random.nextInt(5) == 0) {
                        statement.execute("delete from orders where id = " + id);
                        history.add("d");
                    } else {
                        statement.execute("update orders set version = " + version + " where id = " + id);
                        history.add("u" + version);
                    }
                    commits.incrementAndGet(part);
                    Thread.sleep(random.nextInt(10));
                }
            }
            return histories;
        });
        new Thread(task).start();
        return task;
    }

    private List<JsonNode> rowsOfAllParts() throws SQLException {
        List<JsonNode> rows = new ArrayList<>();
        for (int part = 0; part < PARTS; part++) {
            try (Connection connection = connectTo(part);
                    Statement statement = connection.createStatement();
                    ResultSet found = statement.executeQuery("select to_json(orders) from orders")) {
                while (found.next()) {
                    rows.add(json(found.getString(1)));
                }
            }
        }
        return rows;
    }
}
