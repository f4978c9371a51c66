package braid.monitor;

import braid.compaction.CompactionProtocol.ValueTrouble;
import braid.link.LinkProtocol.Failure;
import braid.link.Request;
import braid.protocol.MonitorProtocol.Summary;
import braid.protocol.Use;
import braid.shard.ShardProtocol.Count;
import braid.wire.Bytes;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the reporter and the other nodes ask of each other. Tags 264 to 269. */
public final class ProbeProtocol implements Vocabulary.Protocol {
    /** Asks a node about its disk and groups, or with {@code cellPartitions} above 0, which partitions are busy. */
    @Tag(264)
    record Look(int cellPartitions) implements Request<Seen> {}

    /**
     * What one node sees.
     *
     * @param freeBytes -1 if its disk did not say
     * @param calm its disk takes writes, and all its replicas and their followers are trusted and in touch
     * @param groups the names in all its replicas, so that a group is still listed while its shard has no leader
     * @param crowdedShards those whose names are too many to be among them
     * @param tables by cell, over the shards that it leads
     * @param feeds by stream, over the same
     * @param droppedProducers whether it has hung up on a Kafka producer with acks=0 in the last hour
     * @param rolledBack whether a cursor has shown it a rollback in the last hour, which is still not on record
     * @param waitingProducers whether one of its intakes has had no room for a new Kafka producer in the last minute
     */
    @Tag(265)
    record Seen(
            int node,
            long wallMillis,
            long freeBytes,
            long storedBytes,
            boolean calm,
            List<Led> led,
            List<Integer> damagedShards,
            List<String> groups,
            List<Integer> crowdedShards,
            List<Tally> tables,
            List<Tally> feeds,
            List<Use> heaviest,
            boolean droppedProducers,
            boolean rolledBack,
            boolean waitingProducers,
            List<ValueTrouble> valueTroubles,
            int cpuPercent,
            long writtenBytesPerSecond)
            implements Message {}

    /** A shard that the node leads, and the age at which a size has trimmed it: whole, and in single tables. Also the highest stamp trimmed for any reason. */
    record Led(
            int shard,
            long keptMillis,
            List<Kept> tables,
            @Since(TRIMS_SINCE) long trimmedThrough) {
        static final int TRIMS_SINCE = 9;
    }

    record Kept(int table, long millis) {}

    /** The rates of one table's cells or one feed's streams, without those that are 0. */
    record Tally(int id, long busyPartitions, int[] keys, long[] rates) {}

    /** Asks a node for counts in the shards that it leads, and to put questions to other nodes. */
    @Tag(266)
    record AskAll(List<Count> counts, List<RemoteQuery> remoteQueries) implements Request<Answers> {}

    /** An encoded request for the last node of a way, to be passed along it. */
    record RemoteQuery(List<Integer> way, Bytes request) {}

    /** In the order of the questions. A remote query's outcome is an encoded reply or {@link Failure}. */
    @Tag(267)
    record Answers(List<Outcome> counts, List<Bytes> remoteQueries) implements Message {}

    record Outcome(long changes, long stamp, @Nullable Failure failure) {}

    @Tag(268)
    record GetSummary() implements Request<Summary> {}
}
