package braid.simulation;

import static braid.model.CompactionRules.FOR_EVER;
import static braid.model.Invariants.check;
import static braid.simulation.SimKafkaClient.BACKOFF_MICROS;
import static braid.simulation.SimKafkaClient.unlessRetriable;

import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.model.CompactionRules;
import braid.model.Feed;
import braid.model.Partitioner;
import braid.model.TableRetention;
import braid.model.TopicPolicy;
import braid.protocol.KafkaProtocol.NewProducer;
import braid.protocol.TopicAdminProtocol.DeleteRecords;
import braid.protocol.TopicAdminProtocol.GrowTable;
import braid.protocol.TopicAdminProtocol.NewStart;
import braid.simulation.CompactedLog.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Adds a compacted topic to a run, with a producer, and consumers that begin at any time and read at any pace. Once the faults have
 * ended, a new consumer must find just each key's last record, at the offset that it was given.
 */
final class CompactedTopic implements Readers {
    static final String NAME = "accounts";
    private static final int BURST = 20;
    private static final int BATCH_RECORDS = 8;
    private static final int MOST_CONSUMERS = 8;
    private static final int MOST_PARTITIONS = 12;

    final Feed feed;
    final List<CompactedLog> models = new ArrayList<>();
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final SimKafkaClient client;
    private final List<SimCompactedConsumer> consumers = new ArrayList<>();

    /** For each partition, how many records have been acknowledged, and how many sent. */
    private final int[] saved;

    private final int[] sent;
    private final long producer;
    private final Supplier<CompactedLog> newModel;
    private int changesUnderWay;
    private boolean settled;

    /** Without rules the topic is not compacted, and its retention must outlast the run. */
    CompactedTopic(SimCluster cluster, int partitions, TableRetention retention, @Nullable CompactionRules rules) {
        this.cluster = cluster;
        this.random = cluster.random();
        this.client = new SimKafkaClient(cluster, cluster.newHost("compacted"));
        this.saved = new int[MOST_PARTITIONS];
        this.sent = new int[MOST_PARTITIONS];
        this.feed = cluster.world.await(cluster.operator
                .admin()
                .keeping(new TopicPolicy(
                        retention,
                        rules,
                        List.of(new TopicPolicy.Setting(
                                "cleanup.policy", rules == null ? "delete" : "compact,delete"))))
                .createPinnedTable(NAME, partitions, Partitioner.ANY));
        this.producer =
                cluster.world.await(cluster.operator.call(new NewProducer())).id();
        boolean limitsSize = retention.limitsSize() || cluster.plan.policy().retentionBytes() > 0;
        this.newModel = () -> new CompactedLog(
                rules == null ? new CompactionRules(FOR_EVER, FOR_EVER) : rules, limitsSize ? 0 : retention.millis());
        addModels(partitions);
    }

    static CompactedTopic random(SimCluster cluster, Consumer<String> log) {
        TableRetention retention =
                new TableRetention(cluster.pick(List.of(300, 1_500)), cluster.pick(List.of(0, 0, 2_000)));
        CompactionRules rules = new CompactionRules(
                cluster.pick(List.of(0L, 5_000L, FOR_EVER)), cluster.pick(List.of(4_000L, FOR_EVER, FOR_EVER)));
        log.accept(NAME + " have " + retention + " and " + rules);
        return new CompactedTopic(cluster, cluster.pick(List.of(1, 3, 7)), retention, rules);
    }

    /** A null value is a tombstone. */
    void write(int partition, String key, @Nullable String value) {
        models.get(partition).add(key, value, cluster.world.nowMicros() / 1000);
        sendNext(partition);
    }

    void writeSome() {
        for (int i = 0; i < BURST && !settled; i++) {
            write(
                    random.nextInt(models.size()),
                    "key" + random.nextInt(1 + random.nextInt(40)),
                    random.nextInt(4) == 0 ? null : Long.toHexString(random.nextLong()));
        }
    }

    /** Adds a partition, or deletes some of the saved records of each. */
    void change() {
        if (settled) {
            return;
        }
        int more = models.size() + 1;
        if (more <= MOST_PARTITIONS && random.nextInt(3) == 0) {
            untilDone(new GrowTable(NAME, feed.identity(), more, false), () -> addModels(more));
        } else {
            deleteBelow(partition -> random.nextInt(saved[partition] + 1));
        }
    }

    void deleteAll() {
        deleteBelow(partition -> saved[partition]);
    }

    private void deleteBelow(IntUnaryOperator offsets) {
        List<NewStart> starts = IntStream.range(0, models.size())
                .mapToObj(partition -> new NewStart(partition, offsets.applyAsInt(partition)))
                .toList();
        starts.forEach(start -> models.get(start.partition()).onDeleting(start.offset()));
        untilDone(
                new DeleteRecords(NAME, feed.identity(), starts),
                () -> starts.forEach(start -> models.get(start.partition()).onDeleted(start.offset())));
    }

    private void untilDone(Request<Done> change, Runnable afterwards) {
        changesUnderWay++;
        Futures.whenDone(
                cluster.operatorHost.loop(),
                cluster.operator.call(change),
                done -> {
                    changesUnderWay--;
                    afterwards.run();
                },
                refusal -> {
                    check(refusal.isRetryable(), "A change of a topic was refused", change, refusal);
                    changesUnderWay--;
                    untilDone(change, afterwards);
                });
    }

    private void addModels(int partitions) {
        while (models.size() < partitions) {
            models.add(newModel.get());
        }
    }

    boolean isAllSaved() {
        return Arrays.equals(saved, sent);
    }

    SimCompactedConsumer consume(int partition) {
        return new SimCompactedConsumer(cluster, client.host, NAME, partition, models.get(partition));
    }

    /** Returns a new consumer once it has reached the end or expired, and has stopped. */
    SimCompactedConsumer readAll(int partition) {
        SimCompactedConsumer consumer = consume(partition);
        cluster.await(
                "a new consumer of a compacted topic",
                () -> consumer.isAtEnd() || consumer.hasExpired(),
                consumer::toString);
        consumer.stop();
        return consumer;
    }

    @Override
    public void disturb() {
        if (settled) {
            return;
        }
        if (consumers.size() == MOST_CONSUMERS) {
            consumers.remove(random.nextInt(MOST_CONSUMERS)).stop();
        }
        consumers.add(consume(random.nextInt(models.size())));
        cluster.pick(consumers).pace(cluster.pick(List.of(0, 50_000, 900_000, 4_000_000)));
    }

    @Override
    public void settle() {
        settled = true;
        consumers.forEach(consumer -> consumer.pace(0));
    }

    @Override
    public boolean isCaughtUp() {
        return changesUnderWay == 0
                && isAllSaved()
                && consumers.stream().allMatch(consumer -> consumer.isAtEnd() || consumer.hasExpired());
    }

    /** Reads every partition anew. */
    void verify() {
        consumers.forEach(SimCompactedConsumer::stop);
        for (int partition = 0; partition < models.size(); partition++) {
            SimCompactedConsumer consumer = readAll(partition);
            long deleted = models.get(partition).deleted();
            check(
                    consumer.read.stream().allMatch(offset -> offset >= deleted),
                    "A deleted record was read",
                    consumer,
                    deleted);
        }
    }

    /** Waits until nothing is left that the rules do not keep. */
    void awaitCompaction() {
        consumers.forEach(SimCompactedConsumer::stop);
        for (int partition : IntStream.range(0, models.size()).toArray()) {
            List<Long> lasting = models.get(partition).lasting();
            cluster.await(
                    "the compaction of " + NAME,
                    () -> {
                        cluster.world.runFor(1_000_000);
                        SimCompactedConsumer consumer = readAll(partition);
                        return !consumer.hasExpired() && consumer.read.equals(lasting);
                    },
                    () -> "partition " + partition + " has " + readAll(partition).read + " in place of " + lasting);
        }
    }

    @Override
    public String toString() {
        return Arrays.toString(saved) + " of " + Arrays.toString(sent) + " saved, " + consumers;
    }

    private void sendNext(int partition) {
        List<Entry> entries = models.get(partition).entries();
        int first = saved[partition];
        if (sent[partition] == first && first < entries.size()) {
            sent[partition] = Math.min(entries.size(), first + BATCH_RECORDS);
            send(
                    partition,
                    entries.subList(first, sent[partition]).stream()
                            .map(entry -> new SimpleRecord(
                                    entry.timestamp(),
                                    Utils.utf8(entry.key()),
                                    entry.value() == null ? null : Utils.utf8(entry.value())))
                            .toArray(SimpleRecord[]::new));
        }
    }

    private void send(int partition, SimpleRecord[] records) {
        var data = new PartitionProduceData()
                .setIndex(partition)
                .setRecords(MemoryRecords.withIdempotentRecords(
                        Compression.NONE, producer, (short) 0, saved[partition], records));
        var request = new ProduceRequestData().setAcks((short) -1);
        request.topicData().add(new TopicProduceData().setName(NAME).setPartitionData(List.of(data)));
        Futures.whenDone(
                client.host.loop(),
                client.call(client.anyNode(), request, 9, ProduceResponseData.class)
                        .thenAccept(reply -> {
                            var answer = reply.responses()
                                    .iterator()
                                    .next()
                                    .partitionResponses()
                                    .get(0);
                            check(
                                    unlessRetriable(answer.errorCode()) == Errors.NONE
                                            && answer.baseOffset() == saved[partition],
                                    "A batch did not get the next offset",
                                    answer);
                        }),
                done -> {
                    saved[partition] = sent[partition];
                    sendNext(partition);
                },
                refusal -> client.host.loop().schedule(BACKOFF_MICROS, () -> send(partition, records)));
    }
}
