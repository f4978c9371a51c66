package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The kinds of tables that the manual's copy follows, and those that it refuses. */
@Execution(ExecutionMode.CONCURRENT)
class CopyTablesTest extends Captures {
    @Test
    void copyRefusesATableOfSeveralPartitions() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders select generate_series(1, 20)");
        braid.await(braid.admin().createTable(ORDERS, 100));
        startConnect(NEVER);
        awaitTable("copy.notifications");

        Program replica = startReplica();

        await("the copy's error", () -> !replica.process().isAlive());
        assertThat(replica.output()).contains("has several partitions");
    }

    @Test
    void copyRefusesATableThatOthersInheritFrom() throws Exception {
        postgres.execute("""
                create table orders (id int primary key); create table old_orders () inherits (orders);
                insert into orders values (1)""");
        startConnect(NEVER);
        awaitTable(ORDERS);
        awaitTable("copy.notifications");

        Program replica = startReplica();
        await("the copy's error", () -> !replica.process().isAlive());
        assertThat(replica.output()).contains("inherit from it");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            orders | is partitioned | create table orders (id int primary key) partition by range (id); create table rest partition of orders default; insert into orders values (1)
            orders | is unlogged | create unlogged table orders (id int primary key); insert into orders values (1)
            gr__e | several tables | create table größe (id int primary key); create table grüße (id int primary key); insert into größe values (1)
            a__ | several tables | create table a𠮷 (id int primary key); create table a𠀋 (id int primary key); insert into a𠮷 values (1)
            """)
    void copyRefusesATableWhoseTopicWouldNotHaveJustItsChanges(String name, String words, String tables)
            throws Exception {
        postgres.execute(tables);
        startConnect(NEVER);
        awaitTable("copy.public." + name);
        awaitTable("copy.notifications");

        Program replica = startReplica("copy.public." + name);

        await("the copy's error", () -> !replica.process().isAlive());
        assertThat(replica.output()).contains(words);
    }

    @Test
    void copyRefusesLaterViewsAndForeignTablesWhoseTopicsWereMadeByHand() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders values (1)");
        startCopying();
        postgres.execute("""
                create view seen as table orders; create materialized view kept as table orders;
                create foreign data wrapper nothing; create server nowhere foreign data wrapper nothing;
                create foreign table far (id int) server nowhere""");

        for (String name : List.of("seen", "kept", "far")) {
            braid.await(braid.admin().createTable("copy.public." + name, 1));
            Program replica = startReplicaIn(name + ".db", "copy.public." + name);
            await("the copy's error", () -> !replica.process().isAlive());
            assertThat(replica.output()).contains("is a view or a foreign table");
        }
    }

    @Test
    void copyFollowsAPartition() throws Exception {
        postgres.execute("""
                create table sales (id int primary key, state text) partition by range (id);
                create table orders partition of sales for values from (0) to (100);
                create table rest partition of sales default;
                insert into sales values (1, 'old')""");
        Program replica = startCopying();

        postgres.execute("""
                truncate sales; insert into sales values (2, 'leaves'), (3, 'stays'), (104, 'comes');
                update sales set id = 102 where id = 2; update sales set id = 4 where id = 104;
                update sales set state = upper(state)""");

        awaitEqualRows(replica);
    }
}
