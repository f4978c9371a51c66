package braid.protocol;

import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.model.Cursor;
import braid.model.HandOff;
import braid.model.Stamps;
import braid.protocol.ReadProtocol.Located;
import braid.wire.Bytes;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Groups. Tags 180 to 199, 1080, 1160 and 2250.
 *
 * <p>A worker joins, and from then on always has a {@link Sync} open. Each one says all that the worker knows, and each
 * answer all that it must know, so any of them may be lost, late or repeated.
 */
public final class GroupProtocol implements Vocabulary.Protocol {
    public static final int MIN_SESSION_MILLIS = 2_000;
    public static final int MAX_SESSION_MILLIS = 3_600_000;

    /** Leaves epochs room to rise for 35 years. */
    public static final long HIGHEST_MIN_EPOCH = 8_000_000_000_000_000_000L;

    /** A request that the group's coordinator answers. */
    public sealed interface ToGroup {
        String group();
    }

    @Tag(194)
    public record GetGroupTicket(String group) implements Request<GroupTicket>, ToGroup {}

    /**
     * What a sender saw before it asked for a change. The coordinator checks it, so that a copy of the request that is
     * held up somewhere cannot undo what was done since.
     *
     * @param revision a seek or a drop is a {@code CONFLICT} once the group has another
     * @param pass void once the group is moved or dropped, or a worker leaves, and now and then for no reason. The
     *     request is then {@code FENCED}, and a sender that still waits gets another.
     * @param lostAfter a stamp after which a recovery or a restore may have lost what the group stored, the group itself
     *     included, until an operator accepts new groups; otherwise {@link #NOTHING_LOST}
     * @param stopsKafkaGroup whether a Kafka group of this name is stopped by a loss, or would be as soon as it was made
     */
    @Tag(195)
    public record GroupTicket(long revision, long pass, long lostAfter, boolean stopsKafkaGroup) implements Message {
        public static final long NOTHING_LOST = Long.MAX_VALUE;

        /** Enough for a request that changes nothing. */
        public static final GroupTicket NONE = new GroupTicket(0, 0, NOTHING_LOST, false);

        public GroupTicket withRevision(long other) {
            return new GroupTicket(other, pass, lostAfter, stopsKafkaGroup);
        }

        public GroupTicket withLossAfter(long stamp) {
            return new GroupTicket(revision, pass, Math.min(lostAfter, stamp), stopsKafkaGroup);
        }

        public boolean mayBeOfALostGroup() {
            return lostAfter != NOTHING_LOST;
        }
    }

    /** Where a group's progress is kept. */
    public enum Kind {
        CHECKPOINTS,
        /** In the workers' own database. The cluster only hears of it. */
        OWN_CURSORS,
        KAFKA,
        /** In the cluster, as one checkpoint for the whole feed. Such a group has no workers. */
        WHOLE_FEED
    }

    /** A worker's wish: these streams, or those whose number leaves {@code index} when divided by {@code of}. */
    public record Choice(List<Integer> streams, int index, int of) {
        public static final Choice AUTOMATIC = new Choice(List.of(), 0, 0);

        public boolean isAutomatic() {
            return of == 0 && streams.isEmpty();
        }

        public boolean includes(int stream) {
            return of > 0 ? stream % of == index : streams.contains(stream);
        }
    }

    /**
     * One worker's time in a group.
     *
     * @param id random and not 0; a worker that was put out comes back with a new one
     * @param sessionMillis how long it may be silent
     */
    public record Member(long id, String name, Choice choice, int sessionMillis) {}

    /**
     * Joins a group, or with a {@code start} makes it if need be. Without one, a new group is {@code NOT_FOUND}.
     *
     * @param minEpoch no later grant of the group has a lower epoch
     */
    @Tag(180)
    public record Join(
            String group,
            int feed,
            Kind kind,
            Member member,
            @Nullable Located start,
            GroupTicket ticket,
            long minEpoch)
            implements Request<Synced>, ToGroup {
        public Join(String group, int feed, Kind kind, Member member, @Nullable Located start, GroupTicket ticket) {
            this(group, feed, kind, member, start, ticket, 0);
        }
    }

    public enum Purpose {
        /** Answer when there is news for the worker, or after a few seconds. */
        LISTEN,
        /** Answer when the reports are durable. */
        COMMIT,
        /** The same, and end the membership. */
        LEAVE,
        /** As a commit, for a worker that will read one page from the checkpoints. It fails with any stream's final error. */
        READ
    }

    /**
     * A worker's heartbeat. {@code FENCED} if it is no longer a member.
     *
     * @param revision the highest that the worker has been told
     * @param streams how many streams the worker knows the feed to have had
     * @param known if the group has gone back since, the answer may be {@code CURSOR_UNSAFE}
     * @param recoveries the worker was still there after so many restores and forced recoveries. A later one is news.
     */
    @Tag(181)
    public record Sync(
            String group,
            long member,
            Purpose purpose,
            long revision,
            int streams,
            List<Report> reports,
            Known known,
            int recoveries)
            implements Request<Synced>, ToGroup {
        public Sync(
                String group,
                long member,
                Purpose purpose,
                long revision,
                int streams,
                List<Report> reports,
                Known known) {
            this(group, member, purpose, revision, streams, reports, known, 0);
        }
    }

    /** What a worker knows of its group's history, by which it learns that a restore or a recovery took some back. */
    public sealed interface Known {}

    /** The end of the log of the group's shard, and the id of its term. The worker's reports show what it has seen. */
    @Tag(196)
    public record LogEnd(long stamp, int epoch) implements Known {}

    /**
     * How things stood when a worker joined that keeps no cursors.
     *
     * @param checksum of the last of the recoveries
     * @param logEnd at its join or its last commit, or null if it is not known
     */
    @Tag(197)
    public record JoinedAfter(
            int recoveries, int checksum, @Nullable LogEnd logEnd) implements Known {
        public static final JoinedAfter UNKNOWN = new JoinedAfter(Integer.MAX_VALUE, 0);

        public JoinedAfter(int recoveries, int checksum) {
            this(recoveries, checksum, null);
        }
    }

    /**
     * One stream that a worker knows it was granted.
     *
     * @param done everything up to here is processed; null until the stream is opened
     * @param waitingAt the hand-off at which the stream is held
     * @param busyThrough the worker has been given no change above this stamp
     */
    public record Report(
            int stream,
            long epoch,
            Tenure tenure,
            @Nullable Cursor done,
            @Nullable HandOff waitingAt,
            long busyThrough) {}

    public enum Tenure {
        HELD,
        /** The worker has heard that it must give the stream up. */
        REVOKED,
        RELEASED
    }

    /**
     * All that a worker holds.
     *
     * @param revision rises with each durable change of the group
     * @param streams how many streams the group knows
     * @param moreToCome whether streams meant for this worker are still held by others, or any by a member that has
     *     not been heard since this one joined
     * @param committed for a commit or a leave, whether every report was taken
     * @param recoveries how many restores and forced recoveries the group has been checked against. The worker must ask again before it
     *     takes a batch that was read after a later one.
     * @param sessionMillis for so long after the request, no stream is taken from the worker for its silence
     * @param silent for a read, the worker's streams that need a shard which does not answer
     * @param trimmedThroughMillis see {@link GroupSummary#trimmedThrough}
     * @param skips the changes that the worker leaves out
     */
    @Tag(182)
    public record Synced(
            long revision,
            List<Grant> grants,
            int streams,
            boolean moreToCome,
            boolean committed,
            LogEnd logEnd,
            int recoveries,
            int sessionMillis,
            List<Integer> silent,
            long trimmedThroughMillis,
            List<Cursor> skips)
            implements Message {
        public Synced withSilent(List<Integer> others) {
            return new Synced(
                    revision,
                    grants,
                    streams,
                    moreToCome,
                    committed,
                    logEnd,
                    recoveries,
                    sessionMillis,
                    others,
                    trimmedThroughMillis,
                    skips);
        }

        public Optional<Instant> trimmedThrough() {
            return timeOf(trimmedThroughMillis);
        }
    }

    /**
     * The right to read a stream.
     *
     * @param epoch higher for each grant of the stream, also after the group was dropped and made anew
     * @param start the checkpoint, or for own cursors the group's start
     * @param mayPass the stamp of a hand-off whose givers have all arrived, or 0
     * @param startInDoubt whether a restore or a recovery may have lost a later group of this name, with another start
     */
    public record Grant(long epoch, Cursor start, boolean revoked, long mayPass, boolean startInDoubt) {
        public int stream() {
            return start.stream();
        }
    }

    /** Asks for the groups of as many shards, from this one on, as fit in a reply. They are judged by at least so many recoveries.
     * If that is above 0, a shard without a leader is listed by a surviving replica. */
    @Tag(183)
    public record ListGroups(int firstShard, int recoveries) implements Request<GroupList> {}

    /** Some groups, in no order, and the shard from which to ask for the rest, or 0 if there are none. */
    @Tag(184)
    public record GroupList(List<GroupSummary> groups, int nextShard) implements Message {}

    /**
     * A group. {@code owner} is empty in a cluster without tokens. See {@link KafkaGroup#countsAsLost}.
     *
     * @param stopped whether it may have processed lost changes, and waits for an operator
     */
    public record GroupSummary(
            String name,
            Kind kind,
            List<String> feeds,
            List<String> workers,
            String owner,
            boolean countsAsLost,
            boolean stopped,
            long trimmedThroughMillis) {
        public GroupSummary(
                String name, Kind kind, List<String> feeds, List<String> workers, String owner, boolean countsAsLost) {
            this(name, kind, feeds, workers, owner, countsAsLost, false, 0);
        }

        public GroupSummary withStopped(boolean value) {
            return new GroupSummary(name, kind, feeds, workers, owner, countsAsLost, value, trimmedThroughMillis);
        }

        public GroupSummary withTrimmedThrough(long millis) {
            return new GroupSummary(name, kind, feeds, workers, owner, countsAsLost, stopped, millis);
        }

        /**
         * For a group that is reading from the earliest, returns the time up to which it lacks changes that the size limit took. It is empty
         * in a list, and once all streams have come to the moment when the group began there.
         */
        public Optional<Instant> trimmedThrough() {
            return timeOf(trimmedThroughMillis);
        }
    }

    @Tag(185)
    public record ShowGroup(String group) implements Request<GroupStatus>, ToGroup {}

    /**
     * Moves a group without workers. Answers with the group as it is, or would be, then.
     *
     * @param all if not null, where every stream goes that has no cursor here
     * @param offsets for a Kafka group, which takes nothing else
     * @param given the cursors from which the others were worked out. None may be of a lost history.
     * @param trimmedThrough as in {@link Located}, for a cursor at the earliest
     */
    @Tag(186)
    public record SeekGroup(
            String group,
            long feedIdentity,
            @Nullable Located all,
            List<Cursor> cursors,
            List<KafkaOffset> offsets,
            List<Cursor> given,
            boolean preview,
            GroupTicket ticket,
            long trimmedThrough)
            implements Request<GroupStatus>, ToGroup {
        public SeekGroup(
                String group,
                long feedIdentity,
                @Nullable Located all,
                List<Cursor> cursors,
                List<KafkaOffset> offsets,
                List<Cursor> given,
                boolean preview,
                GroupTicket ticket) {
            this(group, feedIdentity, all, cursors, offsets, given, preview, ticket, Stamps.NONE);
        }

        public SeekGroup with(GroupTicket other) {
            return new SeekGroup(group, feedIdentity, all, cursors, offsets, given, preview, other, trimmedThrough);
        }
    }

    /** Where a Kafka group starts in a partition in which it has no offset. */
    public enum KafkaStart {
        /** Nobody has said. It gets older records wherever it might otherwise skip newer ones. */
        UNDECLARED,
        /** It was given an offset in every partition of its topics. Any other begins at 0, so it is read whole or refused. */
        DECLARED,
        /** Where its consumer says, as on Apache Kafka. */
        CLIENT
    }

    /** Makes a Kafka group before its first consumer comes, or gives one its offsets in a topic that is new to it. */
    @Tag(1080)
    public record DeclareGroup(String group, KafkaStart start, List<KafkaOffset> offsets, GroupTicket ticket)
            implements Request<GroupStatus>, ToGroup {}

    /** Forgets a group without workers. Answers with the group as it was. */
    @Tag(187)
    public record DropGroup(String group, boolean preview, GroupTicket ticket)
            implements Request<GroupStatus>, ToGroup {}

    /** Gives a group without workers to the tokens of an owner. */
    @Tag(2250)
    @Since(9)
    public record SetGroupOwner(String group, String owner, GroupTicket ticket)
            implements Request<GroupStatus>, ToGroup {}

    /** Makes a group pass over one change, with or without workers. Answers with the group as it is, or would be, then. */
    @Tag(1160)
    public record SkipChange(String group, Skip skip, boolean preview, GroupTicket ticket)
            implements Request<GroupStatus>, ToGroup {}

    /**
     * One change that a group passes over.
     *
     * @param change its cursor in the stream from which the group gets it
     * @param deadLetters the table that has a copy, or empty
     * @param offset null except in a Kafka group
     */
    public record Skip(
            String feed,
            Cursor change,
            String deadLetters,
            @Nullable SkippedOffset offset) {
        public boolean isOfSameChange(Skip other) {
            return change.feedIdentity() == other.change.feedIdentity()
                    && change.position().equals(other.change.position());
        }
    }

    /** A Kafka record's offset, and that of a consumer which has read all before it. They differ at the start of an era. */
    public record SkippedOffset(long offset, long before) {
        public boolean isNextAt(long committed) {
            return committed == offset || committed == before;
        }
    }

    /** {@code skips} are those that the group's readers follow. They include passed ones, until a seek. */
    @Tag(188)
    public record GroupStatus(GroupSummary group, List<StreamStatus> streams, List<Skip> skips) implements Message {
        public GroupStatus with(List<StreamStatus> others) {
            return new GroupStatus(group, others, skips);
        }

        public List<Cursor> skippedChanges() {
            return skips.stream().map(Skip::change).toList();
        }

        /** A Kafka group's skip is pending until it commits a later record, since a consumer may still be stuck on the skipped one. */
        public List<Skip> pendingSkips() {
            return skips.stream()
                    .filter(skip -> skip.offset != null || !isPast(skip))
                    .toList();
        }

        public boolean isPast(Skip skip) {
            return streams.stream()
                    .filter(each -> each.stream == skip.change.stream() && each.feed.equals(skip.feed))
                    .anyMatch(each -> skip.offset != null
                            ? each.offset > skip.offset.offset
                            : each.cursor != null
                                    && each.cursor.feedIdentity() == skip.change.feedIdentity()
                                    && each.cursor.compareTo(skip.change) >= 0);
        }
    }

    /**
     * A group's progress on one stream.
     *
     * @param worker empty if none holds the stream
     * @param cursor null in a Kafka group
     * @param offset in a Kafka group the next to read, otherwise -1
     * @param owedFromMillis for a Kafka partition without an offset, the millisecond of the stamps from which its lag counts, or 0
     */
    public record StreamStatus(
            String feed,
            int stream,
            String worker,
            @Nullable Cursor cursor,
            long offset,
            boolean retired,
            @Nullable Wait waiting,
            Lag lag,
            long owedFromMillis) {
        public StreamStatus(
                String feed,
                int stream,
                String worker,
                @Nullable Cursor cursor,
                long offset,
                boolean retired,
                @Nullable Wait waiting,
                Lag lag) {
            this(feed, stream, worker, cursor, offset, retired, waiting, lag, 0);
        }

        public StreamStatus with(Lag measured) {
            return new StreamStatus(feed, stream, worker, cursor, offset, retired, waiting, measured, owedFromMillis);
        }
    }

    /** A stream is held at the hand-off with this stamp, until the group has processed these streams up to it. */
    public record Wait(long stamp, List<Integer> givers, long millis) {
        public Instant time() {
            return Instant.ofEpochMilli(millis);
        }
    }

    /**
     * The changes that are saved but not processed, and the age of the oldest of them.
     *
     * @param problem if not empty, why the lag is not known
     */
    public record Lag(long changes, long millis, String problem) {
        public static final Lag NONE = new Lag(0, 0, "");
    }

    /**
     * Moves checkpoints forward for a consumer that is no member, and keeps hand-offs in order by itself. Refused for a
     * stream that a worker holds. {@code start} is as in {@link Join}.
     *
     * @param forWorkers whether only members will read from the answer
     * @param recoveries how many the sender knows of
     */
    @Tag(192)
    public record Advance(
            String group,
            int feed,
            Kind kind,
            @Nullable Located start,
            List<Cursor> done,
            GroupTicket ticket,
            boolean forWorkers,
            int recoveries)
            implements Request<Checkpoints>, ToGroup {}

    /** A group's durable checkpoint on every stream that its feed has ever had, or its one on the whole feed. */
    @Tag(193)
    public record Checkpoints(List<Cursor> cursors, long trimmedThroughMillis, List<Cursor> skips) implements Message {
        public Optional<Instant> trimmedThrough() {
            return timeOf(trimmedThroughMillis);
        }
    }

    private static Optional<Instant> timeOf(long millis) {
        return millis == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(millis));
    }

    @Tag(189)
    public record ReadKafkaGroup(String group) implements Request<KafkaGroup>, ToGroup {}

    /**
     * Replaces a Kafka group if its revision is still the one given; otherwise {@code FENCED}. Only a new group needs a ticket.
     * A stopped group gets {@code CURSOR_UNSAFE}, and so does one that is stopped as it is made.
     *
     * @param evenIfStopped for a write that only notes what the group may have lost, and ends no stop
     */
    @Tag(190)
    public record WriteKafkaGroup(String group, KafkaGroup value, GroupTicket ticket, boolean evenIfStopped)
            implements Request<KafkaGroup>, ToGroup {
        public WriteKafkaGroup(String group, KafkaGroup value, GroupTicket ticket) {
            this(group, value, ticket, false);
        }
    }

    /** Says that a frontend is watching over a Kafka group's members. {@code FENCED} if the group has none. */
    @Tag(198)
    public record KeepKafkaGroup(String group) implements Request<Done>, ToGroup {}

    /**
     * A group of Kafka clients, as the Kafka frontend keeps it.
     *
     * @param revision 0 if there is no such group. None comes twice, also after a drop.
     * @param state whatever else the frontend needs. Its members do not count if {@code members} is empty.
     * @param knownLoss the checksum of the last recovery or restore that does not stop the group, or 0. The
     *     coordinator keeps it, whatever a frontend writes.
     * @param begun the topics that it has been given, also those in which it has no offset
     * @param hadProgress whether only earlier revisions had an offset above 0. The coordinator keeps that too.
     * @param forgottenBefore unused: it keeps the place of a field that earlier releases stored
     * @param countsAsLost whether it was refused while it might be a lost group, and has committed no progress
     * @param givenAt for each of {@code begun}, the millisecond of the stamps from which its records are the members' to read, or 0 if the
     *     group's consumers choose their partitions, or have left the topic without an offset. Empty if that is not known
     * @param doubt the coordinator keeps it too
     * @param start and this
     */
    @Tag(191)
    public record KafkaGroup(
            long revision,
            List<KafkaMember> members,
            List<KafkaOffset> offsets,
            Bytes state,
            int knownLoss,
            List<String> begun,
            boolean hadProgress,
            long forgottenBefore,
            boolean countsAsLost,
            List<Long> givenAt,
            @Nullable KafkaDoubt doubt,
            KafkaStart start)
            implements Message {
        public static final KafkaGroup NONE = new KafkaGroup(0, List.of(), List.of(), Bytes.EMPTY);

        /** Returns a group that is yet to be stored. */
        public static KafkaGroup declared(KafkaStart start) {
            return new KafkaGroup(
                    0, List.of(), List.of(), Bytes.EMPTY, 0, List.of(), false, 0, false, List.of(), null, start);
        }

        public KafkaGroup(long revision, List<KafkaMember> members, List<KafkaOffset> offsets, Bytes state) {
            this(revision, members, offsets, state, 0, List.of(), false, 0, false, List.of());
        }

        public KafkaGroup(
                long revision,
                List<KafkaMember> members,
                List<KafkaOffset> offsets,
                Bytes state,
                int knownLoss,
                List<String> begun,
                boolean hadProgress,
                long forgottenBefore,
                boolean countsAsLost,
                List<Long> givenAt) {
            this(
                    revision,
                    members,
                    offsets,
                    state,
                    knownLoss,
                    begun,
                    hadProgress,
                    forgottenBefore,
                    countsAsLost,
                    givenAt,
                    null,
                    KafkaStart.UNDECLARED);
        }

        public KafkaGroup with(KafkaDoubt newDoubt) {
            return new KafkaGroup(
                    revision,
                    members,
                    offsets,
                    state,
                    knownLoss,
                    begun,
                    hadProgress,
                    forgottenBefore,
                    countsAsLost,
                    givenAt,
                    newDoubt,
                    start);
        }

        /** Returns {@link GroupTicket#lostAfter} for a topic that the group got at a millisecond, by its {@link #doubt}. */
        public long lostAfter(long givenAtMillis) {
            return doubt != null && givenAtMillis <= doubt.untilMillis ? doubt.lostAfter : GroupTicket.NOTHING_LOST;
        }

        public KafkaGroup at(long newRevision) {
            return new KafkaGroup(
                    newRevision,
                    members,
                    offsets,
                    state,
                    knownLoss,
                    begun,
                    hadProgress,
                    forgottenBefore,
                    countsAsLost,
                    givenAt,
                    doubt,
                    start);
        }

        /** Returns whether the group has committed more than 0 in any topic, also if it has been rewound since. */
        public boolean hasProgress() {
            return hadProgress || offsets.stream().anyMatch(KafkaOffset::isProgress);
        }

        /** Returns the next revision. */
        public KafkaGroup next(List<KafkaMember> newMembers, List<KafkaOffset> newOffsets) {
            return new KafkaGroup(
                            revision + 1,
                            newMembers,
                            newOffsets,
                            state,
                            knownLoss,
                            begun,
                            false,
                            forgottenBefore,
                            countsAsLost,
                            givenAt,
                            doubt,
                            start)
                    .after(this);
        }

        /** Takes over the progress, the doubt and the start of the revision before. A group without offsets is as good as new. */
        public KafkaGroup after(KafkaGroup before) {
            boolean had = before.hasProgress()
                    && !offsets.isEmpty()
                    && offsets.stream().noneMatch(KafkaOffset::isProgress);
            return new KafkaGroup(
                    revision,
                    members,
                    offsets,
                    state,
                    knownLoss,
                    begun,
                    had,
                    forgottenBefore,
                    countsAsLost,
                    givenAt,
                    before.doubt,
                    before.start);
        }

        public KafkaGroup withOffsets(List<KafkaOffset> others) {
            return new KafkaGroup(
                    revision,
                    members,
                    others,
                    state,
                    knownLoss,
                    begun,
                    hadProgress,
                    forgottenBefore,
                    countsAsLost,
                    givenAt,
                    doubt,
                    start);
        }

        public KafkaGroup withKnownLoss(int checksum) {
            return new KafkaGroup(
                    revision,
                    members,
                    offsets,
                    state,
                    checksum,
                    begun,
                    hadProgress,
                    forgottenBefore,
                    countsAsLost,
                    givenAt,
                    doubt,
                    start);
        }

        /** Dates the offsets of earlier releases by the record's last write. */
        public KafkaGroup writtenAt(long millis) {
            List<KafkaOffset> dated = offsets.stream()
                    .map(each -> each.uncheckedAt == 0 ? each.withUncheckedAt(millis) : each)
                    .toList();
            return withOffsets(dated);
        }
    }

    /**
     * A group was resumed after a loss that may have taken topics from its record. Those with which it comes back may be among them.
     *
     * @param untilMillis the millisecond of the stamps in which it first committed progress over one retention after the loss, or {@link #OPEN}
     */
    public record KafkaDoubt(long lostAfter, long untilMillis) {
        public static final long OPEN = Long.MAX_VALUE;
    }

    /** {@code sessionMillis} is 0 if it is not known. */
    public record KafkaMember(String name, List<KafkaPartition> partitions, int sessionMillis) {}

    public record KafkaPartition(String feed, int stream) {}

    /**
     * An offset counts as 0 once {@code identity} is not that of the feed of this name.
     *
     * @param uncheckedAt {@link #CHECKED} if it is known to have existed when it was committed, and otherwise the
     *     millisecond of that. Only earlier releases stored such offsets, and the earliest with 0.
     * @param isStart whether the coordinator stored it as the place where a member began, and nobody committed it
     * @param earlierEnd the partition's end when the offset was committed, if it lay beyond that
     * @param undoesSkips whether it is known to be no repeated commit of a consumer that is stuck at a skipped record
     * @param reachedAt in a pinned table that keeps its latest values, the millisecond at which it was first committed; or 0
     */
    public record KafkaOffset(
            String feed,
            int stream,
            long offset,
            String metadata,
            long identity,
            long uncheckedAt,
            boolean isStart,
            @Nullable Long earlierEnd,
            boolean undoesSkips,
            @Since(9) long reachedAt) {
        public static final long CHECKED = -1;

        public KafkaOffset(String feed, int stream, long offset, String metadata, long identity) {
            this(feed, stream, offset, metadata, identity, CHECKED, false);
        }

        public KafkaOffset(
                String feed,
                int stream,
                long offset,
                String metadata,
                long identity,
                long uncheckedAt,
                boolean isStart) {
            this(feed, stream, offset, metadata, identity, uncheckedAt, isStart, null, false, 0);
        }

        public static KafkaOffset start(String feed, int stream, long offset, long identity) {
            return new KafkaOffset(feed, stream, offset, "", identity, CHECKED, true);
        }

        /** Returns whether the partition is known to have reached this offset. */
        public boolean wasReached() {
            return uncheckedAt == CHECKED && earlierEnd == null;
        }

        public KafkaOffset beyond(long end) {
            return new KafkaOffset(
                    feed, stream, offset, metadata, identity, uncheckedAt, isStart, end, undoesSkips, reachedAt);
        }

        public KafkaOffset inFeed(long other) {
            return new KafkaOffset(
                    feed, stream, offset, metadata, other, uncheckedAt, isStart, earlierEnd, undoesSkips, reachedAt);
        }

        public KafkaOffset undoingSkips() {
            return new KafkaOffset(
                    feed, stream, offset, metadata, identity, uncheckedAt, isStart, earlierEnd, true, reachedAt);
        }

        public KafkaOffset withReachedAt(long millis) {
            return new KafkaOffset(
                    feed, stream, offset, metadata, identity, uncheckedAt, isStart, earlierEnd, undoesSkips, millis);
        }

        public boolean isProgress() {
            return offset > 0 && !isStart;
        }

        public KafkaOffset withUncheckedAt(long millis) {
            return new KafkaOffset(
                    feed, stream, offset, metadata, identity, millis, isStart, earlierEnd, undoesSkips, reachedAt);
        }
    }
}
