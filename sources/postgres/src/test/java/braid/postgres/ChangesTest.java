package braid.postgres;

import static braid.postgres.CapturedChange.Op.CREATE;
import static braid.postgres.CapturedChange.Op.DELETE;
import static braid.postgres.CapturedChange.Op.READ;
import static braid.postgres.CapturedChange.Op.SWEEP;
import static braid.postgres.CapturedChange.Op.UPDATE;
import static braid.postgres.MemorySink.json;
import static org.assertj.core.api.Assertions.assertThat;

import braid.postgres.MemorySink.Saved;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ChangesTest extends SourceFixture {
    private static final String ORDERS = "public.orders";

    @Test
    void aChangeHasItsKeyItsRowAndItsTransaction() throws Exception {
        postgres.execute("alter system set track_commit_timestamp = on");
        postgres.stop();
        postgres.start();
        sql("create table orders (state text, id int, shop text, primary key (shop, id))");
        follow();

        sql("insert into orders values ('placed', 17, 'north')");
        long xid = number("select xmin from orders");
        long micros = number("select (extract(epoch from pg_xact_commit_timestamp(xmin)) * 1e6)::int8 from orders");
        sql("update orders set state = null; update orders set id = 18; delete from orders");
        catchUp();

        List<Saved> changes = sink.changes(ORDERS, CREATE, UPDATE, DELETE);
        assertThat(changes.stream()
                        .map(change -> change.value().get("op").asText() + " " + change.key() + " "
                                + change.value().get("before") + " " + change.after())
                        .map(line -> line.replace("\"", "")))
                .containsExactly(
                        "c {shop:north,id:17} null {state:placed,id:17,shop:north}",
                        "u {shop:north,id:17} null {state:null,id:17,shop:north}",
                        "d {shop:north,id:17} {id:17,shop:north} null",
                        "c {shop:north,id:18} null {state:null,id:18,shop:north}",
                        "d {shop:north,id:18} {id:18,shop:north} null");
        JsonNode origin = changes.get(0).value().get("source");
        assertThat(origin.get("txId").asLong()).isEqualTo(xid);
        assertThat(origin.get("ts_us").asLong()).isEqualTo(micros);
        assertThat(origin.get("table").asText()).isEqualTo("orders");
        assertThat(changes).extracting(Saved::position).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void anUnchangedLargeValueIsNamedAndTheWholeRowFollows() throws Exception {
        sql("create table orders (id int primary key, state text, receipt text)");
        sql("insert into orders select n, 'placed', " + LARGE + " from generate_series(1, 2) n");
        follow();

        sql("update orders set state = 'paid' where id = 1; update orders set id = 3 where id = 2");

        assertCopied(ORDERS);
        assertThat(sink.changes(ORDERS, UPDATE, CREATE)).hasSize(2).allSatisfy(change -> {
            assertThat(change.after().has("receipt")).isFalse();
            assertThat(change.value().get("unchanged")).isEqualTo(json("[\"receipt\"]"));
        });
    }

    @Test
    void aFullIdentityGivesTheOldRowAndTheLargeValueAtOnce() throws Exception {
        sql("create table orders (id int primary key, state text, receipt text);"
                + "alter table orders replica identity full");
        follow();

        sql("insert into orders values (1, 'placed', repeat(" + LARGE + ", 100))");
        sql("update orders set state = 'paid'");

        assertCopied(ORDERS);
        Saved update = sink.changes(ORDERS, UPDATE).get(0);
        assertThat(update.key()).isEqualTo(json("{\"id\":1}"));
        assertThat(update.value().at("/before/state").asText()).isEqualTo("placed");
        assertThat(update.after().get("receipt").asText().length()).isEqualTo(6_400_000);
        assertThat(sink.changes(ORDERS, READ)).isEmpty();
    }

    @Test
    void aKeyThatIsStoredOutsideItsRowIsStillTheKey() throws Exception {
        sql("create table orders (id text primary key, n int); alter table orders alter id set storage external");
        follow();

        sql("insert into orders values (left(" + LARGE + ", 2500), 1)");
        sql("update orders set n = 2");

        assertCopied(ORDERS);
        assertThat(sink.changes(ORDERS, UPDATE).get(0).key().get("id").asText()).hasSize(2500);
    }

    @Test
    void aTruncateRemovesOnlyTheRowsBeforeIt() throws Exception {
        sql("create table orders (id int primary key); create table lines (id int primary key references orders)");
        sql("insert into orders values (1), (2); insert into lines values (1)");
        follow();

        sql("insert into orders values (3); truncate orders cascade; insert into orders values (2), (4)");

        assertCopied(ORDERS);
        assertCopied("public.lines");
        assertThat(sink.changes(ORDERS, SWEEP))
                .as("the copy's and the truncate's")
                .hasSize(2);
    }
}
