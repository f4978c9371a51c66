package braid.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Neither the source nor its database waits for the other in vain. */
final class WaitsTest extends SourceFixture {
    private static final String CREATIONS = "select count(*) from pg_stat_activity where wait_event = 'transactionid'";

    @Test
    void aSourceThatWaitsForItsSinkLetsTheServerShutDown() throws Exception {
        sql("create table orders (id int primary key)");
        follow();
        CompletableFuture<Void> entered = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        sink.watcher = change -> {
            entered.complete(null);
            released.join();
        };
        sql("insert into orders values (1)");
        entered.get();
        try {
            postgres.stop();
            assertThat(postgres.data().resolve("server.log")).content().doesNotContain("replication timeout");
        } finally {
            released.complete(null);
        }

        postgres.start();
        assertCopied("public.orders");
    }

    @Test
    void aSlotIsMadeHoweverLongItsWaitTakes() throws Exception {
        sql("create table orders (id int primary key)");
        postgres.execute("alter role app set statement_timeout = '20s'; alter role app set lock_timeout = '20s'");
        try (Connection job = postgres.connect();
                Statement statement = job.createStatement()) {
            statement.execute("begin; insert into orders values (1)");
            FutureTask<Void> creation = creation();
            new Thread(creation).start();
            await("a long wait", () -> creation.isDone() || number(CREATIONS + " and now() - query_start > '31s'") > 0);
            statement.execute("commit");
            creation.get();
        }

        startCapture();
        assertCopied("public.orders");
    }

    @Test
    void aSourceThatStopsWhileItsSlotIsMadeLeavesNone() throws Exception {
        sql("create table orders (id int primary key)");
        try (Connection job = postgres.connect();
                Statement statement = job.createStatement()) {
            statement.execute("begin; insert into orders values (1)");
            FutureTask<Void> creation = creation();
            new Thread(creation).start();
            await("the wait", () -> number(CREATIONS) > 0);

            creation.cancel(true);

            await("no slot", () -> number("select count(*) from pg_replication_slots") == 0);
        }
    }

    private FutureTask<Void> creation() {
        return new FutureTask<>(() -> {
            create();
            return null;
        });
    }
}
