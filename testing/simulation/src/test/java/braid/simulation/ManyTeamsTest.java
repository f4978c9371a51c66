package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.model.Table;
import braid.simulation.SimCluster.Plan;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Hundreds of tables with a reader each, of which few have news. */
final class ManyTeamsTest extends Story {
    private static final int TABLES = 1_000;

    private final List<Table> tables = new ArrayList<>();
    private final List<Reader> readers = new ArrayList<>();

    @BeforeEach
    void makeTables() {
        start(new Plan(3, 1, Policy.DEFAULT, Tuning.DEFAULT), 1_000, 1);
        for (int i = 0; i < TABLES; i++) {
            tables.add(cluster.createTable("table" + i, 1, ""));
            readers.add(follow(tables.get(i)));
        }
    }

    @Test
    void aQuietTablesChangeIsFoundWithoutAWalkThroughWhatOthersHadMeanwhile() {
        long before = sum(node -> node.counter("partitions_examined_total"));
        save(1_000, i -> "key" + i);
        tables.forEach(table -> writer.write(table, "key", "value"));
        for (Reader reader : readers) {
            await(() -> {
                Batch batch = reader.poll();
                return batch != null && !batch.isEmpty();
            });
        }

        assertThat(sum(node -> node.counter("partitions_examined_total")) - before)
                .isLessThan(10L * TABLES);
    }

    @Test
    void idleStreamsTakeTurnsAtEmptyPagesAndEveryCursorMovesOn() {
        startLoad(i -> "key");
        pass(2);
        long before = sum(node -> node.counter("merged_pages_total"));
        long now = read(ReadOptions.feed("changes").untilNow()).get(100).stamp();
        pass(4);
        assertThat(sum(node -> node.counter("merged_pages_total")) - before).isLessThan(2L * TABLES);

        for (Reader reader : readers) {
            await(() -> {
                Batch batch = reader.poll();
                return batch != null && batch.cursor().position().stamp() > now;
            });
        }
        stopLoad();
    }

    @Test
    void aSecondReaderOfAnIdleStreamSoonSharesItsMerger() {
        save("key");
        tables.forEach(this::follow);
        pass(2);

        assertThat(sum(node -> node.counter("mergers"))).isEqualTo(TABLES);
    }

    @Test
    void aNewTableRewritesNoCopyOfTheCatalog() {
        pass(1);
        long before = sum(node -> node.host.disk().bytesWritten());
        for (int i = 0; i < 20; i++) {
            cluster.createTable("later" + i, 1, "");
            pass(1);
        }

        long allCopies = 3 * 100L * TABLES;
        assertThat(sum(node -> node.host.disk().bytesWritten()) - before).isLessThan(4 * allCopies);
    }

    private Reader follow(Table table) {
        return world.await(cluster.operator.openReader(
                ReadOptions.feed(table.name()).streams(0).from(Start.latest())));
    }
}
