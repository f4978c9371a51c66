package braid.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.compaction.FlushedStamps;
import braid.model.Table;
import braid.model.TableStamps;
import braid.shard.Shard;
import braid.simulation.SimNode;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A table gives up its latest values, and keeps them anew before its shard has removed the old files. */
final class RenewedValuesTest extends TopicStory {
    @Test
    void theOldFilesVouchForNoTrimAndTheNewOnesDo() {
        startCluster(keeping(Duration.ofDays(1)));
        create();
        var admin = cluster.operator.admin();
        world.await(admin.keepLatest(TOPIC));
        write("a=1", "b=1");
        assertThat(keysOfASnapshot()).hasSize(2);
        Table table = world.await(cluster.operator.describe(TOPIC)).tables().get(0);
        int id = node(0).node().context().catalog().shardMap().now().shardOf(table, 0);
        SimNode leader = leaderOf(id);
        Catalog catalog = leader.node().context().catalog();
        Shard shard = Objects.requireNonNull(leader.node().shards().get(id));
        TableStamps trim = TableStamps.ofAll(shard.logs().lastStampOf(table.id()));
        assertThat(FlushedStamps.ofAllTables(shard, catalog).allow(trim)).isTrue();

        world.await(admin.discardLatest(TOPIC));
        world.await(admin.keepLatest(TOPIC));
        world.runFor(20_000);

        assertThat(Keeping.of(catalog, table.id()).latest()).isTrue();
        assertThat(FlushedStamps.ofAllTables(shard, catalog).allow(trim)).isFalse();
        pass(3);
        assertThat(keysOfASnapshot()).hasSize(2);
        assertThat(FlushedStamps.ofAllTables(shard, catalog).allow(trim)).isTrue();
    }
}
