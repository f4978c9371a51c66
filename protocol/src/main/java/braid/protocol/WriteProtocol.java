package braid.protocol;

import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.Time;
import braid.link.Request;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.LogPoint;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.protocol.NamedWriterProtocol.Span;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Fields;
import braid.wire.MalformedException;
import braid.wire.Message;
import braid.wire.Records;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writing. Tags 10 to 29, and 1440 to 1442.
 *
 * <p>A writer keeps a <em>session</em> to each shard: a random id and densely numbered batches. It sends the batches of
 * many sessions to one <em>proxy</em>, a node that passes them on to the shards' leaders along with those of other
 * writers. After any refusal or doubt it sends every unacknowledged batch of the session again, with the same changes
 * and in order, through any proxy; the shard saves each once. Each copy has a {@linkplain Deadlines deadline}, so that
 * none outlives its writer.
 *
 * <p>A writer keeps the {@link LogPoint} of each shard's last acknowledgement. A shard whose log has lost it refuses the writer's next
 * batch with {@code WRITER_FORGOTTEN}. Within a session the batches' numbers show that, and a new session {@linkplain Batch#follows
 * names} the point.
 */
public final class WriteProtocol implements Vocabulary.Protocol {
    /** The level at which a writer's batches come to a node, above that of every proxy. */
    public static final int WRITERS_LEVEL = Integer.MAX_VALUE;

    /**
     * Asks where and when to send. A busy writer asks about once a second.
     *
     * @param zone the writer's, or empty
     * @param dice a random number that the writer keeps, by which writers are spread over proxies
     * @param bytesInATick how much it has lately sent
     * @param direct what the last answer said
     * @param shardsVersion that of the {@link braid.model.ShardMap} which the writer has, or 0
     * @param ended a shard that has said {@code MOVED}, or {@link #NO_SHARD}. The answer waits a while for its successors.
     */
    @Tag(10)
    public record GetRoutes(String zone, long dice, int bytesInATick, boolean direct, long shardsVersion, int ended)
            implements Request<Routes> {
        public static final int NO_SHARD = -1;

        public GetRoutes(String zone, long dice, int bytesInATick, boolean direct) {
            this(zone, dice, bytesInATick, direct, 0, NO_SHARD);
        }
    }

    /**
     * Where and when to send.
     *
     * @param routes rising by first shard, from 0
     * @param direct whether they lead straight to the leaders
     * @param time has the tick for a writer's {@link braid.link.Pacer}, at phase 0
     * @param shards those that take changes, or none if the writer's version is no older
     */
    @Tag(11)
    public record Routes(List<Route> routes, boolean direct, Time time, List<ShardRange> shards) implements Message {
        public Routes(List<Route> routes, boolean direct, Time time) {
            this(routes, direct, time, List.of());
        }
    }

    /** The addresses to try, in order, for the shards from {@code firstShard} up to the next route's. */
    public record Route(int firstShard, List<String> addresses) {}

    /**
     * Asks for the stamp that a new session's batches must carry. Nodes pass it on by the way that a {@link Pass}
     * takes.
     */
    @Tag(12)
    public record OpenSession(int shard, int level) implements Request<SessionOpened> {
        public OpenSession(int shard) {
            this(shard, WRITERS_LEVEL);
        }
    }

    /**
     * A stamp that the shard has closed, and its leader's time.
     *
     * @param forgottenThrough the shard remembers every session that has a batch saved above this stamp
     * @param lastRecovery the checksum of the last restore or forced recovery that the leader knows of, or 0
     * @param began the shard's {@link ShardRange#since} in the leader's map, or 0
     * @param stayMicros for how long after its end the shard still answers, or 0 from an earlier release
     */
    @Tag(13)
    public record SessionOpened(
            long since, LeaderTime time, long forgottenThrough, int lastRecovery, long began, long stayMicros)
            implements Message {
        public SessionOpened(long since, LeaderTime time, long forgottenThrough, int lastRecovery) {
            this(since, time, forgottenThrough, lastRecovery, 0, 0);
        }
    }

    /** Asks whether a shard would refuse a batch of a sparse session for good, by its number. The checksum stands for its changes. */
    @Tag(678)
    public record CheckNumber(int table, Batch empty, int checksum) implements Request<NumberChecked> {}

    @Tag(679)
    public record NumberChecked(@Nullable Failure refusal) implements Message {}

    @Tag(14)
    public record Write(List<Batch> batches) implements Message {}

    /**
     * Changes for one shard, saved together.
     *
     * @param since from {@link SessionOpened}; it lets the shard tell a new session from one that it has forgotten
     * @param number 1 for a session's first batch
     * @param acknowledged the writer has the acknowledgement of every batch up to this number
     * @param changes for each change, its partition's id as a varint, then the change in {@link
     *     braid.model.ChangeFormat}
     * @param sparse whether the session's numbers may skip, for a sender that numbers its requests across all shards
     * and
     *     finishes each before the next
     * @param recoveries how many a sender knows of that can keep no {@link LogPoint}. After a later one of its shard it is refused.
     * @param token the name of the writer's token, by which leaders share their time. The first node fills it in.
     * @param deadline after which the leader refuses this copy. Only what must be saved however late has none.
     * @param tableSum the sum, over the changes, of their tables' {@linkplain braid.model.Feed#identity() identities}. A table's
     *     id alone may stand for another after a restore. {@code FENCED} if the shard's leader comes to another sum.
     * @param follows a point that the shard's log must have. A count of batches would not do, since a recovery can keep
     *     another copy of a batch than the one that was acknowledged.
     * @param span only for a named writer
     * @param ancestry the {@link #ancestryOf} under which the writer has made sure of its writes in the shards before this one, or
     *     {@link #ANY_ANCESTRY}. {@code FENCED} if the leader knows another.
     */
    public record Batch(
            int shard,
            long session,
            long since,
            long number,
            long acknowledged,
            Bytes changes,
            boolean sparse,
            int recoveries,
            String token,
            @Nullable LeaderTime deadline,
            long tableSum,
            @Nullable LogPoint follows,
            @Nullable Span span,
            int ancestry) {
        /** That of a sender without writes in earlier shards, or that learns of losses by other means. */
        public static final int ANY_ANCESTRY = 0;

        /** A numbered HTTP request has so many consecutive numbers for its batches, from a multiple of this. */
        public static final int NUMBERS_OF_A_REQUEST = 64;

        /** The sum of a sender that knows its tables by other means. */
        public static final long ANY_TABLES = 0;

        /** The count of a sender that learns of losses by other means. */
        public static final int ANY_RECOVERIES = Integer.MAX_VALUE;

        private static final int TOKEN_CHARS = 64;
        private static final int OVERHEAD_BYTES = 64;

        static final Fields<Batch> FIELDS = new Fields<>() {
            @Override
            public void write(ByteWriter out, Batch batch) {
                out.writeSigned(batch.shard);
                out.writeSigned(batch.session);
                out.writeSigned(batch.since);
                out.writeSigned(batch.number);
                out.writeSigned(batch.acknowledged);
                out.writeSized(batch.changes);
                out.writeByte(batch.sparse ? 1 : 0);
                out.writeSigned(batch.recoveries);
                out.writeSized(batch.token.isEmpty() ? Bytes.EMPTY : Bytes.utf8(batch.token));
                Records.writeNullable(out, LeaderTime.class, batch.deadline);
                out.writeSigned(batch.tableSum);
                Records.writeNullable(out, LogPoint.class, batch.follows);
                Records.writeNullable(out, Span.class, batch.span);
                out.writeSigned(batch.ancestry);
            }

            @Override
            public Batch read(ByteReader in) {
                return new Batch(
                        in.readInt(),
                        in.readSigned(),
                        in.readSigned(),
                        in.readSigned(),
                        in.readSigned(),
                        in.readSized(),
                        in.readByte() != 0,
                        in.hasRemaining() ? in.readInt() : 0,
                        in.hasRemaining() ? in.readSized().text() : "",
                        in.hasRemaining() ? Records.readNullable(in, LeaderTime.class) : null,
                        in.hasRemaining() ? in.readSigned() : ANY_TABLES,
                        in.hasRemaining() ? Records.readNullable(in, LogPoint.class) : null,
                        in.hasRemaining() ? Records.readNullable(in, Span.class) : null,
                        in.hasRemaining() ? in.readInt() : ANY_ANCESTRY);
            }
        };

        public Batch {
            if (token.length() > TOKEN_CHARS) {
                throw new MalformedException("a token's name has over " + TOKEN_CHARS + " characters");
            }
        }

        public Batch(
                int shard,
                long session,
                long since,
                long number,
                long acknowledged,
                Bytes changes,
                boolean sparse,
                int recoveries) {
            this(shard, session, since, number, acknowledged, changes, sparse, recoveries, "", null, ANY_TABLES, null);
        }

        /** Makes a batch of a writer without a name. */
        public Batch(
                int shard,
                long session,
                long since,
                long number,
                long acknowledged,
                Bytes changes,
                boolean sparse,
                int recoveries,
                String token,
                @Nullable LeaderTime deadline,
                long tableSum,
                @Nullable LogPoint follows) {
            this(
                    shard,
                    session,
                    since,
                    number,
                    acknowledged,
                    changes,
                    sparse,
                    recoveries,
                    token,
                    deadline,
                    tableSum,
                    follows,
                    null,
                    ANY_ANCESTRY);
        }

        /** Makes a batch whose sender sees to forced recoveries by other means. */
        public Batch(
                int shard, long session, long since, long number, long acknowledged, Bytes changes, boolean sparse) {
            this(shard, session, since, number, acknowledged, changes, sparse, ANY_RECOVERIES);
        }

        /** Returns a number that changes whenever the shards before one may have lost changes. */
        public static int ancestryOf(long began, int lastRecovery) {
            return 2 * (Long.hashCode(began) + lastRecovery) + 1;
        }

        public Batch spanning(@Nullable Span named) {
            return named == null
                    ? this
                    : new Batch(
                            shard,
                            session,
                            since,
                            number,
                            acknowledged,
                            changes,
                            sparse,
                            recoveries,
                            token,
                            deadline,
                            tableSum,
                            follows,
                            named,
                            ancestry);
        }

        public Batch ofToken(String name) {
            return new Batch(
                    shard,
                    session,
                    since,
                    number,
                    acknowledged,
                    changes,
                    sparse,
                    recoveries,
                    name,
                    deadline,
                    tableSum,
                    follows,
                    span,
                    ancestry);
        }

        public Batch until(LeaderTime last) {
            return new Batch(
                    shard,
                    session,
                    since,
                    number,
                    acknowledged,
                    changes,
                    sparse,
                    recoveries,
                    token,
                    last,
                    tableSum,
                    follows,
                    span,
                    ancestry);
        }

        public Batch forTables(long sum) {
            return new Batch(
                    shard,
                    session,
                    since,
                    number,
                    acknowledged,
                    changes,
                    sparse,
                    recoveries,
                    token,
                    deadline,
                    sum,
                    follows,
                    span,
                    ancestry);
        }

        /** Returns the refusal of a node that lacks a table. Only the writer can find out whether it is new or lost. */
        public BraidException unknownTable(int id) {
            return new BraidException(
                    tableSum == ANY_TABLES ? ErrorCode.UNAVAILABLE : ErrorCode.FENCED,
                    "This node has not heard of table " + id + " yet.");
        }

        /** Hands over batches in order, in lists that end with the batch that reaches {@code messageBytes}. */
        public static void inMessages(List<Batch> batches, int messageBytes, Consumer<List<Batch>> send) {
            int first = 0;
            int bytes = 0;
            for (int i = 0; i < batches.size(); i++) {
                bytes += batches.get(i).changes.length() + OVERHEAD_BYTES;
                if (bytes >= messageBytes || i == batches.size() - 1) {
                    send.accept(batches.subList(first, i + 1));
                    first = i + 1;
                    bytes = 0;
                }
            }
        }

        /** Returns one of the few sessions that belong to nodes, which shards never forget. */
        public static long permanentSession(int number) {
            return Long.MIN_VALUE + number;
        }

        public static boolean isPermanent(long session) {
            return session < permanentSession(1 << 16);
        }
    }

    /**
     * Answers batches.
     *
     * @param tickMicros the present tick, so that a busy writer follows a change within a round; or 0
     * @param newLeaders of any shards, so that the next batches for those need not be refused for their deadlines
     */
    @Tag(15)
    public record Written(
            List<Ack> acks, int tickMicros, @Since(9) List<NewLeader> newLeaders) implements Message {
        public Written(List<Ack> acks, int tickMicros) {
            this(acks, tickMicros, List.of());
        }

        public Written(List<Ack> acks) {
            this(acks, 0);
        }
    }

    /** A time that a shard's leader has just told, in a tenure that was new to the proxy. */
    public record NewLeader(int shard, LeaderTime time) {}

    /**
     * The outcome of one batch.
     *
     * @param stamp at which the batch was saved; with {@code WRITER_FORGOTTEN}, at which the shard's log ends
     * @param sequences each change's sequence number in its partition; the same again if the batch is repeated
     * @param failure if set and retryable, the batch may or may not be saved, and the session must be sent again
     * @param time the leader's, if the batch got as far as that
     * @param leadMillis by how much the stamp is ahead of its time; see {@link braid.model.Dates}
     * @param epoch of the stamp; see {@link LogPoint}
     * @param offsetBase for a frontend's batch of a pinned table, what is added to a position to give a Kafka offset
     * @param offsetBases the same for each change, if they differ. Partitions that came from different shards can be in different eras.
     */
    public record Ack(
            int shard,
            long session,
            long number,
            long stamp,
            long[] sequences,
            @Nullable Failure failure,
            @Nullable LeaderTime time,
            long leadMillis,
            int epoch,
            long offsetBase,
            long[] offsetBases) {
        private static final long[] NO_BASES = {};

        static final Fields<Ack> FIELDS = new Fields<>() {
            @Override
            public void write(ByteWriter out, Ack ack) {
                out.writeSigned(ack.shard);
                out.writeSigned(ack.session);
                out.writeSigned(ack.number);
                out.writeSigned(ack.stamp);
                out.writeLongs(ack.sequences);
                Records.writeNullable(out, Failure.class, ack.failure);
                Records.writeNullable(out, LeaderTime.class, ack.time);
                out.writeSigned(ack.leadMillis);
                out.writeSigned(ack.epoch);
                out.writeSigned(ack.offsetBase);
                out.writeLongs(ack.offsetBases);
            }

            @Override
            public Ack read(ByteReader in) {
                return new Ack(
                        in.readInt(),
                        in.readSigned(),
                        in.readSigned(),
                        in.readSigned(),
                        in.readLongs(),
                        Records.readNullable(in, Failure.class),
                        Records.readNullable(in, LeaderTime.class),
                        in.readSigned(),
                        in.readInt(),
                        in.readSigned(),
                        in.hasRemaining() ? in.readLongs() : NO_BASES);
            }
        };

        public Ack(int shard, long session, long number, long stamp, long[] sequences, @Nullable Failure failure) {
            this(shard, session, number, stamp, sequences, failure, null, 0, 0, 0, NO_BASES);
        }

        /** Returns the answer to a batch that has just been saved at a point. */
        public static Ack saving(Batch batch, long[] sequences, LeaderTime now, LogPoint point, long leadMillis) {
            return new Ack(
                    batch.shard,
                    batch.session,
                    batch.number,
                    point.stamp(),
                    sequences,
                    null,
                    now,
                    leadMillis,
                    point.epoch(),
                    0,
                    NO_BASES);
        }

        public Ack at(LeaderTime now) {
            return new Ack(
                    shard, session, number, stamp, sequences, failure, now, leadMillis, epoch, offsetBase, offsetBases);
        }

        /** Adds the leader's time, and the point in its log that the writer is to keep. */
        public Ack at(LeaderTime now, LogPoint point) {
            return new Ack(
                    shard,
                    session,
                    number,
                    point.stamp(),
                    sequences,
                    failure,
                    now,
                    leadMillis,
                    point.epoch(),
                    offsetBase,
                    offsetBases);
        }

        public LogPoint point() {
            return new LogPoint(stamp, epoch);
        }

        public Ack leading(long millis) {
            return millis == leadMillis
                    ? this
                    : new Ack(
                            shard,
                            session,
                            number,
                            stamp,
                            sequences,
                            failure,
                            time,
                            millis,
                            epoch,
                            offsetBase,
                            offsetBases);
        }

        public Ack withOffsetBase(long base) {
            return new Ack(shard, session, number, stamp, sequences, failure, time, leadMillis, epoch, base, NO_BASES);
        }

        /** Takes one base for each change, or one for all. */
        public Ack withOffsetBases(long[] bases) {
            return new Ack(
                    shard,
                    session,
                    number,
                    stamp,
                    sequences,
                    failure,
                    time,
                    leadMillis,
                    epoch,
                    bases[0],
                    bases.length == 1 ? NO_BASES : bases);
        }

        /** Returns the Kafka offset of one of the batch's changes, if its table is pinned. */
        public long offsetOf(int change) {
            return (offsetBases.length == 0 ? offsetBase : offsetBases[change]) + sequences[change] - 1;
        }

        /** Returns when the batch was saved. */
        public Instant savedAt() {
            return Instant.ofEpochMilli(Stamps.toMillis(stamp) - leadMillis);
        }

        public boolean isRefusedWith(ErrorCode code) {
            return failure != null && failure.code() == code;
        }

        public static Ack refusing(Batch batch, BraidException why) {
            return new Ack(batch.shard, batch.session, batch.number, 0, new long[0], Failure.of(why));
        }
    }

    /**
     * A node lost its way to these shards, so batches sent to them may never be answered.
     *
     * @param secondHand whether the sender only heard of it; such news goes on to writers alone, so it cannot circle
     */
    @Tag(16)
    public record Resend(List<Integer> shards, boolean secondHand) implements Message {}

    /** Writers' batches from another proxy, for one at this level, which answers as if they came from one writer. */
    @Tag(27)
    public record Pass(List<Batch> batches, int level) implements Message {}

    /**
     * Asks a shard that has ended whether it still has a writer's last acknowledgement.
     *
     * @param between if set, only those recoveries are in question, and a shard that they do not concern need not answer
     */
    @Tag(1440)
    public record CheckSaved(
            int shard, LogPoint point, @Nullable RecoverySpan between) implements Request<SavedChecked> {}

    /** The recoveries after one and up to another, each named by its checksum. */
    public record RecoverySpan(int after, int through) {}

    /** The point that was asked about, if it is kept. Otherwise where the log ends now, or its start if the shard is gone. */
    @Tag(1441)
    public record SavedChecked(LogPoint kept) implements Message {}

    /**
     * What a session saved in the shards that had a shard's slots before it.
     *
     * @param lastNumber 0 if they know of no batch
     * @param firstStamp at which the first batch of that number's request was saved
     * @param forgottenThrough they know of every session that has a batch saved above this stamp
     */
    @Tag(1442)
    public record EarlierBatches(long lastNumber, long firstStamp, long forgottenThrough) implements Message {}
}
