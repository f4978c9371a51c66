package braid.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.link.Versions;
import braid.model.Feed;
import braid.model.Partitioner;
import braid.protocol.TopicAdminProtocol.GrowTable;
import org.junit.jupiter.api.Test;

/** A snapshot of a pinned table is given only while each key has one partition. */
final class PinnedSnapshotsTest extends TopicStory {
    private Feed table;

    @Test
    void aTableThatHasGrownHasOnlySnapshotsOfSinglePartitions() {
        startWith(1, Partitioner.AUTO);
        write("a=1");
        setPartitioner(Partitioner.ANY);
        grow();
        setPartitioner(Partitioner.MURMUR2);
        world.await(cluster.operator.admin().declareComplete(TOPIC));

        assertThatThrownBy(this::keysOfASnapshot).hasMessageContaining("two partitions");
        assertThat(read(ReadOptions.feed(TOPIC)
                        .partition(0)
                        .from(Start.snapshot())
                        .untilNow()))
                .hasSize(1);
    }

    @Test
    void aChangeOfTheHashEndsTheSnapshots() {
        startWith(2, Partitioner.MURMUR2);
        write("a=1");
        setPartitioner(Partitioner.MURMUR2);
        assertThat(keysOfASnapshot()).containsExactly("a");

        setPartitioner(Partitioner.CRC32);

        assertThatThrownBy(this::keysOfASnapshot).hasMessageContaining("two partitions");
    }

    @Test
    void anEmptyTableMayGrowAndChangeItsHash() {
        startWith(1, Partitioner.CRC32);
        grow();
        setPartitioner(Partitioner.MURMUR2);
        write("a=1");

        assertThat(keysOfASnapshot()).containsExactly("a");
    }

    @Test
    void anOperatorCanVouchForATableThatGrewBeforeTheUpgrade() {
        firstRelease = new Versions(Versions.FIRST, Versions.FIRST);
        startWith(1, Partitioner.AUTO);
        grow();
        write("a=1");
        upgradeToThisRelease();
        assertThatThrownBy(this::keysOfASnapshot).hasMessageContaining("--complete");

        world.await(cluster.operator.admin().declareComplete(TOPIC));

        assertThat(keysOfASnapshot()).containsExactly("a");
    }

    @Test
    void anOperatorMustVouchForProducersThatChoosePartitions() {
        startWith(2, Partitioner.ANY);
        write("a=1");
        assertThatThrownBy(this::keysOfASnapshot).hasMessageContaining("--complete");

        world.await(cluster.operator.admin().declareComplete(TOPIC));

        assertThat(keysOfASnapshot()).containsExactly("a");
    }

    @Test
    void vouchingForProducersAcceptsNoGap() {
        startCluster();
        world.await(cluster.operator.admin().createPinnedTable(TOPIC, 2, Partitioner.ANY));
        write("a=1");
        pass(PAST_HISTORY);

        world.await(cluster.operator.admin().declareComplete(TOPIC));

        assertThatThrownBy(this::keysOfASnapshot).hasMessageContaining("would be incomplete");
    }

    private void startWith(int partitions, Partitioner partitioner) {
        startCluster();
        table = world.await(cluster.operator.admin().keepingLatest().createPinnedTable(TOPIC, partitions, partitioner));
    }

    private void grow() {
        world.await(cluster.operator.call(new GrowTable(TOPIC, table.identity(), 2, false)));
    }

    private void setPartitioner(Partitioner partitioner) {
        world.await(cluster.operator.admin().setPartitioner(TOPIC, partitioner));
        pass(1);
    }
}
