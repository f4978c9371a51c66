package braid.audit.record;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Set;

/** One line of a record. All clients run in one process, so times are milliseconds on one steady clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
    /** Stands for a number that this frontend does not give. */
    int UNKNOWN = -1;

    /** Is in the name of each writer that is a Kafka producer. */
    String KAFKA = "kafka";

    /** Kafka's one answer to a missing right and to an offset that cannot be served. */
    String KAFKA_REFUSAL = "TOPIC_AUTHORIZATION_FAILED";

    /** The same code in the answer to a join, by which a group is told of a loss. */
    String JOIN_REFUSAL = "JOIN_REFUSED";

    /** Starts the name of each writer and follower that uses the client library. */
    String LIBRARY = "native";

    /**
     * What a change says.
     *
     * @param id travels in a header, and rises with each writer's calls
     * @param digest the value's checksum, or -1 for a delete
     */
    record Content(int id, String table, String key, long digest) {}

    /** Something that is read under one cursor or offset. */
    record Stream(Kind kind, int number) {
        public static final Stream WHOLE = new Stream(Kind.WHOLE, UNKNOWN);
        public static final Stream PREFIX_FEED = new Stream(Kind.PREFIX_FEED, UNKNOWN);

        public enum Kind {
            WHOLE,
            STREAM,
            /** A stream of the feed's first layout, which is a partition of its Kafka topic. */
            TOPIC,
            PREFIX_FEED,
            PARTITION
        }

        public static Stream ofFeed(int number) {
            return new Stream(Kind.STREAM, number);
        }

        public static Stream ofTopic(int number) {
            return new Stream(Kind.TOPIC, number);
        }

        @Override
        public String toString() {
            return number == UNKNOWN ? kind.name() : kind + " " + number;
        }
    }

    /** What a reader is owed. */
    enum Role {
        /** Reads everything, after the run if retention allows. It is checked against the writes, and all others against it. */
        REFERENCE,
        /** Gets every change once, and soon. */
        FOLLOWER,
        /** Gets every change once. It is a group or starts late, so it is not timed. */
        EXACT,
        /** A group that gets every change, some of them again. */
        GROUP,
        /** Gets what follows a cursor or an offset, for a while. */
        RESUMED,
        /** Gets the oldest changes, for a while. */
        EARLIEST,
        /** Gets what is written after it has opened, for a while. */
        LATEST,
        /** Gets what was saved at some time or later, for a while. */
        TIMED;

        public boolean getsEverything() {
            return this == REFERENCE || this == FOLLOWER || this == EXACT || this == GROUP;
        }
    }

    /** Says that a stream should have the changes of one table whose keys start so, in its partition if it names one. */
    record Selection(Stream stream, String table, List<String> prefixes) implements Event {}

    /** {@code timestamp} is what a Kafka producer gives its record. */
    record Sent(long at, String writer, Content content, long timestamp) implements Event {}

    record Acknowledged(long at, int id, int partition, long sequence) implements Event {}

    /** A writer has been given a final error in place of an acknowledgement. */
    record Failed(long at, int id, String code) implements Event {}

    /** A reader's start is fixed. {@code from} is its cursor, offset or time, if it has one. */
    record Opened(long at, long askedAt, String reader, Role role, String from) implements Event {}

    /**
     * A delivery. {@code time} is when the nodes say that it was saved. Kafka gives an offset and an empty cursor, and
     * for a Kafka producer's record that producer's timestamp.
     */
    record Got(
            long at,
            String reader,
            Stream stream,
            Content content,
            int partition,
            long sequence,
            long time,
            String cursor,
            long offset)
            implements Event {
        public Got withTime(long other) {
            return new Got(at, reader, stream, content, partition, sequence, other, cursor, offset);
        }
    }

    /** The cursor of a batch or a page, which follows all that the reader has got from the stream. */
    record Reached(String reader, Stream stream, String cursor) implements Event {}

    /** An HTTP worker's page had this stream. {@code firstCursor} is that of its first change there, or empty. */
    record Paged(long askedAt, long at, String worker, int stream, long epoch, String firstCursor) implements Event {}

    /** An HTTP worker's commit named this stream. */
    record Committed(long askedAt, long at, int stream, long epoch, String cursor, boolean accepted) implements Event {}

    /** A read until now has ended. */
    record Finished(String reader, Stream stream) implements Event {}

    /** A reader has been given a final error. {@code stream} is the one that it asked for, if that was only one. */
    record Stopped(long at, String reader, Stream stream, String code, String message) implements Event {}

    record Refused(long at, String client, String code, boolean retryable, long retryAfterMillis, String message)
            implements Event {}

    /** Something that no client should meet: a final error, an endless wait, or a node that stopped by itself. */
    record Trouble(long at, String client, String message) implements Event {}

    /** Whether the cluster said that it was healthy, while no fault of the audit's own was under way. */
    record Health(long askedAt, long at, boolean healthy) implements Event {}

    /** Some nodes were out for this long, and every shard had a majority without them. */
    record Outage(long from, long to) implements Event {}

    /**
     * A forced recovery or a restore, which may give up what was saved between {@code from} and {@code until}. It was
     * commanded after that, and by {@code over} the cluster was healthy and refused no more writes.
     *
     * @param complete no later than {@code from}. Every kept log reaches this far, so no cursor before it may fail.
     * @param commanded when the first shard had been recovered. Nothing had been given up until then.
     * @param done when the last had been
     */
    record Loss(boolean restore, long complete, long from, long until, long commanded, long done, long over)
            implements Event {}

    /** These partitions are on shards that were not recovered by force, so the loss takes nothing from them. */
    record Spared(String table, Set<Integer> partitions) implements Event {}

    /** The cluster keeps changes for this long. Without this event, nothing passes retention within the run. */
    record Retained(long millis) implements Event {}

    /** The time by the audit's own clock. From now on, a node's may differ from that by up to {@code errorMillis}. */
    record Clocks(long at, long time, long errorMillis) implements Event {}

    /** A fault or a move, for whoever reads the record. */
    record Step(long at, String what) implements Event {}

    /** A node's counters. They are {@code quiet} once nothing is written and every reader has caught up. */
    record Counters(int node, boolean quiet, long partitionReads, long emptyPartitionReads) implements Event {}

    /** A flood has been acknowledged. Its changes are too many to record, so a checksum stands for them. */
    record Flooded(String table, long changes, long digest) implements Event {}

    /** What one reader got of a flood. */
    record Tallied(String table, String reader, long changes, long digest) implements Event {}

    /** The outcome of a request whose answer is known beforehand: an error's code, or what came. */
    record Probed(Subject subject, String request, String expected, String outcome) implements Event {
        public enum Subject {
            ABSENCE,
            EARLIEST,
            EXPIRY,
            HEAD_START,
            OLD_LAYOUTS,
            RECOVERY,
            ACCESS,
            BAD_CURSOR,
            LIMITS,
            RECORDS,
            SNAPSHOTS,
            UPGRADE
        }
    }
}
