package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Start;
import braid.local.ClusterPlan;
import braid.protocol.SourceProtocol.SourceState;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A repair fills a source's tables again, though a forced recovery has left them without snapshots. */
final class SourceAfterALossTest extends SourceFixture {
    @Test
    void aRepairEndsAfterShardsHaveStartedEmpty() throws Exception {
        start(ClusterPlan.of(6));
        sql("create table orders (id int primary key); insert into orders select generate_series(1, 500)");
        add().succeeded();
        catchUp("shop");
        IntStream.range(3, 6).forEach(cluster::kill);
        IntStream.range(3, 6).forEach(cluster::wipeDisk);
        sql("delete from orders where id <= 100");
        IntStream.range(3, 6).forEach(cluster::start);
        await("the recovery", () -> {
            shell.run("cluster", "recover", "all");
            return shell.run("cluster", "recover", "all", "--force").out().contains("Recovered");
        });
        awaitState(SourceState.NEEDS_REPAIR);

        shell.run("source", "repair", "shop");

        awaitEqual("orders");
        assertThat(read("shop.tables", Start.snapshot())).hasSize(1);
        assertThat(read("shop.progress", Start.snapshot())).isNotEmpty();
    }
}
