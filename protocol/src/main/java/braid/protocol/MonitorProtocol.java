package braid.protocol;

import braid.link.Request;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.StatsProtocol.Counter;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Watching a cluster: readiness, metrics, the page and the doctor. Tags 259 to 263; 255 to 258 are retired. */
public final class MonitorProtocol implements Vocabulary.Protocol {
    /**
     * Whether a node is ready.
     *
     * @param reasons a sentence for each reason why it is not
     * @param waitingFor if it has done its part, what a new cluster waits for; otherwise empty
     */
    public record Readiness(List<String> reasons, String waitingFor) {
        public Readiness(List<String> reasons) {
            this(reasons, "");
        }

        public boolean forming() {
            return !waitingFor.isEmpty();
        }
    }

    /**
     * A node's metrics.
     *
     * @param live the wait of changes that were saved while their reader was connected
     * @param catchUp the wait of the others
     * @param cluster null on a node without a replica of the catalog, or if it could not be gathered in time
     * @param sources empty on a node without a replica of the catalog
     */
    public record Metrics(
            List<Counter> counters,
            Histogram live,
            Histogram catchUp,
            List<ReplicaMetrics> replicas,
            @Nullable Summary cluster,
            List<Use> heaviest,
            List<SourceProtocol.SourceStatus> sources) {}

    /** Counts of times up to each bound and above the one before. The last count has no bound. */
    public record Histogram(long[] boundsMillis, long[] counts, long sumMillis) {}

    /** One replica. On a leader, {@code slowestFollowerEntries} is how much of the log that follower lacks. */
    public record ReplicaMetrics(int shard, boolean leads, boolean serves, long slowestFollowerEntries) {}

    /** What the metrics say about the whole cluster. The shards include the catalog. Groups are null until measured. */
    @Tag(259)
    public record Summary(
            int nodes,
            int nodesDown,
            int shardsWithoutLeader,
            int shardsShortOfACopy,
            boolean available,
            @Nullable List<GroupLag> groups,
            int shardsOpen,
            int movesUnderWay)
            implements Message {}

    /**
     * A group's lag over the streams on which it is known.
     *
     * @param millis the age of its oldest unprocessed change
     * @param expiresInMillis the time that it has, at least, until retention removes that change; 0 once it has
     * @param heldStreams the streams that wait at a hand-off
     * @param problem if not empty, why the lag of some or all streams is not known
     * @param ageMillis how long ago this was measured
     */
    public record GroupLag(
            GroupSummary group,
            long changes,
            long millis,
            long expiresInMillis,
            int heldStreams,
            String problem,
            long ageMillis) {

        public GroupLag aged(long age, String why) {
            return new GroupLag(group, changes, millis, expiresInMillis, heldStreams, why, age);
        }

        /** Returns whether the lag says anything. A 0 over only some of the streams would pass for caught up. */
        public boolean hasLag() {
            return problem.isEmpty() || changes > 0;
        }

        public boolean hasExpiry() {
            return expiresInMillis == 0 || (hasLag() && expiresInMillis < Long.MAX_VALUE);
        }
    }

    /** Asks for all that the page shows. The answer may be a second old, and the lags in it some seconds more. */
    @Tag(260)
    public record GetOverview() implements Request<Overview> {}

    /**
     * The cluster at a glance. Every rate is in changes a second, over the last second.
     *
     * @param cellPartitions how many neighbouring partitions share a cell of the map
     * @param groups null until they have been measured
     */
    @Tag(261)
    public record Overview(
            ClusterStatus status,
            List<NodeLoad> nodes,
            int cellPartitions,
            List<TableMap> tables,
            List<FeedRates> feeds,
            @Nullable List<GroupLag> groups,
            List<Finding> findings)
            implements Message {}

    /** A node that answered. Its rate is that of the shards that it leads. */
    public record NodeLoad(int node, long rate, long freeBytes) {}

    /** A table's busy cells, in rising order, and their rates. */
    public record TableMap(
            String name, int partitions, long busyPartitions, int[] cells, long[] rates, boolean keepsLatest) {}

    /** The rate of each stream of a table or feed. */
    public record FeedRates(String name, boolean table, long[] rates) {}

    /** Examines the cluster afresh. */
    @Tag(262)
    public record Diagnose() implements Request<Diagnosis> {}

    /**
     * What was looked at, and what was found, the gravest first.
     *
     * @param measuring whether the groups are left out because they are still being measured, so that asking again will help
     */
    @Tag(263)
    public record Diagnosis(
            int nodes, int shards, int groups, List<Finding> findings, List<Use> heaviest, boolean measuring)
            implements Message {
        /** Returns whether all that is amiss is that the groups are still being measured. */
        public boolean isPending() {
            return measuring
                    && findings.stream()
                            .allMatch(each -> each.severity == Severity.NOTE || each.ailment == Ailment.LAG_UNKNOWN);
        }
    }

    /** Something that is wrong, and what to do. {@code subject} is such as "node 2" or "group search". */
    public record Finding(Severity severity, Ailment ailment, String subject, String cause, String remedy) {}

    public enum Severity {
        /** Writes or reads have stopped, or changes are about to be missed. */
        CRITICAL,
        WARNING,
        /** It should pass by itself, or matters only to some uses. */
        NOTE
    }

    /** The kinds of finding. The names are stable. */
    public enum Ailment {
        NOT_FORMED,
        HELD,
        NO_MAJORITY,
        DISK_FULL,
        NODE_DOWN,
        NODE_SLOW,
        DISK_LOW,
        HISTORY_DAMAGED,
        CLOCK_SKEW,
        SHORT_OF_A_COPY,
        NO_RETENTION,
        SETTING_IGNORED,
        UPGRADE_UNFINISHED,
        GROUP_EXPIRED,
        GROUP_UNSAFE,
        GROUP_NEAR_EXPIRY,
        HAND_OFF_HELD,
        GROUP_BEHIND,
        LAG_UNKNOWN,
        RECORDS_DROPPED,
        PRODUCERS_WAITING,
        KEYS_PLACED_APART,
        PARTITIONER_UNKNOWN,
        HELD_BACK,
        TOKENS_SUSPENDED,
        HOSTS_WAIT,
        SOURCE_STOPPED,
        SOURCE_BEHIND,
        SOURCE_HOLDS_WAL,
        SOURCE_TABLE_SUSPENDED,
        DISK_HUNG,
        LOST_CHANGES,
        ROLLED_BACK,
        GROUPS_IN_DOUBT,
        TABLE_DROPPED,
        SNAPSHOT_INCOMPLETE,
        COMPACTION_STALLED,
        HEAP_TOO_SMALL
    }
}
