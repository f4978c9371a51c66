package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.Change;
import braid.host.faults.FaultProtocol.Cut;
import braid.local.ClusterPlan;
import braid.protocol.SourceProtocol.SourceState;
import braid.protocol.SourceProtocol.SourceStatus;
import braid.protocol.SourceProtocol.TableState;
import com.fasterxml.jackson.databind.JsonNode;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Concurrent transactions, key changes, truncations and migrations, while the source's node and its database fail, and a shard is split. */
@Timeout(300)
final class SourceUnderFaultsTest extends SourceFixture {
    private static final int ROWS = 18_000;
    private static final int WRITERS = 3;

    private final long seed = Long.getLong("seed", 1);
    private final Map<Integer, Instant> returnedAt = new ConcurrentHashMap<>();
    private volatile boolean writing = true;

    @Test
    void theCopyEndsEqualAndEachChangeIsSavedOnceAndBeforeTheProgressThatVouchesForIt() throws Exception {
        start(ClusterPlan.of(3)
                .withSettings(Map.of("testing.fault.switch", "true", "cluster.moves", "true", "cluster.shards", "12")));
        sql("create sequence versions; create table ledger (id serial primary key);"
                + "create table carts (id int primary key);"
                + "create table orders (id int primary key, version int, receipt text);"
                + "alter table orders alter receipt set storage external;"
                + "insert into orders select n, 0, repeat('x', case when n % 100 = 0 then 3000 else 3 end)"
                + " from generate_series(0, " + ROWS + ") n");
        add().succeeded();
        List<FutureTask<Void>> writers = new ArrayList<>();
        for (int writer = 0; writer < WRITERS; writer++) {
            writers.add(startWriter(writer));
        }
        try {
            strikeInTurn();
        } finally {
            writing = false;
        }
        for (FutureTask<Void> writer : writers) {
            writer.get();
        }

        for (String table : List.of("orders", "carts", "ledger")) {
            awaitEqual(table);
        }
        assertNoChangeIsRepeatedOrOlderThanTheOneBefore(changes("shop.public.orders"));
        assertNoChangeIsRepeatedOrOlderThanTheOneBefore(changes("shop.public.carts"));
        assertThat(changes("shop.public.ledger").stream()
                        .map(SourceFixture::jsonOf)
                        .filter(change -> change.get("op").asText().equals("c"))
                        .map(change -> change.at("/after/id").asText()))
                .hasSizeGreaterThan(500)
                .containsExactlyInAnyOrderElementsOf(postgres.query("select id from ledger"));
        assertProgressFollowsTheCommits();
    }

    private void strikeInTurn() throws Exception {
        int killed = nodeInABackfill();
        cluster.kill(killed);
        sql("alter table orders add phone text; truncate carts");
        awaitRunningElsewhere(killed);
        cluster.start(killed);
        cluster.awaitReady();

        int paused = nodeInABackfill();
        cluster.pause(paused);
        awaitRunningElsewhere(paused);
        sql("alter table orders add state text default 'new'");
        cluster.resume(paused);
        cluster.awaitReady();

        int cutOff = nodeInABackfill();
        sql("truncate carts");
        do {
            cut(cutOff, 6_000_000);
        } while (!runsElsewhereWithin(cutOff, Duration.ofSeconds(4)));
        cluster.awaitReady();

        nodeInABackfill();
        shell.run("shard", "split", 4).succeeded();

        nodeInABackfill();
        postgres.crash();
        postgres.start();
        sql("alter table orders rename phone to mobile");

        nodeInABackfill();
        postgres.stop();
        awaitState(SourceState.FAILING);
        postgres.start();
        awaitState(SourceState.RUNNING);
    }

    /** Returns the source's node while that copies the orders. */
    private int nodeInABackfill() throws Exception {
        catchUp("shop");
        while (true) {
            SourceStatus status = braid.await(braid.admin().sources().backfill("shop", List.of("public.orders")));
            if (status.progress().count(TableState.COPYING) > 0) {
                return status.node();
            }
        }
    }

    private void awaitRunningElsewhere(int node) throws Exception {
        assertThat(runsElsewhereWithin(node, Duration.ofSeconds(60))).isTrue();
    }

    /** Asks another node, since one that is cut off from the rest still answers clients. */
    private boolean runsElsewhereWithin(int node, Duration time) throws Exception {
        try (BraidClient other = BraidClient.builder()
                .servers(cluster.address((node + 1) % 3))
                .withoutAddressSearch()
                .build()) {
            for (long began = System.nanoTime(); System.nanoTime() - began < time.toNanos(); Thread.sleep(20)) {
                SourceStatus status = other.await(other.admin().sources().show("shop"));
                if (status.node() != node && status.progress().state() == SourceState.RUNNING) {
                    return true;
                }
            }
            return false;
        }
    }

    /** The node still reaches the database, and goes on reading the slot. */
    private void cut(int node, long micros) {
        try (BraidClient client = BraidClient.builder()
                .servers(cluster.address(node))
                .withoutAddressSearch()
                .build()) {
            client.await(client.call(new Cut(List.of(node), List.of(cluster.address(node)), false, micros)));
        }
    }

    private void assertNoChangeIsRepeatedOrOlderThanTheOneBefore(List<Change> changes) {
        Map<String, String> positions = new HashMap<>();
        Map<String, Integer> versions = new HashMap<>();
        for (Change change : changes) {
            JsonNode json = jsonOf(change);
            String position = json.at("/source/position").asText();
            String earlier = positions.put(change.keyText(), position);
            assertThat(position).as("seed %d, %s", seed, json).isGreaterThan(earlier == null ? "" : earlier);
            JsonNode version = json.at("/after/version");
            Integer before = version.isInt() ? versions.put(change.keyText(), version.intValue()) : null;
            if (before != null) {
                assertThat(version.intValue())
                        .as("seed %d, %s", seed, json)
                        .isGreaterThanOrEqualTo(json.get("op").asText().equals("r") ? before : before + 1);
            }
        }
    }

    private void assertProgressFollowsTheCommits() {
        shell.run("feed", "create", "billing", "--tables", "shop.public.ledger,shop.progress")
                .succeeded();
        Set<Instant> vouched = new HashSet<>();
        Instant through = Instant.EPOCH;
        for (Change change : changes("billing")) {
            JsonNode json = jsonOf(change);
            if (json.has("complete_through")) {
                through = Instant.parse(json.get("complete_through").asText());
                vouched.add(through);
            } else if (json.get("op").asText().equals("c")) {
                assertThat(returnedAt.getOrDefault(json.at("/after/id").intValue(), Instant.MAX))
                        .as("when the commit of %s returned", json)
                        .isAfter(through);
            }
        }
        assertThat(vouched).hasSizeGreaterThan(3);
    }

    private FutureTask<Void> startWriter(int writer) {
        Random random = new Random(seed * WRITERS + writer);
        FutureTask<Void> task = new FutureTask<>(() -> {
            while (writing) {
                try (Connection connection = postgres.connect();
                        Statement statement = connection.createStatement()) {
                    connection.setAutoCommit(false);
                    while (writing) {
                        statement.execute(write(writer, random));
                        int id = enterInLedger(statement);
                        connection.commit();
                        returnedAt.put(id, Instant.now());
                        Thread.sleep(random.nextInt(10));
                    }
                } catch (SQLException e) {
                    // Only the end of the server may end a connection, and only a migration may cause a deadlock.
                    assertThat(e.getSQLState()).as(e.toString()).matches("08.*|57P.*|40P01");
                    Thread.sleep(50);
                }
            }
            return null;
        });
        new Thread(task).start();
        return task;
    }

    private static int enterInLedger(Statement statement) throws SQLException {
        try (ResultSet row = statement.executeQuery("insert into ledger default values returning id")) {
            row.next();
            return row.getInt(1);
        }
    }

    /** Each writer has keys of its own, so that the versions of a key rise in the order of their commits. */
    private static String write(int writer, Random random) {
        int id = key(writer, random);
        int other = key(writer, random);
        String update = "update orders set version = nextval('versions')";
        return switch (random.nextInt(8)) {
            case 0 -> "delete from orders where id = " + id;
            case 1 ->
                "insert into orders values (" + id + ", nextval('versions'), repeat('y', 3000)) on conflict do nothing";
            case 2 -> "delete from orders where id = " + other + ";" + update + ", id = " + other + " where id = " + id;
            case 3 -> update + ", receipt = repeat(md5(random()::text), 100) where id = " + id;
            case 4 -> "insert into carts values (" + id + ") on conflict do nothing";
            default -> update + " where id = " + id;
        };
    }

    /** Half of the writes go to a few keys, which are spread over all chunks. */
    private static int key(int writer, Random random) {
        int slot = random.nextBoolean() ? random.nextInt(10) * (ROWS / WRITERS / 10) : random.nextInt(ROWS / WRITERS);
        return slot * WRITERS + writer;
    }
}
