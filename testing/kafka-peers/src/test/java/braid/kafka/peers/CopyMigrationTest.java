package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The manual's copy stops at a migration, and goes on after a new snapshot. */
@Execution(ExecutionMode.CONCURRENT)
class CopyMigrationTest extends Captures {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            update orders set id = id + 1 | two rows with the key
            begin; set constraints all deferred; insert into orders values (1, 'new'); delete from orders where state = 'old1'; commit | two rows with the key
            alter table orders add region int default 1; insert into orders values (99) | now has
            drop table orders; create table orders (id int primary key, state text); insert into orders values (99) | is gone
            alter table orders alter state type text using upper(state) | other columns or values
            create table next as select * from orders limit 3; alter table next add primary key (id); alter table orders rename to last; alter table next rename to orders | is gone
            """)
    void copyStopsAtWhatItCannotFollowAndIsRightAfterANewSnapshot(String change, String words) throws Exception {
        postgres.execute("""
                create table orders (id int primary key deferrable, state text);
                insert into orders select n, 'old' || n from generate_series(1, 20) n""");
        Program replica = startCopying();

        postgres.execute(change);
        await("the copy's error", () -> !replica.process().isAlive());
        assertThat(replica.output()).contains(words, "Take a new snapshot");

        Program again = takeANewSnapshot();

        postgres.execute("create index on orders (state); alter table orders alter state set default 'x'");
        postgres.execute("create table other (id int); drop table other; insert into orders (id) values (100)");
        awaitEqualRows(again);
    }

    @Test
    void copyStopsAtAMigrationWithoutTriggersOfATableWhoseNameNoTopicCanHave() throws Exception {
        postgres.execute("create table \"order items\" (id int primary key); insert into \"order items\" values (1)");
        startConnect(NEVER);
        awaitTable("copy.public.order_items");
        awaitTable("copy.notifications");
        Program replica = startReplica("copy.public.order_items");

        postgres.execute("set session_replication_role = replica; alter table \"order items\" add note text");

        await("the copy's error", () -> !replica.process().isAlive());
        assertThat(replica.output()).contains("other columns or values");
    }

    @Test
    void copyStopsForAsLongAsATableLacksItsFullIdentity() throws Exception {
        postgres.execute("create table orders (id int primary key, receipt text)");
        postgres.execute("insert into orders values (1, " + LARGE + ")");
        Program first = startCopying();

        // No heartbeat sees what lasts for only a part of a transaction.
        postgres.execute("""
                begin; alter table orders replica identity default; update orders set id = 2;
                alter table orders replica identity full; commit""");
        await("the copy's error", () -> !first.process().isAlive());
        assertThat(first.output()).contains("REPLICA IDENTITY FULL");

        forgetTheSnapshot();
        postgres.execute("alter table orders replica identity default");
        startConnect(NEVER);
        Program second = startReplica();
        await("the copy's second error", () -> !second.process().isAlive());
        assertThat(second.output()).contains("REPLICA IDENTITY FULL");
    }
}
