package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.client.Reader;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The manual's connector, whose events every team reads. */
@Execution(ExecutionMode.CONCURRENT)
class DebeziumTest extends Captures {
    private static final String SHOP_ORDERS = "shop.public.orders";

    @BeforeEach
    void makeTheTableOfSignals() throws Exception {
        postgres.execute("create table signals (id varchar(42) primary key, type varchar(32), data text)");
    }

    @Test
    void carriesInsertsUpdatesAndDeletesIntoAFeedOnceThroughKilledNodes() throws Exception {
        postgres.execute("create table orders (id int primary key, state text); insert into orders values (1, 'old')");
        startCapture(OFTEN);
        askForASnapshot();
        awaitTable(SHOP_ORDERS);
        braid.await(braid.admin().createFeed("changes", List.of(SHOP_ORDERS), 4));
        Reader feed = braid.reader(ReadOptions.feed("changes"));
        readUntil(feed, "1 r old");

        postgres.execute("insert into orders values (2, 'placed'); update orders set state = 'payé' where id = 2");
        postgres.execute("delete from orders where id = 1");
        readUntil(feed, "2 u payé", "1 deleted");
        assertThat(eventsOf(1)).containsExactly("1 r old", "1 d", "1 deleted");
        assertThat(eventsOf(2)).containsExactly("2 c placed", "2 u payé");

        postgres.execute("insert into orders values (3, '0')");
        for (int step = 1; step <= 60; step++) {
            postgres.execute("update orders set state = '" + step + "' where id = 3");
            if (step % 20 == 10) {
                nodes.kill(step / 20);
            } else if (step % 20 == 0) {
                readUntil(feed, "3 u " + step);
                nodes.start(step / 20 - 1);
                braid.await(braid.admin().awaitReady());
            }
        }
        List<String> once = IntStream.rangeClosed(0, 60)
                .mapToObj(step -> (step == 0 ? "3 c " : "3 u ") + step)
                .toList();
        assertThat(eventsOf(3)).isEqualTo(once);
    }

    @Test
    void noDeleteIsLostToASnapshotOrToAConnectThatHasLostItsPosition() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders select generate_series(1, 20)");
        startCapture(NEVER);
        askForASnapshot();
        awaitTable(SHOP_ORDERS);
        Reader feed = braid.reader(ReadOptions.feed(SHOP_ORDERS));
        readUntil(feed, "1 r", "20 r");

        connect.kill();
        Files.deleteIfExists(folder.resolve("connect.offsets"));
        postgres.execute("delete from orders where id <= 10");
        startCapture(NEVER);
        askForASnapshot();
        postgres.execute("insert into orders values (21)");

        readUntil(feed, "21 c");
        assertThat(events)
                .containsAll(
                        IntStream.rangeClosed(1, 10).mapToObj(id -> id + " d").toList());
        await("the second snapshot", () -> {
            readUntil(feed);
            return eventsOf(20).size() > 1;
        });
    }

    @Test
    void aNullStaysNullAndAValueThatCannotBeConvertedStopsTheConnector() throws Exception {
        postgres.execute("create table orders (id int primary key, state text default 'placed', prices numeric[])");
        startCapture(NEVER);
        postgres.execute("insert into orders values (1, null)");
        awaitTable(SHOP_ORDERS);
        readUntil(braid.reader(ReadOptions.feed(SHOP_ORDERS)), "1 c null");

        postgres.execute("insert into orders values (2, 'placed', '{1,NaN}')");

        await("the connector's error", () -> connect.output().contains("Task is being killed"));
        assertThat(connect.output()).contains("public.orders.prices");
    }

    @Test
    void aStopOfConnectWithinOneChangeLosesNeitherTheTombstoneNorTheInsert() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders values (1)");
        startCapture(OFTEN, stopAtATombstone("whole"));
        postgres.execute("insert into orders values (2); update orders set id = 3 where id = 1");
        await("the task's end", () -> connect.output().contains("Task is being killed"));
        killConnectWithItsPosition();

        startCapture(NEVER);
        postgres.execute("insert into orders values (4)");

        readUntil(braid.reader(ReadOptions.feed(SHOP_ORDERS)), "4 c");
        assertThat(events).endsWith("1 d", "1 deleted", "3 c", "4 c");
    }

    private void askForASnapshot() throws Exception {
        postgres.execute("""
                insert into signals values (gen_random_uuid(), 'execute-snapshot', '{"data-collections": ["public.orders"]}')""");
    }

    private void startCapture(Duration storeEvery, String... settings) throws Exception {
        startWorker(storeEvery, connector("debezium.properties", settings));
        awaitTheSlot();
    }

    private List<String> eventsOf(int id) {
        return events.stream().filter(event -> event.startsWith(id + " ")).toList();
    }
}
