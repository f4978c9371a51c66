package braid.kafka;

import braid.host.Loop;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of a connection's incremental fetch session, in which a request and its answer name only what has changed.
 * A connection has one session at a time, which ends with it. A client that finds its session gone begins another.
 *
 * <p>A partition that is read to its end while others have records is <em>quiet</em>. Fetches pass it over until it has news, or
 * until the cache's next sweep, so they cost time only for their busy partitions.
 */
final class FetchSession {
    private static final int ENTRY_BYTES = 300;

    /** One partition of the session. */
    final class Entry {
        final TopicPartition name;
        FetchPartition asked;

        /** Whether the consumer has gone on fetching ever since this partition fell quiet. */
        boolean wasPassedOver;

        private long toldStart = FetchPosition.UNKNOWN;
        private long toldEnd = FetchPosition.UNKNOWN;
        private @Nullable Partition quietIn;

        private Entry(TopicPartition name, FetchPartition asked) {
            this.name = name;
            this.asked = asked;
        }

        /** Notes an answer, and returns whether it tells the consumer anything new. One with records goes last in the next fetch. */
        boolean onAnswer(PartitionData answer) {
            boolean hasRecords = answer.records().sizeInBytes() > 0;
            boolean isNews = hasRecords
                    || answer.errorCode() != Errors.NONE.code()
                    || (answer.highWatermark() != FetchPosition.UNKNOWN
                            && (answer.highWatermark() != toldEnd || answer.logStartOffset() != toldStart));
            if (isNews) {
                toldStart = answer.logStartOffset();
                toldEnd = answer.highWatermark();
            }
            if (hasRecords && due.remove(this)) {
                due.add(this);
            }
            wasPassedOver = false;
            return isNews;
        }

        void fallQuiet(Partition partition) {
            due.remove(this);
            wasPassedOver = true;
            quietIn = partition;
            partition.addQuiet(this);
        }

        void wake() {
            endQuiet();
            if (due.add(this)) {
                waitingFetch.accept(this);
            }
        }

        private void endQuiet() {
            if (quietIn != null) {
                quietIn.removeQuiet(this);
                quietIn = null;
            }
        }

        private long bytes() {
            return ENTRY_BYTES + (long) name.topic().length();
        }
    }

    private final Loop loop;
    private final Map<TopicPartition, Entry> entries = new LinkedHashMap<>();

    /** Those that are not quiet, in the order in which they are served. */
    private final Set<Entry> due = new LinkedHashSet<>();

    private Consumer<Entry> waitingFetch = entry -> {};
    private int id = FetchMetadata.INVALID_SESSION_ID;
    private int nextEpoch;
    private long answeredAt;
    private long bytes;

    FetchSession(Loop loop) {
        this.loop = loop;
    }

    static boolean isIncremental(FetchRequestData request) {
        return request.sessionEpoch() != FetchMetadata.INITIAL_EPOCH
                && request.sessionEpoch() != FetchMetadata.FINAL_EPOCH;
    }

    int id() {
        return id;
    }

    boolean isOpen() {
        return id != FetchMetadata.INVALID_SESSION_ID;
    }

    long bytes() {
        return bytes;
    }

    Collection<TopicPartition> partitions() {
        return entries.keySet();
    }

    /** Begins, changes or ends the session as a request says, or returns why it cannot. */
    Errors update(FetchRequestData request) {
        if (!isIncremental(request)) {
            close();
            if (request.sessionEpoch() == FetchMetadata.FINAL_EPOCH) {
                return Errors.NONE;
            }
            id = 1 + loop.random().nextInt(Integer.MAX_VALUE);
        } else if (!isOpen() || request.sessionId() != id) {
            return Errors.FETCH_SESSION_ID_NOT_FOUND;
        } else if (request.sessionEpoch() != nextEpoch) {
            return Errors.INVALID_FETCH_SESSION_EPOCH;
        }
        nextEpoch = FetchMetadata.nextEpoch(request.sessionEpoch());
        for (FetchTopic topic : request.topics()) {
            topic.partitions().forEach(asked -> put(new TopicPartition(topic.topic(), asked.partition()), asked));
        }
        for (ForgottenTopic topic : request.forgottenTopicsData()) {
            topic.partitions().forEach(partition -> remove(new TopicPartition(topic.topic(), partition)));
        }
        if (loop.nowMicros() - answeredAt >= FetchPosition.REST_MICROS) {
            entries.values().forEach(FetchSession::askAnew);
        }
        return Errors.NONE;
    }

    /** Hands a fetch the partitions that are due now, and until its answer those that wake. */
    void serve(Consumer<Entry> fetch) {
        waitingFetch = fetch;
        List.copyOf(due).forEach(fetch);
    }

    void onAnswered() {
        waitingFetch = entry -> {};
        answeredAt = loop.nowMicros();
    }

    void close() {
        entries.values().forEach(Entry::endQuiet);
        entries.clear();
        due.clear();
        bytes = 0;
        id = FetchMetadata.INVALID_SESSION_ID;
    }

    /** Keeps only the fields that are used, since a request may add others of any size. */
    private void put(TopicPartition name, FetchPartition sent) {
        FetchPartition asked = new FetchPartition()
                .setPartition(sent.partition())
                .setFetchOffset(sent.fetchOffset())
                .setPartitionMaxBytes(sent.partitionMaxBytes());
        Entry entry = entries.get(name);
        if (entry == null) {
            entry = new Entry(name, asked);
            entries.put(name, entry);
            bytes += entry.bytes();
        }
        entry.asked = asked;
        askAnew(entry);
    }

    private void remove(TopicPartition name) {
        Entry entry = entries.remove(name);
        if (entry != null) {
            entry.endQuiet();
            due.remove(entry);
            bytes -= entry.bytes();
        }
    }

    private static void askAnew(Entry entry) {
        entry.wasPassedOver = false;
        entry.wake();
    }
}
