package braid.postgres;

import static braid.postgres.CapturedChange.Op.CREATE;
import static braid.postgres.CapturedChange.Op.DEFINE;
import static braid.postgres.CapturedChange.Op.SUSPEND;
import static org.assertj.core.api.Assertions.assertThat;

import braid.postgres.CapturedChange.Op;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A capture crashes just after a definition, which may or may not be saved. Every change from there on still comes. */
final class LostDefineTest extends SourceFixture {
    private static final String ORDERS = "public.orders";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void atTheEndOfASuspension(boolean saved) throws Exception {
        sql("create table orders (id int primary key)");
        follow();
        sql("alter table orders replica identity full; alter table orders drop constraint orders_pkey");
        await("the suspension", () -> !sink.checkpoint().suspended().isEmpty());
        holdFromDefinition();
        sql("alter table orders add primary key (id)");

        assertAfterCrash(saved, DEFINE, SUSPEND, DEFINE, CREATE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void atTheFirstCopy(boolean saved) throws Exception {
        sql("create table orders (id int primary key)");
        create();
        holdFromDefinition();
        startCapture();

        assertAfterCrash(saved, DEFINE, CREATE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void atANewTable(boolean saved) throws Exception {
        sql("create table users (id int primary key)");
        follow();
        holdFromDefinition();
        sql("create table orders (id int primary key)");

        assertAfterCrash(saved, DEFINE, DEFINE, CREATE);
    }

    private void holdFromDefinition() {
        sink.watcher = change -> {
            if (change.op() == DEFINE) {
                sink.hold();
            }
        };
    }

    private void assertAfterCrash(boolean saved, Op... expected) throws Exception {
        await("the definition", () -> sink.heldCheckpoints() > 0);
        stopCapture();
        sink.watcher = change -> {};
        sink.crash(saved);
        sql("insert into orders values (1)");
        startCapture();

        assertCopied(ORDERS);
        assertThat(sink.changes(ORDERS, DEFINE, SUSPEND, CREATE))
                .extracting(MemorySink.Saved::op)
                .containsExactly(expected);
    }
}
