package braid.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Altering a type or the currency changes the text of its values, with no trace in any table. */
final class AlteredTypesTest extends SourceFixture {
    private static final String ORDERS = "public.orders";

    @BeforeEach
    void followOrders() throws Exception {
        sql("""
                create type state as enum ('new', 'paid'); create domain states as state[]; create type pair as (a int);
                create table orders (id int primary key, states states); insert into orders values (1, '{new}');
                create table pairs (id int primary key, pair pair); insert into pairs values (1, row(1))""");
        follow();
    }

    @Test
    void aRenamedLabelAndAnAddedAttributeReachTheRowsThatHaveThem() throws Exception {
        whileStopped("alter type state rename value 'new' to 'open'", "alter type pair add attribute b int");

        assertCopied(ORDERS);
        assertThat(sink.rows("public.pairs"))
                .extracting(row -> row.get("pair").asText())
                .containsExactly("(1,)");
    }

    @Test
    void aLabelThatIsRenamedAndRenamedBackLeavesNoRowWithTheOtherName() throws Exception {
        whileStopped(
                "alter type state rename value 'new' to 'open'",
                "insert into orders values (2, '{open}')",
                "alter type state rename value 'open' to 'new'");

        assertCopied(ORDERS);
    }

    @Test
    void aValueThatNamesAnObjectFollowsItsRenaming() throws Exception {
        postgres.execute("create role clerk");
        whileStopped("""
                create schema site; create table site.shelf (id serial primary key);
                create table links (id int primary key, target regclass); insert into links values (1, 'site.shelf');
                create table grants (id int primary key, roles regrole[]); insert into grants values (1, '{clerk}')""");

        postgres.execute("alter role clerk rename to keeper");
        whileStopped("alter table site.shelf rename to vault");
        assertThat(targets()).containsExactly("site.vault");
        assertCopied("public.grants");

        whileStopped("alter schema site rename to depot");
        assertThat(targets()).containsExactly("depot.vault");

        whileStopped("""
                create view draft as select 1; insert into links values (2, 'draft'); alter view draft rename to final""");
        assertThat(targets()).containsExactly("depot.vault", "public.final");

        whileStopped("insert into links values (3, 'depot.shelf_id_seq'), (4, 'depot.shelf_pkey')");
        whileStopped("alter sequence depot.shelf_id_seq rename to ids");
        assertThat(targets()).contains("depot.ids");
        whileStopped("alter index depot.shelf_pkey rename to by_id");
        assertThat(targets()).contains("depot.by_id");
    }

    @Test
    void otherTablesComeAndGoWithoutACopyOfOneThatNamesTables() throws Exception {
        whileStopped(
                "create table links (id int primary key, target regclass); insert into links values (1, 'orders')");
        int copied = sink.changes("public.links", CapturedChange.Op.READ).size();

        whileStopped("create table more (id serial primary key, note text)", "truncate more", "drop table pairs");

        assertThat(sink.changes("public.links", CapturedChange.Op.READ)).hasSize(copied);
    }

    private List<String> targets() throws Exception {
        catchUp();
        return sink.rows("public.links").stream()
                .map(row -> row.get("target").asText())
                .sorted()
                .toList();
    }

    @Test
    void moneyHasTheScaleOfTheDatabasesCurrency() throws Exception {
        postgres.addLocale("ja_JP");
        whileStopped("create table prices (id int primary key, price money); insert into prices values (1, 980)");
        assertThat(sink.rows("public.prices").get(0).get("price").asText()).isEqualTo("$980.00");
        postgres.execute("alter database postgres set lc_monetary = 'ja_JP.UTF-8'");

        whileStopped("insert into prices values (2, 98000)");

        assertThat(sink.changes("public.prices", CapturedChange.Op.CREATE))
                .extracting(change -> change.after().get("price").asText())
                .containsExactly("$980.00", "￥98,000");
        assertThat(sink.rows("public.prices"))
                .extracting(row -> row.get("price").asText())
                .containsExactly("￥98,000", "￥98,000");
    }

    @Test
    void aRowThatWasWrittenBeforeTheRenamingAndCommittedLongAfterIsPassedOnAndMended() throws Exception {
        try (Connection open = postgres.connect();
                Statement statement = open.createStatement()) {
            statement.execute("begin; insert into orders values (2, '{new}')");
            sql("alter type state rename value 'new' to 'open'");
            await(
                    "the notice",
                    () -> !sink.changes(ORDERS, CapturedChange.Op.SUSPEND).isEmpty());
            hearAll();
            Checkpoint meanwhile = sink.checkpoint();
            assertThat(List.of(meanwhile.tables().get(ORDERS))).allMatch(meanwhile::awaitsRows);
            statement.execute("commit");
        }

        assertCopied(ORDERS);
        assertThat(sink.changes(ORDERS, CapturedChange.Op.CREATE)).hasSize(1);
    }
}
