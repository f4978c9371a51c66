package braid.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.Admin;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.ChangeFormat;
import braid.model.Table;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.NewProducer;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table is dropped and made anew while a shard's leader hears nothing of the catalog, and so still has the old one by that name. */
class ReusedTableNameTest extends Story {
    private static final int SHARDS = 6;

    private int shard;
    private SimNode stale;
    private Table old;
    private Table oldPinned;
    private int pinnedPartition;
    private String key;
    private long producer;

    @BeforeEach
    void replaceTheTable() {
        start(6, SHARDS, 60, 1);
        Admin admin = cluster.operator.admin();
        old = world.await(admin.createTable("clicks", 60, "", 1)).tables().get(0);
        shard = IntStream.range(0, SHARDS)
                .filter(each -> each % KafkaProtocol.sectionSize(SHARDS) == 0) // It has an intake.
                .filter(each -> !cluster.replicasOf(Catalog.SHARD).contains(leaderOf(each)))
                .findFirst()
                .orElseThrow();
        stale = leaderOf(shard);
        key = IntStream.range(0, 1_000)
                .mapToObj(i -> "key" + i)
                .filter(each -> old.foundingShardOf(old.partitionOf(Bytes.utf8(each))) == shard)
                .findFirst()
                .orElseThrow();
        oldPinned =
                world.await(admin.createPinnedTable("views", SHARDS)).tables().get(0);
        pinnedPartition = IntStream.range(0, SHARDS)
                .filter(each -> oldPinned.foundingShardOf(each) == shard)
                .findFirst()
                .orElseThrow();
        producer = world.await(cluster.operator.call(new NewProducer())).id();
        pass(2);
        assertThat(produce(old, 0)).isTrue();
        assertThat(produce(oldPinned, 0)).isTrue();

        keepCatalogFrom(List.of(stale));
        Admin current = clientOf(leaderOf(Catalog.SHARD)).admin();
        world.await(current.previewDropTable("clicks").thenCompose(current::dropTable));
        world.await(current.previewDropTable("views").thenCompose(current::dropTable));
        world.await(current.createPinnedTable("views", SHARDS));
        world.await(current.createTable("clicks", 60, "", 1));
    }

    @Test
    void aNewWritersChangeIsInTheNewTableIfItWasAcknowledged() {
        CompletableFuture<Boolean> acknowledged =
                clientOf(stale).writer().put("clicks", key, "value").handle((saved, error) -> error == null);
        pass(15);
        network.intercept(null);

        int saved = world.await(acknowledged) ? 1 : 0;
        assertThat(clicks()).isEqualTo(saved);

        world.await(clientOf(stale).writer().put("clicks", key, "later"));
        assertThat(clicks()).isEqualTo(saved + 1);
    }

    @Test
    void itsIntakeTakesNoKafkaBatchForTheOldTable() {
        assertThat(produce(old, 1)).isFalse();
    }

    @Test
    void itsLeaderTakesNoKafkaBatchForTheOldPinnedTable() {
        assertThat(produce(oldPinned, 1)).isFalse();
    }

    @Test
    void itsOtherTablesTakeWrites() {
        assertThat(save(keyIn(shard)).isAcknowledged()).isTrue();
    }

    /** Returns whether the batch was acknowledged. */
    private boolean produce(Table table, int sequence) {
        ByteWriter change = new ByteWriter();
        ChangeFormat.writeRecord(
                change,
                table.pinned() ? null : Bytes.utf8(key),
                pinnedPartition,
                Bytes.utf8("value"),
                Bytes.EMPTY,
                Bytes.EMPTY,
                1);
        var batch = new ProducerBatch(
                table.id(), table.pinned() ? pinnedPartition : 0, producer, 0, sequence, 1, change.view());

        CompletableFuture<Boolean> acknowledged = clientOf(stale)
                .call(new Produce(
                        table.pinned() ? shard : shard / KafkaProtocol.sectionSize(SHARDS),
                        table.pinned(),
                        List.of(batch),
                        null,
                        ""))
                .handle((answer, error) ->
                        error == null && answer.outcomes().get(0).refusal() == null);

        return world.await(acknowledged);
    }

    private int clicks() {
        return read(ReadOptions.feed("clicks").from(Start.earliest()).untilNow())
                .size();
    }

    private BraidClient clientOf(SimNode node) {
        var host = cluster.newHost("client");
        return BraidClient.builder()
                .servers(List.of(node.address()))
                .loop(host.loop(), host.network())
                .build();
    }
}
