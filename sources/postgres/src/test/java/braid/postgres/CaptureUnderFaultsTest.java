package braid.postgres;

import static braid.postgres.CapturedChange.Op.CREATE;
import static braid.postgres.CapturedChange.Op.READ;
import static braid.postgres.CapturedChange.Op.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import braid.postgres.MemorySink.Saved;
import com.fasterxml.jackson.databind.JsonNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Concurrent transactions, key changes, large values and migrations, while copies run and both ends crash. */
final class CaptureUnderFaultsTest extends SourceFixture {
    private static final String ORDERS = "public.orders";
    private static final int ROWS = 10_000;
    private static final int WRITERS = 3;

    private final long seed = Long.getLong("seed", 1);
    private volatile boolean writing = true;

    @Test
    void theCopyEndsEqualAndNoChangeIsLostRepeatedOrOlderThanTheOneBefore() throws Exception {
        sql("create sequence versions; create table ledger (id serial primary key);"
                + "create table orders (id int primary key, version int, receipt text);"
                + "alter table orders alter receipt set storage external;"
                + "insert into orders select n, 0, repeat('x', case when n % 10 = 0 then 3000 else 3 end)"
                + " from generate_series(0, " + ROWS + ") n");
        follow();
        List<FutureTask<Void>> writers = new ArrayList<>();
        for (int writer = 0; writer < WRITERS; writer++) {
            writers.add(startWriter(writer));
        }

        Random random = new Random(seed);
        try {
            for (int fault = 0; fault < 9; fault++) {
                capture.backfill(ORDERS).get();
                int read = sink.changes(ORDERS, READ).size();
                await("a chunk", () -> sink.changes(ORDERS, READ).size() > read + Chunk.MOST_ROWS / 2);
                strike(fault, random);
                await("the end of the copy", () -> sink.checkpoint().copies().isEmpty());
                assertNoOlderRowFollowsANewerOne();
            }
        } finally {
            writing = false;
        }
        for (FutureTask<Void> writer : writers) {
            writer.get();
        }

        assertCopied(ORDERS);
        assertCopied("public.ledger");
        assertNoOlderRowFollowsANewerOne();
        assertThat(sink.changes("public.ledger", CREATE).size())
                .isEqualTo(number("select count(*) from ledger"))
                .isGreaterThan(100);
        assertThat(sink.repeats()).as("changes that came again after a crash").isPositive();
    }

    private void strike(int fault, Random random) throws Exception {
        switch (fault % 3) {
            case 0 -> {
                sink.hold();
                await("unsaved changes", this::holdsLiveChanges);
                stopCapture();
                sink.crash(random);
                startCapture();
            }
            case 1 -> {
                postgres.crash();
                postgres.start();
            }
            default -> {
                String column = "extra" + fault;
                sql("alter table orders add " + column + " int default 7");
                await(
                        "the new column",
                        () -> sink.checkpoint()
                                .tables()
                                .get(ORDERS)
                                .layout()
                                .names()
                                .contains(column));
            }
        }
    }

    /** A capture waits once many of its checkpoints are unsaved, so a hold that has caught too little starts anew. */
    private boolean holdsLiveChanges() {
        if (sink.unsaved().stream().filter(change -> change.op() != READ).count() > 20) {
            return true;
        }
        if (sink.heldCheckpoints() > 8) {
            sink.release();
        }
        sink.hold();
        return false;
    }

    private void assertNoOlderRowFollowsANewerOne() {
        Map<JsonNode, Integer> versions = new HashMap<>();
        for (Saved change : sink.changes(ORDERS, CREATE, UPDATE, READ)) {
            int version = change.after().get("version").intValue();
            Integer before = versions.put(change.key(), version);
            if (before != null) {
                assertThat(version)
                        .as("seed %d, %s of %s at %s", seed, change.op(), change.key(), change.position())
                        .isGreaterThanOrEqualTo(change.op() == READ ? before : before + 1);
            }
        }
    }

    private FutureTask<Void> startWriter(int writer) {
        Random random = new Random(seed * WRITERS + writer);
        FutureTask<Void> task = new FutureTask<>(() -> {
            while (writing) {
                try (Connection connection = postgres.connect();
                        Statement statement = connection.createStatement()) {
                    while (writing) {
                        statement.execute(write(writer, random) + "; insert into ledger default values");
                    }
                } catch (SQLException e) {
                    // Only a crash of the server may end a connection.
                    assertThat(e.getSQLState()).as(e.toString()).matches("08.*|57P.*");
                    Thread.sleep(50);
                }
            }
            return null;
        });
        new Thread(task).start();
        return task;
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
            default -> update + " where id = " + id;
        };
    }

    /** Half of the writes go to a few keys, which are spread over all chunks. */
    private static int key(int writer, Random random) {
        int slot = random.nextBoolean() ? random.nextInt(10) * (ROWS / WRITERS / 10) : random.nextInt(ROWS / WRITERS);
        return slot * WRITERS + writer;
    }
}
