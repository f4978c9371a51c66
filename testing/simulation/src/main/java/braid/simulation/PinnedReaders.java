package braid.simulation;

import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;

import braid.model.Feed;
import braid.model.Partitioner;
import braid.model.Table;
import braid.protocol.TopicAdminProtocol.GrowTable;
import braid.simulation.check.AcknowledgedOffsets;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.List;

/** Once the faults have ended, reads each Kafka partition of a pinned table, to find its records at the acknowledged offsets. */
final class PinnedReaders implements Readers {
    private final SimCluster cluster;
    private final Table table;
    private final AcknowledgedOffsets offsets = new AcknowledgedOffsets();
    private final List<SimKafkaConsumer> consumers = new ArrayList<>();

    /** Makes a pinned table that has gained any partitions beyond its third. */
    static Table createTable(SimCluster cluster, String name, int partitions) {
        Feed first = cluster.world.await(
                cluster.operator.admin().createPinnedTable(name, Math.min(3, partitions), Partitioner.ANY));
        Table table = first.tables().get(0).grownTo(partitions);
        if (partitions > 3) {
            cluster.world.await(cluster.operator.call(new GrowTable(name, first.identity(), partitions, false)));
        }
        cluster.remember(first.withTable(table));
        return table;
    }

    PinnedReaders(SimCluster cluster, Table table) {
        this.cluster = cluster;
        this.table = table;
    }

    /** Nobody reads yet. */
    @Override
    public void disturb() {}

    @Override
    public void settle() {
        SimHost host = cluster.newHost("consumer");
        while (consumers.size() < table.partitions()) {
            int partition = consumers.size();
            consumers.add(new SimKafkaConsumer(
                    cluster,
                    host,
                    cluster.feed(table.id()),
                    partition,
                    EARLIEST_TIMESTAMP,
                    write -> offsets.onRead(write, consumers.get(partition).offset() - 1)));
        }
    }

    @Override
    public boolean isCaughtUp() {
        return consumers.stream()
                .allMatch(each -> each.isStopped() || each.reading.isCaughtUp(cluster.feed(table.id()), each.offset()));
    }

    void verify() {
        offsets.verify(cluster.history);
    }

    @Override
    public String toString() {
        return consumers.toString();
    }
}
