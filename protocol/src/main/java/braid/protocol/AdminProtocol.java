package braid.protocol;

import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.model.ClusterSettings;
import braid.model.Earliest;
import braid.model.Feed;
import braid.model.KafkaFormat;
import braid.model.Partitioner;
import braid.model.TopicPolicy;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Managing tables, feeds and nodes. Tags 120 to 159, 430, 431 and 1081.
 *
 * <p>Every request is safe to repeat. One that could act twice, or undo a later one, carries a {@link Ticket}. A repeat
 * gets the first answer, and one that a later ticket has overtaken gets {@code CONFLICT}.
 */
public final class AdminProtocol implements Vocabulary.Protocol {
    @Tag(120)
    public record GetTicket() implements Request<Ticket> {}

    /** The catalog's leader gives these out in rising order. */
    @Tag(121)
    public record Ticket(long number) implements Message {}

    /**
     * Creates a table; with 0 {@code streams}, its own feed gets the default number. A {@linkplain braid.model.Table#pinned
     * pinned} table has a partition for each stream, so one of the two numbers may be 0, or both.
     */
    @Tag(122)
    public record CreateTable(
            long ticket,
            String name,
            int partitions,
            String delimiter,
            int streams,
            boolean pinned,
            Partitioner partitioner,
            boolean unaligned,
            TopicPolicy policy,
            boolean keepsLatest)
            implements Request<Created> {
        public CreateTable(long ticket, String name, int partitions, String delimiter, int streams) {
            this(
                    ticket,
                    name,
                    partitions,
                    delimiter,
                    streams,
                    false,
                    Partitioner.AUTO,
                    false,
                    TopicPolicy.DEFAULT,
                    false);
        }
    }

    /** Creates a feed; with 0 {@code streams}, it gets the default number. */
    @Tag(123)
    public record CreateFeed(
            long ticket, String name, List<String> tables, List<String> prefixes, int streams, boolean unaligned)
            implements Request<Created> {}

    @Tag(1101)
    public record SetPartitioner(long ticket, String table, Partitioner partitioner) implements Request<Created> {}

    /** Gives a table or feed the Kafka topic that was withheld from it. */
    @Tag(1102)
    public record AllowUnaligned(long ticket, String feed) implements Request<Created> {}

    @Tag(124)
    public record Created(Feed feed) implements Message {}

    @Tag(125)
    public record ListFeeds() implements Request<Feeds> {}

    /** Every table and feed, by name. */
    @Tag(126)
    public record Feeds(List<Feed> feeds) implements Message {}

    @Tag(127)
    public record DropFeed(int feed, long ticket) implements Request<Done> {}

    @Tag(1081)
    public record SetEarliest(long ticket, String feed, Earliest earliest) implements Request<Created> {}

    /** Changes those parts of a feed's {@link KafkaFormat} that are given. */
    @Tag(1735)
    public record SetKafkaFormat(
            long ticket,
            String feed,
            KafkaFormat.@Nullable Compression compression,
            @Nullable Boolean headers) implements Request<Created> {}

    /** Gives a feed a new layout, or with {@code preview} only says what that would be. */
    @Tag(128)
    public record Reshape(long ticket, String feed, Shape shape, boolean preview) implements Request<Reshaped> {}

    /** The ways to ask for a new layout. */
    public sealed interface Shape {
        /** Moves partitions of one table to a stream. The name may be empty if the feed has no other table. */
        @Tag(1)
        record Move(String table, List<Span> partitions, int to) implements Shape {}

        /** Moves a share, from 1 to 100 percent, of one stream's partitions to another. */
        @Tag(2)
        record Share(int from, int percent, int to) implements Shape {}

        @Tag(3)
        record Resize(int streams) implements Shape {}

        /** Evens out the streams by the changes that they carried lately. */
        @Tag(4)
        record Rebalance(int windowSeconds) implements Shape {}
    }

    /** The partitions from {@code first} to {@code last}, both included. */
    public record Span(int first, int last) {}

    /**
     * What a new layout changed, or would change.
     *
     * @param feed as it is now
     * @param stamp where the layout took effect; 0 for a preview, and if nothing had to change
     * @param streams every stream that exists before or after
     */
    @Tag(129)
    public record Reshaped(Feed feed, long stamp, long partitionsMoved, List<StreamChange> streams, long millis)
            implements Message {
        /** Returns when the stamp was given. */
        public Instant time() {
            return Instant.ofEpochMilli(millis);
        }
    }

    /** One stream before and after. The changes are those in a rebalance's window, and otherwise 0. */
    public record StreamChange(
            int stream, long partitionsBefore, long partitionsAfter, long changesBefore, long changesAfter) {}

    /** Asks every node how it is. Needs no catalog leader. */
    @Tag(130)
    public record GetStatus() implements Request<ClusterStatus> {}

    /**
     * The cluster as its nodes report it.
     *
     * @param cluster the cluster's id, or 0 before it is founded
     * @param available every shard takes writes and serves reads
     * @param healthy and every node is up, every replica trusted and in place, and every shard has its preferred leader
     * @param shards the catalog, as shard -1, and then the others
     * @param problems a sentence for each thing that is not healthy
     * @param settings null until the cluster has adopted them
     * @param version the cluster version, whose formats all nodes use
     * @param lateSources a sentence for each source that is stopped, paused or far behind. The cluster can be healthy all the same.
     */
    @Tag(131)
    public record ClusterStatus(
            long cluster,
            boolean available,
            boolean healthy,
            List<NodeStatus> nodes,
            List<ShardStatus> shards,
            List<String> problems,
            @Nullable ClusterSettings settings,
            List<MoveStatus> moves,
            int version,
            List<String> lateSources)
            implements Message {
        public ClusterStatus withLateSources(List<String> late) {
            return new ClusterStatus(
                    cluster, available, healthy, nodes, shards, problems, settings, moves, version, late);
        }
    }

    /**
     * A move of partitions from some shards to others. A status has those under way, and the last few, newest first.
     *
     * @param doneAtMs when it was done, or 0 while it is under way
     */
    public record MoveStatus(List<Integer> from, List<Integer> to, String reason, long doneAtMs) {}

    /**
     * Ends some adjacent shards, and begins others with equal parts of their slots. It is answered once those take the writes, and is
     * safe to repeat with the same ticket. {@code CONFLICT} if moves are switched off, or the move was called off.
     *
     * @param parts how many shards follow them
     * @param nodes the three that hold those, the preferred leader first; or empty for the least loaded replica sets
     */
    @Tag(1380)
    public record MoveShards(long ticket, List<Integer> shards, int parts, List<Integer> nodes)
            implements Request<ShardsMoved> {}

    @Tag(1381)
    public record ShardsMoved(MoveStatus move) implements Message {}

    /**
     * One node. The counts leave out the catalog.
     *
     * @param lost it stayed dead for so long that its replicas are rebuilt elsewhere
     * @param neededBy the shards that would lose their majority if it stopped now. Without the catalog that is unknown, so it is never empty then.
     * @param ignoredSettings the lines of its file that ask for something else than the cluster's settings
     * @param version the newest cluster version that its release speaks, or 0 if it is down
     * @param load null if it is down
     */
    public record NodeStatus(
            int id,
            String address,
            String http,
            String kafka,
            String zone,
            boolean up,
            boolean draining,
            boolean lost,
            boolean diskFull,
            int replicas,
            int leads,
            List<Integer> neededBy,
            List<String> ignoredSettings,
            boolean diskHung,
            int version,
            @Nullable NodeWork load) {}

    /**
     * What a node has done in the last two seconds.
     *
     * @param cpuPercent of all its cores
     * @param writtenBytesPerSecond to all its replicas
     * @param sentBytesPerSecond to readers
     */
    public record NodeWork(int cpuPercent, long writtenBytesPerSecond, long sentBytesPerSecond) {}

    /**
     * One shard.
     *
     * @param leader the node that leads a majority, or -1
     * @param replicas the preferred leader first
     * @param movingTo where its replicas will be after the copying that is under way, or empty
     * @param waitingFor the nodes whose replicas are down, not trusted yet, or in the way of an election
     * @param stalls without a leader, the streams that wait for it
     * @param open whether it takes changes. Otherwise it has yet to begin, or has ended and keeps only history, groups and intakes.
     */
    public record ShardStatus(
            int shard,
            int leader,
            List<Integer> replicas,
            List<Integer> movingTo,
            List<Integer> waitingFor,
            List<Stalled> stalls,
            boolean open) {}

    public record Stalled(String feed, List<Integer> streams) {}

    /** Succeeds if the cluster is {@link ClusterStatus#healthy}, and is otherwise refused with a retry hint. */
    @Tag(132)
    public record CheckReady() implements Request<ClusterStatus> {}

    /** Starts to move every replica off a node, or with {@code draining} false lets it take its share again. */
    @Tag(133)
    public record DrainNode(long ticket, int node, boolean draining, boolean forRemoval) implements Request<Done> {
        public DrainNode(long ticket, int node, boolean draining) {
            this(ticket, node, draining, false);
        }
    }

    /** Drains a node and then forgets it. Refused with a retry hint while it still holds a replica. */
    @Tag(134)
    public record RemoveNode(long ticket, int node, boolean force) implements Request<Done> {
        public RemoveNode(long ticket, int node) {
            this(ticket, node, false);
        }
    }

    /** Says how these shards would be forced back to life; with none, all that cannot elect a leader. */
    @Tag(135)
    public record PlanRecovery(List<Integer> shards) implements Request<Recoveries> {}

    /** Asks which nodes the cluster does not reach. It does not wait for the catalog. */
    @Tag(430)
    public record FindSilentNodes() implements Request<SilentNodes> {}

    /** Leaves out a node whose address another has taken over. */
    @Tag(431)
    public record SilentNodes(long cluster, List<SilentNode> nodes) implements Message {}

    public record SilentNode(int id, String address) {}

    /** Carries out a plan just as it is, or refuses it. It is safe to repeat. */
    @Tag(142)
    public record Recover(List<Recovered> plan) implements Request<Recoveries> {}

    @Tag(136)
    public record Recoveries(List<Recovered> steps) implements Message {}

    /**
     * A forced recovery, or its preview.
     *
     * @param survivor the node whose log is kept
     * @param stamp the last in that log that is known to be committed; acknowledged changes above it may be lost
     * @param missing the nodes that are down or have lost their replica, and may have had more
     * @param lastStamp with {@code lastTerm}, where that log ends
     * @param voters the nodes that hold the shard afterwards, before it is given more
     * @param other null if no second voter has a log, or the missing nodes may have been a majority even so
     * @param recoveries how many the cluster had had before the preview
     * @param silent every node of the cluster that did not answer, whichever shards it has
     * @param lacksFiles whether the survivor is not known to have all the history and latest values that its log names
     */
    public record Recovered(
            int shard,
            int survivor,
            long stamp,
            List<Integer> missing,
            List<Stalled> streams,
            long lastTerm,
            long lastStamp,
            List<Integer> voters,
            @Nullable OtherSurvivor other,
            int recoveries,
            List<Integer> silent,
            long millis,
            @Since(9) boolean lacksFiles) {
        public Recovered lackingFiles() {
            return new Recovered(
                    shard,
                    survivor,
                    stamp,
                    missing,
                    streams,
                    lastTerm,
                    lastStamp,
                    voters,
                    other,
                    recoveries,
                    silent,
                    millis,
                    true);
        }

        /** Returns when the stamp was given. */
        public Instant time() {
            return Instant.ofEpochMilli(millis);
        }
    }

    /**
     * The voter with the second best log. Every acknowledged change is in the better of two, unless a disk has lost data.
     *
     * @param agrees whether its whole log is known to be part of the survivor's
     * @param entriesBehind if so, how many entries it lacks
     */
    public record OtherSurvivor(int node, boolean agrees, long entriesBehind) {}

    /** Asks what other settings would do. A null leaves a setting as it is. */
    @Tag(137)
    public record PreviewSettings(
            @Nullable Long retentionMillis,
            @Nullable Long retentionBytes,
            @Nullable Long replaceAfterMillis) implements Request<SettingsChange> {}

    /**
     * What a change of the settings would do now.
     *
     * @param before null if the cluster has none yet, and so keeps everything
     * @param changesTooOld how many retained changes are older than a shorter retention
     * @param uncountedShards the shards that are left out of that number, because they did not answer
     * @param bytesOverSize by how much the history of the fullest node is over the size limit
     * @param lostTables the ids of tables that the catalog has lost, whose changes retention would then remove like any others
     */
    @Tag(138)
    public record SettingsChange(
            @Nullable ClusterSettings before,
            ClusterSettings after,
            long changesTooOld,
            List<Integer> uncountedShards,
            long bytesOverSize,
            List<Integer> lostTables)
            implements Message {
        /** Returns whether the cluster would keep less, now or later. */
        public boolean shortens() {
            return before == null || after.keepLessThan(before) || !lostTables.isEmpty();
        }
    }

    /** Changes the settings, unless they are no longer those that were previewed. It gives up only the lost tables that it names. */
    @Tag(139)
    public record ChangeSettings(
            long ticket, @Nullable ClusterSettings before, ClusterSettings after, List<Integer> lostTables)
            implements Request<Done> {}

    /**
     * Says that the last start of some shards was from older copies of their disks, or only asks what those held.
     *
     * @param shards empty for all. Those that have noticed copies always count
     */
    @Tag(140)
    public record RecordRestore(long ticket, boolean preview, List<Integer> shards) implements Request<Restored> {}

    /** The last stamp that the restored disks held. */
    @Tag(141)
    public record Restored(long stamp, long millis) implements Message {
        /** Returns when the stamp was given. */
        public Instant time() {
            return Instant.ofEpochMilli(millis);
        }
    }

    /** Ends the doubt about unknown groups, up to the recovery with a checksum. With 0 it only asks. */
    @Tag(143)
    public record AcceptNewGroups(int checksum) implements Request<GroupDoubt> {}

    /** The shards that took a group which they did not know for a lost one, and the checksum of the last recovery. */
    @Tag(144)
    public record GroupDoubt(List<Integer> shards, int checksum) implements Message {}
}
