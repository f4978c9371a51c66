package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The manual's copy of tables that it has passed over, or that are gone. */
@Execution(ExecutionMode.CONCURRENT)
class CopyDroppedTableTest extends Captures {
    @Test
    void copyRefusesATableThatItWasBegunWithoutButForgetsAMistypedOne() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders values (1)");
        Program mistyped = startReplica("copy.public.odrers");
        await("the first error", () -> !mistyped.process().isAlive());
        startCopying().kill();

        Program wider = startReplica(ORDERS, VISITS);
        await("the wider copy's error", () -> !wider.process().isAlive());
        assertThat(wider.output()).contains("another file");
    }

    @Test
    void copyWithoutRowsRefusesATableWhoseMigrationItHasPassedOver() throws Exception {
        postgres.execute("create table orders (id int primary key, total int); insert into orders values (1, 7)");
        startConnect(NEVER);
        awaitTable(ORDERS);
        awaitTable("copy.notifications");
        postgres.execute("create table visits (id int primary key)");
        braid.await(braid.admin().createTable(VISITS, 1));
        Program narrow = startReplica(VISITS);
        // The second migration stops the copy, which shows that it has passed over the first.
        postgres.execute("alter table orders alter total type int using total * 100");
        postgres.execute("alter table visits add page text");
        await("the narrow copy's error", () -> !narrow.process().isAlive());
        assertThat(narrow.output()).contains(VISITS + " is gone");

        Program other = startReplica(ORDERS);
        await("the other copy's error", () -> !other.process().isAlive());
        assertThat(other.output()).contains("another file");
    }

    @Test
    void copyStopsForADroppedTableWhoseMessageWentWithTheSlot() throws Exception {
        postgres.execute("""
                create table orders (id int primary key); insert into orders values (1);
                create table visits (id int primary key); insert into visits values (2)""");
        startConnect(NEVER);
        awaitTable(ORDERS);
        awaitTable(VISITS);
        awaitTable("copy.notifications");
        Program first = startReplica(ORDERS, VISITS);
        awaitRows(first, "select row_to_json(each) from (table orders union table visits) each order by id");
        postgres.execute("alter table orders add note text");
        await("the copy's error", () -> !first.process().isAlive());
        forgetTheSnapshot();
        postgres.execute("drop table visits");

        startConnect(NEVER);
        Program second = startReplica(ORDERS, VISITS);

        await("the copy's second error", () -> !second.process().isAlive());
        assertThat(second.output()).contains(VISITS + " was not in the last snapshot");
    }

    @Test
    void newCopyStopsForATableThatWasDroppedBetweenTwoSnapshots() throws Exception {
        postgres.execute("""
                create table orders (id int primary key); insert into orders values (1);
                create table visits (id int primary key); insert into visits values (2)""");
        Program first = startCopying();
        awaitTable(VISITS);
        readUntil(braid.reader(ReadOptions.feed(VISITS)), "2 r");
        postgres.execute("alter table orders add note text");
        await("the copy's error", () -> !first.process().isAlive());
        forgetTheSnapshot();
        postgres.execute("drop table visits");
        startCopying();

        Program late = startReplicaIn("new.db", VISITS);

        await("the new copy's error", () -> !late.process().isAlive());
        assertThat(late.output()).contains(VISITS + " was not in the last snapshot");
    }
}
