package braid.simulation;

import static braid.model.Invariants.check;

import braid.client.BraidClient;
import braid.link.Futures;
import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Table;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.NewProducer;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import braid.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent Kafka producer that behaves as a stock client does, and reports each write to the history.
 *
 * <p>It has up to five batches of a partition in flight, each through any node, so that they overtake each other. It
 * retries them one at a time. When one fails for good, it takes a new epoch and numbers the others again. Java's
 * client does that in the one partition. librdkafka waits for all its answers, and then does it in every partition.
 */
final class SimKafkaProducer {
    private static final int PARTITIONS = 3;
    private static final int IN_FLIGHT = 5;
    private static final int BATCH_RECORDS = 8;
    private static final long LINGER_MICROS = 5_000;
    private static final long BACKOFF_MICROS = 100_000;
    private static final long NO_ID = -1;

    private static final class Batch {
        final List<Write> writes = new ArrayList<>();
        int sequence;
        boolean awaitingAnswer;
    }

    private record TopicPartition(Table table, int index) {}

    final SimHost host;

    /** The writes that were reported as saved, and those that failed for good, each in the order of the reports. */
    final List<Write> saved = new ArrayList<>();

    final List<Write> failed = new ArrayList<>();

    private final SimCluster cluster;
    private final List<BraidClient> frontends;
    private final Map<TopicPartition, Partition> partitions = new LinkedHashMap<>();
    private Consumer<ErrorCode> onRefused = code -> check(false, "A good batch was refused for good", code);
    private final boolean likeLibrdkafka;
    private boolean draining;
    private long id = NO_ID;
    private int highestEpoch;
    private int unanswered;

    SimKafkaProducer(SimCluster cluster) {
        this.cluster = cluster;
        this.host = cluster.newHost("producer");
        this.frontends = List.of(cluster.client(host), cluster.client(host));
        this.likeLibrdkafka = cluster.random().nextBoolean();
        askForId();
    }

    /** Passes final refusals to a listener. Otherwise one fails the run. */
    SimKafkaProducer mayBeRefused(Consumer<ErrorCode> listener) {
        onRefused = listener;
        return this;
    }

    /** Sends a put whose value ends in {@code filler}, or with null a delete. */
    Write write(Table table, String key, @Nullable String filler) {
        // Order is promised within a Kafka partition, so to the history each is a writer.
        int index = Math.floorMod(key.hashCode(), PARTITIONS);
        Write write = cluster.send(host.name() + "/" + index, table, key, filler);
        unanswered++;
        Partition partition = partitions.computeIfAbsent(new TopicPartition(table, index), Partition::new);
        partition.unsent.add(write);
        host.loop().schedule(LINGER_MICROS, partition::send);
        return write;
    }

    boolean isDone() {
        return unanswered == 0 || !host.isUp();
    }

    @Override
    public String toString() {
        return host.name() + " with " + unanswered + " unanswered writes";
    }

    private void askForId() {
        Futures.whenDone(
                host.loop(),
                cluster.pick(frontends).call(new NewProducer()),
                made -> {
                    id = made.id();
                    partitions.values().forEach(Partition::send);
                },
                refusal -> host.loop().schedule(BACKOFF_MICROS, this::askForId));
    }

    private void renumberAllIfDrained() {
        if (partitions.values().stream()
                .flatMap(each -> each.inFlight.stream())
                .noneMatch(batch -> batch.awaitingAnswer)) {
            draining = false;
            partitions.values().forEach(Partition::renumber);
            partitions.values().forEach(Partition::send);
        }
    }

    private final class Partition {
        final ArrayDeque<Write> unsent = new ArrayDeque<>();
        private final TopicPartition name;
        private final int section;
        private final ArrayDeque<Batch> inFlight = new ArrayDeque<>();
        private int epoch;
        private int nextSequence;

        Partition(TopicPartition name) {
            this.name = name;
            int shards = cluster.plan.shards();
            this.section =
                    (name.table.id() + name.index * shards / PARTITIONS) % shards / KafkaProtocol.sectionSize(shards);
        }

        void send() {
            if (draining) {
                renumberAllIfDrained();
                return;
            }
            if (!inFlight.isEmpty() && !inFlight.peek().awaitingAnswer) {
                attempt(inFlight.peek());
            }
            while (id != NO_ID
                    && !unsent.isEmpty()
                    && inFlight.size() < IN_FLIGHT
                    && inFlight.stream().allMatch(batch -> batch.awaitingAnswer)) {
                Batch batch = new Batch();
                while (!unsent.isEmpty() && batch.writes.size() < BATCH_RECORDS) {
                    batch.writes.add(unsent.remove());
                }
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

        private void number(Batch batch) {
            batch.sequence = nextSequence;
            nextSequence += batch.writes.size();
        }

        private void attempt(Batch batch) {
            ByteWriter changes = new ByteWriter();
            batch.writes.forEach(write -> ChangeFormat.write(changes, write.key(), write.value(), write.headers()));
            ProducerBatch sent = new ProducerBatch(
                    name.table.id(), name.index, id, epoch, batch.sequence, batch.writes.size(), changes.view());
            batch.awaitingAnswer = true;
            Futures.whenDone(
                    host.loop(),
                    cluster.pick(frontends).call(new Produce(section, List.of(sent))),
                    produced -> {
                        Failure refusal = produced.outcomes().get(0).refusal();
                        onAnswer(batch, refusal == null ? null : refusal.toException());
                    },
                    refusal -> onAnswer(batch, refusal));
        }

        private void onAnswer(Batch batch, @Nullable BraidException refusal) {
            if (refusal != null && refusal.isRetryable()) {
                host.loop().schedule(BACKOFF_MICROS, () -> {
                    batch.awaitingAnswer = false;
                    send();
                });
                return;
            }
            inFlight.remove(batch);
            unanswered -= batch.writes.size();
            if (refusal == null || refusal.code() == ErrorCode.ALREADY_EXISTS) {
                saved.addAll(batch.writes);
                batch.writes.forEach(cluster.history::acknowledged);
            } else {
                failed.addAll(batch.writes);
                onRefused.accept(refusal.code());
                highestEpoch++;
                draining = likeLibrdkafka;
                if (!draining) {
                    renumber();
                }
            }
            send();
        }
    }
}
