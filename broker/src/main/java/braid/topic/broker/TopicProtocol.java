package braid.topic.broker;

import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.model.PartitionSet;
import braid.model.Partitioner;
import braid.peer.ToShard;
import braid.protocol.KafkaChecks.ChangedTables;
import braid.protocol.KafkaChecks.Delivered;
import braid.protocol.KafkaChecks.Ends;
import braid.protocol.KafkaChecks.Room;
import braid.protocol.KafkaProtocol.Broker;
import braid.protocol.KafkaProtocol.Produced;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.LeaderTime;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.ShardProtocol.Stamped;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What nodes ask of each other for their Kafka frontends. Tags 225 to 229, 361, 362, 366, 540, 672 to 677, 842, 873 and 1100. */
public final class TopicProtocol implements Vocabulary.Protocol {
    /** Asks a node for its own frontend, or to ask another. A {@code client} is named on behalf of its metadata request. */
    @Tag(225)
    public record GetBroker(int node, long client) implements Request<BrokerState> {
        public GetBroker(int node) {
            this(node, 0);
        }
    }

    /**
     * A node's frontend, with no address if it cannot serve.
     *
     * @param hasClient whether the named client writes through this node
     * @param shardsInSync the shards whose replica here is trusted and in touch with a leader, if a client was named
     */
    @Tag(540)
    public record BrokerState(Broker broker, boolean hasClient, List<Integer> shardsInSync) implements Message {
        static BrokerState ofSilent(int node) {
            return new BrokerState(new Broker(node, ""), false, List.of());
        }

        boolean serves() {
            return !broker.address().isEmpty();
        }
    }

    /** Hands batches to an intake in a shard: that of its section, or that of its own partitions of pinned tables. */
    @Tag(226)
    public record Submit(
            int shard,
            boolean pinned,
            List<ProducerBatch> batches,
            @Nullable LeaderTime deadline,
            String token) implements ToShard<Produced> {}

    /** Asks which hashes release 0.6.1 or an earlier one has taken for the table of this identity. */
    @Tag(673)
    public record ReadPartitioners(int shard, long table) implements ToShard<PartitionersInUse> {}

    @Tag(672)
    public record PartitionersInUse(List<Partitioner> hashes) implements Message {}

    @Tag(674)
    public record Reserve(int shard, Reservation reservation) implements ToShard<Stamped> {}

    /** Asks the intake in a shard whether a part can still come for a reservation in another. */
    @Tag(675)
    public record CheckReservation(int shard, int target, long id) implements ToShard<ReservationState> {}

    @Tag(676)
    public record ReservationState(boolean isNeeded) implements Message {}

    /** Tells the intake in a shard that another may have trimmed its parts up to a number. */
    @Tag(677)
    public record EraseParts(int shard, int target, long through) implements ToShard<Stamped> {}

    /** Asks the intake in a shard for its parts for another, which knows of so many forced recoveries. */
    @Tag(227)
    public record ReadBacklog(int shard, int target, int recoveries) implements ToShard<Backlog> {}

    /** Asks for the stamp of the first change up to {@code through} whose timestamp is late enough, or one beyond that. A strict one is refused if such a change is known up to {@code after}. */
    @Tag(229)
    public record FindTimestamp(
            int shard,
            PartitionSet partitions,
            long after,
            long through,
            long millis,
            long firstStamp,
            @Since(9) boolean isStrict)
            implements ToShard<Stamped> {}

    /** Asks any replica how many changes it has had up to each of some stamps. */
    @Tag(361)
    public record PeekShard(int shard, PartitionSet partitions, List<Long> stamps) implements Request<Peeked> {}

    @Tag(520)
    public record Peeked(List<Long> changes, long closedStamp) implements Message {}

    @Tag(842)
    public record ReadEnds(int shard, int feed, long after, boolean exact) implements ToShard<Ends> {}

    @Tag(1734)
    public record ReadChangedTables(int shard, long after, boolean exact) implements ToShard<ChangedTables> {}

    @Tag(873)
    public record ReadDelivered(Deliveries.Recipient recipient) implements Request<Delivered> {}

    /** Says up to which offsets a Kafka client is about to be sent records. */
    @Tag(843)
    public record WitnessDelivered(List<Deliveries.Reached> offsets) implements Request<Done> {}

    @Tag(362)
    public record ReadRoom(int shard) implements ToShard<Room> {}

    /** Says that a producer has just got this id. */
    @Tag(366)
    public record ProducerBegun(long id) implements Message {}

    /** Says that a producer has closed the connection with this short id, and lacks no answer. */
    @Tag(1100)
    public record ProducerLeft(int connection) implements Message {}

    /** The parts that an intake still has, in order, and for each the stamp of its round. */
    @Tag(228)
    public record Backlog(List<Batch> parts, long[] stamps) implements Message {}
}
