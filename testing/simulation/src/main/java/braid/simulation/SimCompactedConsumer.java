package braid.simulation;

import static braid.model.Invariants.check;
import static braid.protocol.KafkaProtocol.SHIFT_STEP;
import static braid.simulation.SimKafkaClient.unlessRetriable;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;

import braid.host.Loop;
import braid.link.Futures;
import braid.simulation.CompactedLog.Entry;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;

/** Reads one partition of a compacted topic from its beginning, and holds each record and each gap to the {@link CompactedLog}. */
final class SimCompactedConsumer {
    /** The positions of the records that it got. */
    final List<Long> read = new ArrayList<>();

    /** Their offsets, which are the same unless history was lost. */
    final List<Long> offsets = new ArrayList<>();

    private final SimCluster cluster;
    private final SimKafkaClient client;
    private final String topic;
    private final int partition;
    private final CompactedLog model;
    private final int maxBytes;
    private final Map<String, Long> heldSinceMillis = new HashMap<>();
    private String node;
    private long offset = -1;
    private long pauseMicros;
    private boolean stopped;
    private boolean expired;

    SimCompactedConsumer(SimCluster cluster, SimHost host, String topic, int partition, CompactedLog model) {
        this.cluster = cluster;
        this.client = new SimKafkaClient(cluster, host);
        this.topic = topic;
        this.partition = partition;
        this.model = model;
        this.maxBytes = cluster.pick(List.of(1, 2_000, 1 << 20));
        this.node = client.anyNode();
        poll();
    }

    /** Has it rest for so long after each answer. */
    void pace(long micros) {
        pauseMicros = micros;
    }

    boolean isAtEnd() {
        return offset % SHIFT_STEP == model.entries().size();
    }

    boolean hasExpired() {
        return expired;
    }

    void stop() {
        stopped = true;
        client.close();
    }

    /** Goes on at its offset, at least a second after {@link #stop}. */
    void resume() {
        stopped = false;
        poll();
    }

    @Override
    public String toString() {
        return "a consumer of " + topic + "-" + partition + " at offset " + offset + " of "
                + model.entries().size() + " through " + node;
    }

    private void poll() {
        Loop loop = client.host.loop();
        if (!stopped && !expired) {
            Futures.whenDone(
                    loop,
                    offset < 0 ? findStart() : fetch(),
                    done -> loop.schedule(pauseMicros, this::poll),
                    refusal -> {
                        node = client.anyNode();
                        loop.schedule(SimKafkaClient.BACKOFF_MICROS, this::poll);
                    });
        }
    }

    private CompletableFuture<Void> findStart() {
        var asked = new ListOffsetsPartition().setPartitionIndex(partition).setTimestamp(EARLIEST_TIMESTAMP);
        var request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsTopic().setName(topic).setPartitions(List.of(asked))));
        return client.call(node, request, 6, ListOffsetsResponseData.class).thenAccept(reply -> {
            var answer = reply.topics().get(0).partitions().get(0);
            check(unlessRetriable(answer.errorCode()) == Errors.NONE, "A beginning was refused", this, answer);
            long position = answer.offset() % SHIFT_STEP;
            check(
                    position == 0 || model.mayHaveExpired(position - 1, now()),
                    "A compacted partition begins late",
                    this,
                    answer);
            offset = answer.offset();
        });
    }

    private CompletableFuture<Void> fetch() {
        var asked = new FetchPartition()
                .setPartition(partition)
                .setFetchOffset(offset)
                .setPartitionMaxBytes(maxBytes);
        var request = new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(400)
                .setTopics(List.of(new FetchTopic().setTopic(topic).setPartitions(List.of(asked))));
        return client.call(node, request, 12, FetchResponseData.class)
                .thenAccept(
                        reply -> onFetched(reply.responses().get(0).partitions().get(0)));
    }

    private void onFetched(PartitionData answer) {
        expired = unlessRetriable(answer.errorCode()) != Errors.NONE;
        if (expired) {
            check(
                    model.mayHaveExpired(offset % SHIFT_STEP, now()),
                    "An offset of a compacted topic was refused",
                    this,
                    answer);
            return;
        }
        for (RecordBatch batch : FetchResponse.recordsOrFail(answer).batches()) {
            batch.ensureValid();
            for (Record record : batch) {
                if (record.offset() >= offset) {
                    passOverTo(record.offset());
                    onRecord(record);
                }
            }
            passOverTo(Math.max(offset, batch.nextOffset()));
        }
        check(answer.highWatermark() < 0 || answer.highWatermark() >= offset, "A record is beyond the end", this);
        long start = answer.logStartOffset() % SHIFT_STEP;
        check(
                start <= 0 || model.mayHaveExpired(start - 1, now()),
                "The log start is beyond a kept record",
                this,
                start);
    }

    private void passOverTo(long next) {
        for (long position = offset % SHIFT_STEP; position < next % SHIFT_STEP; position++) {
            check(
                    model.mayPassOver(position, heldSinceMillis, now()),
                    "A consumer missed a record that compaction must keep",
                    this,
                    position,
                    model.entries().get((int) position));
        }
        offset = next;
    }

    private void onRecord(Record record) {
        Entry sent = model.entries().get((int) (offset % SHIFT_STEP));
        Entry got = new Entry(
                Utils.utf8(record.key()),
                record.hasValue() ? Utils.utf8(record.value()) : null,
                record.timestamp(),
                sent.sentAtMillis());
        check(got.equals(sent), "An offset has another record than was sent", this, got, sent);
        heldSinceMillis.compute(got.key(), (key, since) -> got.value() == null ? null : now());
        read.add(offset % SHIFT_STEP);
        offsets.add(offset++);
    }

    private long now() {
        return cluster.world.nowMicros() / 1000;
    }
}
