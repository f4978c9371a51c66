package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the manual's triggers log and change. */
@Execution(ExecutionMode.CONCURRENT)
class MigrationsSqlTest extends Captures {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            alter type state rename value 'payed' to 'paid'    | public.orders public.trails
            alter table orders alter at type timestamp(6)      | public.orders
            alter table orders alter price type numeric        | public.orders
            alter type state add value 'sent'                  | ""
            alter table orders alter note type varchar(100)    | ""
            """)
    void aMigrationIsLoggedOnlyIfItChangesHowRowsAreSent(String change, String tables) throws Exception {
        postgres.execute("""
                create type state as enum ('placed', 'payed');
                create domain trail as state[];
                create table orders (id int primary key, state state, at timestamp(3), price numeric(10, 2), note varchar(10));
                create table trails (id int primary key, trail trail)""");

        assertThat(tablesLoggedBy(change)).isEqualTo(tables);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            alter type step add attribute note text          | public.steps
            alter type step drop attribute at                | public.steps
            alter type state rename value 'payed' to 'paid'  | public.spans public.steps
            drop extension citext cascade                    | public.names
            alter type step rename attribute at to day       | ""
            alter type state add value 'sent'                | ""
            """)
    void aChangeWithinAColumnsTypeIsLoggedOnlyIfItChangesValues(String change, String tables) throws Exception {
        postgres.execute("""
                create type state as enum ('placed', 'payed'); create type step as (state state, at date);
                create type span as range (subtype = state); create extension citext;
                create table steps (id int primary key, steps step[]);
                create table spans (id int primary key, spans span_multirange);
                create table names (id int primary key, name citext)""");

        assertThat(tablesLoggedBy(change)).isEqualTo(tables);
    }

    @Test
    void aTableThatIsPublishedInPartStillTakesUpdatesAndDeletes() throws Exception {
        postgres.execute("""
                drop event trigger braid_before, braid_after; drop schema braid cascade;
                create table early (id int primary key, secret text); create publication reports for table early (id);
                create table late (like early including all); create table whole (like early including all);
                insert into early values (1); insert into late values (1)""");
        postgres.executeFile(EXAMPLES.resolve("migrations.sql"));

        assertThat(tablesLoggedBy("alter publication reports add table late (id), whole"))
                .isEqualTo("public.late");

        postgres.execute("update early set id = 2; update late set id = 2; delete from early; delete from late");
        assertThat(postgres.query("select relname from pg_class where relreplident = 'f'"))
                .containsExactlyInAnyOrder("snapshot", "whole");
    }

    private String tablesLoggedBy(String change) throws Exception {
        postgres.query("select pg_create_logical_replication_slot('log', 'test_decoding')");
        postgres.execute(change);
        return String.join(" ", postgres.query("""
                select split_part(data, 'content:', 2) from pg_logical_slot_get_changes('log', null, null)
                where data like 'message:%' order by 1"""));
    }
}
