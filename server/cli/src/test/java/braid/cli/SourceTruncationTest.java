package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.protocol.SourceProtocol.SourceState;
import braid.protocol.SourceProtocol.Steering;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The deletes of a TRUNCATE let other tables' changes pass, and none of their own table's. */
final class SourceTruncationTest extends SourceFixture {
    private static final String ORDERS = "shop.public.orders";
    private static final String STOCK = "shop.public.stock";
    private static final int ROWS = 100_000;

    /** Enough to reach every shard. */
    private static final int OTHERS = 200;

    private static final String TRUNCATE =
            "truncate orders; insert into stock select generate_series(1, " + OTHERS + ")";

    @BeforeEach
    void followTwoTables() throws Exception {
        start(ClusterPlan.of(1));
        sql("create table orders (id int primary key); create table stock (id int primary key);"
                + "insert into orders select generate_series(1, " + ROWS + ")");
        add().succeeded();
        catchUp("shop");
    }

    @Test
    void otherTablesDoNotWaitAndTheTablesOwnNextRowFollowsItsDelete() throws Exception {
        sql(TRUNCATE + "; insert into orders values (7)");
        catchUp("shop");

        List<Change> orders = changes(ORDERS);
        long lastDelete = orders.stream()
                .filter(Change::isDelete)
                .mapToLong(Change::stamp)
                .max()
                .orElseThrow();
        assertThat(changes(STOCK)).hasSize(OTHERS).allMatch(row -> row.stamp() < lastDelete);
        assertThat(orders.stream().filter(change -> change.keyText().equals("{\"id\":7}")))
                .extracting(Change::isDelete)
                .containsExactly(false, true, false);
        assertEachRowIsDeletedOnce(1);
    }

    @Test
    void aSuccessorDeletesTheRestThoughOtherChangesHaveOvertakenIt() throws Exception {
        sql(TRUNCATE);
        sql("update stock set id = id; insert into stock select -generate_series(1, " + ROWS + ")");
        try (Reader reader = braid.reader(ReadOptions.feed(STOCK).from(Start.earliest()))) {
            int[] seen = {0};
            await("the other rows", () -> {
                for (Batch batch; seen[0] <= 2 * OTHERS && (batch = reader.poll(Duration.ofSeconds(1))) != null; ) {
                    batch.forEach(row -> seen[0]++);
                }
                return seen[0] > 2 * OTHERS;
            });
        }
        braid.await(braid.admin().sources().steer("shop", Steering.PAUSE));
        awaitState(SourceState.PAUSED);
        shell.run("source", "resume", "shop").succeeded();
        catchUp("shop");

        assertEachRowIsDeletedOnce(0);
        assertThat(changes(STOCK).size()).isEqualTo(2 * OTHERS + ROWS);
    }

    private void assertEachRowIsDeletedOnce(int left) {
        assertThat(changes(ORDERS).stream().filter(Change::isDelete).count()).isEqualTo(ROWS);
        assertThat(read(ORDERS, Start.snapshot()).size()).isEqualTo(left);
    }
}
