package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A copy that begins after retention has removed what it needs. */
@Execution(ExecutionMode.CONCURRENT)
class CopyRetentionTest extends Captures {
    @Test
    void copyThatBeginsAfterTheRetentionAsksForANewSnapshot() throws Exception {
        postgres.execute("""
                create table orders (id int primary key, state text);
                insert into orders select n, 'old' from generate_series(1, 20) n""");
        startConnect(NEVER);
        awaitTable(ORDERS);
        readUntil(braid.reader(ReadOptions.feed(ORDERS)), "1 r old", "20 r old");
        expireEverything();

        for (int start = 0; start < 2; start++) {
            Program replica = startReplica();
            await("the copy's error", () -> !replica.process().isAlive());
            assertThat(replica.output()).contains("Retention has removed", "Take a new snapshot");
        }

        takeANewSnapshot();
    }

    @Test
    void copyThatBeginsAfterTheFirstNotificationsHaveExpiredAsksForANewSnapshot() throws Exception {
        postgres.execute("create table orders (id int primary key)");
        startConnect(NEVER);
        awaitSnapshots(1);
        expireEverything();
        postgres.execute("insert into orders values (1)");
        awaitTable(ORDERS);
        readUntil(braid.reader(ReadOptions.feed(ORDERS)), "1 c");

        Program late = startReplica();
        await("the copy's error", () -> !late.process().isAlive());
        assertThat(late.output()).contains("first records of copy.notifications");

        takeANewSnapshot();
    }

    @Test
    void copyRefusesATableAlsoOnceRetentionHasRemovedTheFirstWordOfIt() throws Exception {
        postgres.execute("create unlogged table orders (id int primary key)");
        braid.await(braid.admin().createTable(ORDERS, 1));
        startConnect(NEVER);
        awaitTable("copy.notifications");
        assertThat(errorOfCopying("orders")).contains("is unlogged");
        expireEverything();
        postgres.execute("insert into orders values (1)");

        Program late = startReplica();

        await("the late copy's error", () -> !late.process().isAlive());
        assertThat(late.output()).contains("Retention has removed");

        forgetTheSnapshot();
        startConnect(NEVER);
        Program again = startReplica();
        await("the error after a new snapshot", () -> !again.process().isAlive());
        assertThat(again.output()).contains("is unlogged");
    }
}
