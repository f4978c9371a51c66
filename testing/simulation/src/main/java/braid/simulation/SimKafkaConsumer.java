package braid.simulation;

import static braid.model.Invariants.check;
import static braid.simulation.SimKafkaClient.unlessRetriable;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;

import braid.link.Futures;
import braid.model.Earliest;
import braid.model.Feed;
import braid.model.Header;
import braid.protocol.KafkaProtocol;
import braid.simulation.check.PartitionReading;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import braid.wire.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Fetches one partition of a feed's topic, and reports each record to the history. It stops at a final error. */
final class SimKafkaConsumer {
    private static final long REST_MICROS = 300_000;

    final int partition;
    final PartitionReading reading;

    private final SimCluster cluster;
    private final SimKafkaClient client;
    private final Feed feed;
    private final Consumer<Write> onRecord;
    private final FetchRequestData pace;
    private final int maxBytes;
    private final int version;
    private final boolean wantsSession;
    private int sessionId = FetchMetadata.INVALID_SESSION_ID;
    private int sessionEpoch;

    /** What its session has for the partition: the offset that it last named, and the last answer. */
    private long namedOffset;

    private PartitionData lastAnswer = new PartitionData();
    private @Nullable String leader;
    private long offset;
    private boolean stopped;
    private boolean restsNext;

    /** Starts at an offset, at {@code EARLIEST_TIMESTAMP} or at {@code LATEST_TIMESTAMP}. */
    SimKafkaConsumer(
            SimCluster cluster, SimHost host, Feed feed, int partition, long offset, Consumer<Write> onRecord) {
        RandomGenerator random = cluster.random();
        this.cluster = cluster;
        this.client = new SimKafkaClient(cluster, host);
        this.feed = feed;
        this.partition = partition;
        this.offset = offset;
        this.onRecord = onRecord;
        this.reading = cluster.history.readPartition(client.host.name(), feed.id(), partition);
        this.maxBytes = cluster.pick(List.of(1, 2_000, 1 << 20));
        this.pace = new FetchRequestData()
                .setMinBytes(cluster.pick(List.of(1, 1, 3_000, 1 << 20)))
                .setMaxWaitMs(random.nextInt(100, 500));
        this.version = cluster.pick(List.of(4, 12, 18));
        this.wantsSession = version > 4 && random.nextBoolean();
        poll();
    }

    /** Returns the offset of the next record. */
    long offset() {
        return offset;
    }

    boolean isStopped() {
        return stopped;
    }

    /** Waits for a while before its next fetch, as a program does that is busy with its records. */
    void rest() {
        restsNext = true;
    }

    void stop() {
        stopped = true;
        client.close();
    }

    @Override
    public String toString() {
        return reading + " at offset " + offset + " through " + leader;
    }

    private void poll() {
        if (stopped) {
            return;
        }
        if (restsNext) {
            restsNext = false;
            client.host.loop().schedule(REST_MICROS, this::poll);
            return;
        }
        CompletableFuture<String> node =
                leader == null ? client.leaderOf(feed.name(), partition) : completedFuture(leader);
        Futures.whenDone(
                client.host.loop(),
                node.thenCompose(address -> {
                    leader = address;
                    return offset < 0 ? findStart(address) : fetch(address);
                }),
                done -> poll(),
                refusal -> {
                    leader = null;
                    sessionEpoch = FetchMetadata.INITIAL_EPOCH;
                    client.host.loop().schedule(SimKafkaClient.BACKOFF_MICROS, this::poll);
                });
    }

    private CompletableFuture<Void> findStart(String address) {
        var asked = new ListOffsetsPartition().setPartitionIndex(partition).setTimestamp(offset);
        var request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsTopic().setName(feed.name()).setPartitions(List.of(asked))));
        return client.call(address, request, 6, ListOffsetsResponseData.class).thenAccept(reply -> {
            var answer = reply.topics().get(0).partitions().get(0);
            check(unlessRetriable(answer.errorCode()) == Errors.NONE, "An edge was refused", this, answer);
            if (offset == EARLIEST_TIMESTAMP) {
                // A partition that was empty at a loss has its first record beyond the jump.
                boolean hasJumped = cluster.history.loss() != null && answer.offset() >= KafkaProtocol.LEAST_JUMP;
                long position = hasJumped ? answer.offset() % KafkaProtocol.SHIFT_STEP : answer.offset();
                check(
                        position == 0 || (cluster.plan.trims() && feed.earliest() != Earliest.WHOLE),
                        "A partition begins late",
                        this,
                        answer);
                reading.startsAtEarliest(cluster.trimmableWrites());
            } else {
                reading.startsAtLatest();
            }
            offset = answer.offset();
        });
    }

    private CompletableFuture<Void> fetch(String address) {
        reading.onFetching();
        var asked = new FetchPartition()
                .setPartition(partition)
                .setFetchOffset(offset)
                .setPartitionMaxBytes(maxBytes);
        var topic = new FetchTopic().setTopic(feed.name()).setTopicId(new Uuid(feed.identity(), feed.id()));
        boolean isIncremental = sessionEpoch != FetchMetadata.INITIAL_EPOCH;
        FetchRequestData request = pace.duplicate()
                .setSessionId(sessionId)
                .setSessionEpoch(wantsSession ? sessionEpoch : FetchMetadata.FINAL_EPOCH)
                .setTopics(
                        isIncremental && namedOffset == offset
                                ? List.of()
                                : List.of(topic.setPartitions(List.of(asked))));
        namedOffset = offset;
        return client.call(address, request, version, FetchResponseData.class).thenAccept(reply -> {
            check(unlessRetriable(reply.errorCode()) == Errors.NONE, "A fetch was refused", this, reply);
            check(wantsSession == (reply.sessionId() != FetchMetadata.INVALID_SESSION_ID), "A session is amiss", reply);
            sessionId = reply.sessionId();
            sessionEpoch += wantsSession ? 1 : 0;
            // To leave a partition out is to say that it has no records, and the same end as before.
            lastAnswer = isIncremental && reply.responses().isEmpty()
                    ? lastAnswer.setRecords(MemoryRecords.EMPTY)
                    : reply.responses().get(0).partitions().get(0);
            onFetched(lastAnswer);
        });
    }

    private void onFetched(PartitionData answer) {
        if (stopped) {
            return;
        }
        Errors error = unlessRetriable(answer.errorCode());
        if (error != Errors.NONE) {
            boolean mayBeGone = cluster.plan.trims() || cluster.history.loss() != null;
            check(error == Errors.TOPIC_AUTHORIZATION_FAILED && mayBeGone, "A good offset was refused", this, error);
            reading.onRefused(offset, cluster.trimmableWrites());
            stopped = true;
            return;
        }
        reading.onEnd(answer.highWatermark());
        for (RecordBatch batch : FetchResponse.recordsOrFail(answer).batches()) {
            batch.ensureValid();
            for (Record record : batch) {
                if (record.offset() >= offset) {
                    onRecord(record);
                }
            }
        }
        check(answer.highWatermark() < 0 || answer.highWatermark() >= offset, "A record is beyond the end", this);
        check(
                answer.logStartOffset() <= cluster.trimmableWrites() || cluster.history.loss() != null,
                "The log start is beyond a kept record",
                this,
                answer.logStartOffset());
    }

    private void onRecord(Record record) {
        List<Header> headers = Arrays.stream(record.headers())
                .map(header -> new Header(header.key(), header.value() == null ? null : Bytes.of(header.value())))
                .toList();
        int own = headers.size() - 3;
        Write write = cluster.history.identify(
                bytesOf(record.key()), record.hasValue() ? bytesOf(record.value()) : null, headers.subList(0, own));
        check(write.table().name().equals(headers.get(own).valueText()), "A record names another table", write);
        long sequence = Long.parseLong(requireNonNull(headers.get(own + 2).valueText()));
        reading.onRecord(offset, record.offset(), write, sequence);
        if (cluster.history.loss() == null) {
            cluster.times.onKafkaRecord(write, record.timestamp());
        }
        offset = record.offset() + 1;
        onRecord.accept(write);
    }

    private static Bytes bytesOf(ByteBuffer buffer) {
        return Bytes.of(Utils.toArray(buffer));
    }
}
