package braid.simulation;

import static braid.model.Invariants.check;
import static braid.simulation.SimKafkaClient.BACKOFF_MICROS;
import static braid.simulation.SimKafkaClient.unlessRetriable;
import static java.util.Objects.requireNonNull;

import braid.link.Futures;
import braid.model.Table;
import braid.simulation.check.AcknowledgedOffsets;
import braid.simulation.check.Write;
import braid.simulation.check.WriterReports;
import braid.testing.SimHost;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka producer that behaves as a stock client does, and reports each write to the history.
 *
 * <p>An idempotent one has up to five batches of a partition in flight, each through any node, so that they overtake each other. It
 * retries them one at a time. What it does when one fails for good depends on its {@link Library}.
 *
 * <p>Any other keeps to one node, and never retries. After a failure it is a new writer, whose order starts afresh.
 */
public final class SimKafkaProducer {
    private static final int IN_FLIGHT = 5;
    private static final int BATCH_RECORDS = 8;
    private static final long LINGER_MICROS = 5_000;
    private static final long NO_ID = -1;

    /** The stock client that a producer imitates. */
    public enum Library {
        /** Takes a new epoch in the one partition, and numbers its other batches again. */
        JAVA("apache-kafka-java", Errors.INVALID_PRODUCER_EPOCH),
        /** Waits for all its answers, and then does the same in every partition, cutting its batches again. */
        LIBRDKAFKA("librdkafka", Errors.INVALID_PRODUCER_EPOCH),
        /** Sends one batch at a time. It keeps its epoch, and gives the failed batch's number to the next. */
        KAFKAJS("", Errors.UNKNOWN_SERVER_ERROR),
        /** Sends one batch at a time. A record keeps its epoch and its number, but a retry is cut and dated anew. */
        SARAMA("", Errors.UNKNOWN_SERVER_ERROR);

        public final String software;
        public final Errors fenced;

        Library(String software, Errors fenced) {
            this.software = software;
            this.fenced = fenced;
        }

        /** Returns what a producer from before a loss is answered. */
        public Errors afterALoss() {
            return this == JAVA ? Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED : fenced;
        }

        boolean pipelines() {
            return this == JAVA || this == LIBRDKAFKA;
        }
    }

    private static final class Batch {
        final List<Write> writes = new ArrayList<>();
        int sequence;
        long baseOffset;
        boolean awaitingAnswer;
    }

    private record TopicPartition(Table table, int index) {}

    public final SimHost host;

    /** The writes that were reported as saved, and those that failed for good, each in the order of the reports. */
    public final List<Write> saved = new ArrayList<>();

    public final List<Write> failed = new ArrayList<>();
    private final WriterReports reports = new WriterReports();

    private final SimCluster cluster;
    private final SimKafkaClient client;
    private final boolean idempotent;
    private final Map<TopicPartition, Partition> partitions = new LinkedHashMap<>();
    private Consumer<Errors> onRefused = code -> check(false, "A good batch was refused for good", code);
    private final Library library;
    private final Map<Write, Long> timestamps = new HashMap<>();
    private boolean letsRecordsExpire;
    private boolean hasCutARetry;
    private boolean draining;
    private long id = NO_ID;
    private int highestEpoch;
    private int unanswered;

    public SimKafkaProducer(SimCluster cluster, boolean idempotent) {
        this(cluster, idempotent, cluster.random().nextBoolean() ? Library.LIBRDKAFKA : Library.JAVA);
    }

    public SimKafkaProducer(SimCluster cluster, boolean idempotent, Library library) {
        this.cluster = cluster;
        this.host = cluster.newHost("producer");
        this.client = new SimKafkaClient(cluster, host);
        client.introduceAs(idempotent ? library.software : "");
        this.idempotent = idempotent;
        this.library = library;
        if (idempotent) {
            askForId();
        }
    }

    /** Passes final refusals to a listener. Otherwise one fails the run. */
    public SimKafkaProducer mayBeRefused(Consumer<Errors> listener) {
        onRefused = listener;
        return this;
    }

    /** Now and then gives up a partition's oldest record after a failed attempt, and so takes a new epoch. */
    void lettingRecordsExpire() {
        letsRecordsExpire = true;
    }

    /** Returns whether a refusal may be due to this producer's having changed a retry. */
    boolean hasEarned(Errors refusal) {
        return hasCutARetry && refusal == (library == Library.SARAMA ? Errors.INVALID_RECORD : library.fenced);
    }

    /** For a cluster that has lost most of its nodes, in which trying any node would take minutes. */
    public SimKafkaProducer avoidingDeadNodes() {
        client.avoidDeadNodes();
        return this;
    }

    /** Sends a put whose value ends in {@code filler}, or with null a delete. */
    public Write write(Table table, String key, @Nullable String filler) {
        // Order is promised within a Kafka partition, so to the history each is a writer.
        int index = table.pinned()
                ? Write.pinnedPartitionOf(cluster.history.writes().size(), table)
                : Math.floorMod(
                        key.hashCode(),
                        cluster.feed(table.id()).layouts().get(0).streams());
        Partition partition = partitions.computeIfAbsent(new TopicPartition(table, index), Partition::new);
        Write write = cluster.send(host.name() + "/" + index + "/" + partition.failures, table, key, filler);
        unanswered++;
        partition.unsent.add(write);
        host.loop().schedule(LINGER_MICROS, partition::send);
        return write;
    }

    /** No error excuses a success after a lost write, since it may never have arrived. A producer without an id cannot be told. */
    public void verify() {
        if (idempotent) {
            reports.verify(cluster.history.loss());
        }
    }

    public boolean isDone() {
        return unanswered == 0 || !host.isUp();
    }

    @Override
    public String toString() {
        return host.name() + " with " + unanswered + " unanswered writes";
    }

    private void askForId() {
        var request = new InitProducerIdRequestData().setTransactionalId(null);
        Futures.whenDone(
                host.loop(),
                client.call(client.anyNode(), request, 4, InitProducerIdResponseData.class)
                        .thenApply(
                                made -> unlessRetriable(made.errorCode()) == Errors.NONE ? made.producerId() : NO_ID),
                made -> {
                    check(made != NO_ID, "A producer was refused an id");
                    id = made;
                    partitions.values().forEach(Partition::send);
                },
                refusal -> host.loop().schedule(BACKOFF_MICROS, this::askForId));
    }

    private void renumberAllIfDrained() {
        if (partitions.values().stream()
                .flatMap(each -> each.inFlight.stream())
                .noneMatch(batch -> batch.awaitingAnswer)) {
            draining = false;
            partitions.values().forEach(Partition::cutAgain);
            partitions.values().forEach(Partition::renumber);
            partitions.values().forEach(Partition::send);
        }
    }

    private final class Partition {
        final ArrayDeque<Write> unsent = new ArrayDeque<>();
        private final TopicPartition name;
        private final ArrayDeque<Batch> inFlight = new ArrayDeque<>();
        private String node = client.anyNode();
        private int failures;
        private int epoch;
        private int nextSequence;
        private boolean oldestHasExpired;

        Partition(TopicPartition name) {
            this.name = name;
        }

        void send() {
            if (draining) {
                renumberAllIfDrained();
                return;
            }
            if (!inFlight.isEmpty() && !inFlight.peek().awaitingAnswer) {
                attempt(inFlight.peek());
            }
            while ((id != NO_ID || !idempotent)
                    && !unsent.isEmpty()
                    && inFlight.size() < (idempotent && !library.pipelines() ? 1 : IN_FLIGHT)
                    && inFlight.stream().allMatch(batch -> batch.awaitingAnswer)) {
                Batch batch = cut(unsent, hasCutARetry ? anySize() : BATCH_RECORDS);
                number(batch);
                inFlight.add(batch);
                attempt(batch);
            }
        }

        void renumber() {
            epoch = highestEpoch;
            nextSequence = 0;
            inFlight.forEach(this::number);
        }

        void cutAgain() {
            ArrayDeque<Write> records = new ArrayDeque<>();
            inFlight.forEach(batch -> records.addAll(batch.writes));
            inFlight.clear();
            if (oldestHasExpired && !records.isEmpty()) {
                failed.add(records.remove());
                unanswered--;
            }
            oldestHasExpired = false;
            while (!records.isEmpty() && inFlight.size() < IN_FLIGHT) {
                inFlight.add(cut(records, anySize()));
            }
            records.descendingIterator().forEachRemaining(unsent::addFirst);
        }

        private int anySize() {
            return 1 + cluster.random().nextInt(BATCH_RECORDS);
        }

        private Batch cut(ArrayDeque<Write> records, int most) {
            Batch batch = new Batch();
            while (!records.isEmpty() && batch.writes.size() < most) {
                timestamps.putIfAbsent(records.element(), host.loop().wallMicros() / 1000);
                batch.writes.add(records.remove());
            }
            return batch;
        }

        private void retry(Batch batch) {
            batch.awaitingAnswer = false;
            if (library == Library.SARAMA) {
                hasCutARetry = true;
                inFlight.remove(batch);
                nextSequence = batch.sequence;
                batch.writes.forEach(timestamps::remove);
                new ArrayDeque<>(batch.writes).descendingIterator().forEachRemaining(unsent::addFirst);
            } else if (letsRecordsExpire && cluster.random().nextInt(4) == 0) {
                hasCutARetry = true;
                oldestHasExpired = true;
                highestEpoch++;
                draining = true;
            }
            node = client.anyNode();
            send();
        }

        private void number(Batch batch) {
            batch.sequence = nextSequence;
            nextSequence += batch.writes.size();
        }

        private void attempt(Batch batch) {
            batch.awaitingAnswer = true;
            Futures.whenDone(host.loop(), produce(batch), error -> onAnswer(batch, error), refusal -> {
                if (idempotent) {
                    host.loop().schedule(BACKOFF_MICROS, () -> retry(batch));
                } else {
                    if (SimKafkaClient.hasLapsed(refusal)) {
                        batch.writes.forEach(cluster.history::lapsed);
                    }
                    giveUp(batch);
                }
            });
        }

        private CompletableFuture<Errors> produce(Batch batch) {
            SimpleRecord[] records = batch.writes.stream()
                    .map(write -> new SimpleRecord(
                            requireNonNull(timestamps.get(write)),
                            write.key().copy(),
                            write.value() == null ? null : write.value().copy(),
                            write.headers().stream()
                                    .map(header -> new RecordHeader(
                                            header.name(),
                                            header.value() == null
                                                    ? null
                                                    : header.value().copy()))
                                    .toArray(RecordHeader[]::new)))
                    .toArray(SimpleRecord[]::new);
            var data = new PartitionProduceData()
                    .setIndex(name.index)
                    .setRecords(
                            idempotent
                                    ? MemoryRecords.withIdempotentRecords(
                                            Compression.NONE, id, (short) epoch, batch.sequence, records)
                                    : MemoryRecords.withRecords(Compression.NONE, records));
            var request = new ProduceRequestData().setAcks((short) -1);
            request.topicData()
                    .add(new TopicProduceData().setName(name.table.name()).setPartitionData(List.of(data)));
            return client.call(
                            idempotent && library.pipelines() ? client.anyNode() : node,
                            request,
                            9,
                            ProduceResponseData.class)
                    .thenApply(reply -> {
                        var answer = reply.responses()
                                .iterator()
                                .next()
                                .partitionResponses()
                                .get(0);
                        batch.baseOffset = answer.baseOffset();
                        boolean savedInPart = !idempotent
                                && !name.table.pinned()
                                && String.valueOf(answer.errorMessage()).contains("disk is full");
                        return unlessRetriable(savedInPart ? Errors.KAFKA_STORAGE_ERROR.code() : answer.errorCode());
                    });
        }

        /** The batch may be saved or not, so nothing that was to follow it is sent. */
        private void giveUp(Batch batch) {
            inFlight.remove(batch);
            unanswered -= batch.writes.size() + unsent.size();
            unsent.clear();
            failures++;
            node = client.anyNode();
        }

        private void goOnAfter(Batch refused) {
            if (library == Library.KAFKAJS) {
                nextSequence = refused.sequence;
                return;
            }
            if (library == Library.SARAMA) {
                return;
            }
            highestEpoch++;
            draining = idempotent && library == Library.LIBRDKAFKA;
            if (!draining) {
                renumber();
            }
        }

        private void onAnswer(Batch batch, Errors error) {
            inFlight.remove(batch);
            unanswered -= batch.writes.size();
            if (error == Errors.NONE && name.table.pinned()) {
                for (int i = 0; i < batch.writes.size(); i++) {
                    AcknowledgedOffsets.onAcknowledged(batch.writes.get(i), batch.baseOffset + i);
                }
            }
            if (error == Errors.NONE || error == Errors.DUPLICATE_SEQUENCE_NUMBER) {
                saved.addAll(batch.writes);
                reports.onSaved(batch.writes);
                batch.writes.forEach(cluster.history::acknowledged);
            } else {
                failed.addAll(batch.writes);
                onRefused.accept(error);
                goOnAfter(batch);
            }
            send();
        }
    }
}
