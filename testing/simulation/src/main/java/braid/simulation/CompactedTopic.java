package braid.simulation;

import static braid.model.CompactionRules.FOR_EVER;
import static braid.model.Invariants.check;
import static braid.protocol.KafkaProtocol.SHIFT_STEP;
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
import braid.protocol.CompactedProtocol.ReadPolicy;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.NewProducer;
import braid.protocol.TopicAdminProtocol.DeleteRecords;
import braid.protocol.TopicAdminProtocol.GrowTable;
import braid.protocol.TopicAdminProtocol.NewStart;
import braid.simulation.CompactedLog.Entry;
import braid.simulation.CompactedLog.Era;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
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
public final class CompactedTopic implements Readers {
    public static final String NAME = "accounts";
    private static final int BURST = 20;
    private static final int BATCH_RECORDS = 8;
    private static final long NO_PRODUCER = -1;
    /** A trim that was decided by earlier settings is carried out within this time. */
    private static final long LAST_TRIM_MILLIS = 3_000;

    private static final int MOST_CONSUMERS = 8;
    private static final int MOST_PARTITIONS = 12;

    public final Feed feed;
    public final List<CompactedLog> models = new ArrayList<>();
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final SimKafkaClient client;
    private final List<SimCompactedConsumer> consumers = new ArrayList<>();

    /** For each partition, how many records have been acknowledged, and how many sent. */
    private final int[] saved;

    private final int[] sent;
    /** The position of the present producer's first record in each partition. */
    private final int[] firstOfProducer = new int[MOST_PARTITIONS];

    private long producer;
    private final List<Era> eras = new ArrayList<>();
    private boolean isChangingSettings;
    private int changesUnderWay;
    private boolean settled;

    /** Without rules the topic is not compacted. */
    public CompactedTopic(
            SimCluster cluster, int partitions, TableRetention retention, @Nullable CompactionRules rules) {
        this.cluster = cluster;
        this.random = cluster.random();
        this.client = new SimKafkaClient(cluster, cluster.newHost("compacted"));
        this.saved = new int[MOST_PARTITIONS];
        this.sent = new int[MOST_PARTITIONS];
        this.feed = cluster.world.await(cluster.operator
                .admin()
                .keeping(policyOf(retention, rules))
                .createPinnedTable(NAME, partitions, Partitioner.ANY));
        this.producer =
                cluster.world.await(cluster.operator.call(new NewProducer())).id();
        beginEra(retention, rules);
        addModels(partitions);
    }

    public static CompactedTopic random(SimCluster cluster, Consumer<String> log) {
        TableRetention retention = anyRetention(cluster);
        CompactionRules rules = anyRules(cluster);
        log.accept(NAME + " have " + retention + " and " + rules);
        return new CompactedTopic(cluster, cluster.pick(List.of(1, 3, 7)), retention, rules);
    }

    private static TableRetention anyRetention(SimCluster cluster) {
        return new TableRetention(cluster.pick(List.of(300, 1_500)), cluster.pick(List.of(0, 0, 2_000)));
    }

    private static CompactionRules anyRules(SimCluster cluster) {
        return new CompactionRules(
                cluster.pick(List.of(0L, 5_000L, FOR_EVER)), cluster.pick(List.of(4_000L, FOR_EVER, FOR_EVER)));
    }

    private static TopicPolicy policyOf(TableRetention retention, @Nullable CompactionRules rules) {
        return new TopicPolicy(
                retention,
                rules,
                List.of(new TopicPolicy.Setting("cleanup.policy", rules == null ? "delete" : "compact,delete")));
    }

    /** Gives the topic other times and sizes, ends its compaction or begins that again, or has its table keep the values for snapshots too. */
    public void changeSettings() {
        switch (random.nextInt(6)) {
            case 0 ->
                Futures.whenDone(
                        cluster.operatorHost.loop(),
                        cluster.operator.admin().keepLatest(NAME),
                        done -> {},
                        refusal -> {});
            case 1 -> changeTo(anyRetention(cluster), null);
            case 2, 3 -> changeTo(new TableRetention(cluster.pick(List.of(10_000L, FOR_EVER)), 0), null);
            default -> changeTo(anyRetention(cluster), anyRules(cluster));
        }
    }

    /** Without rules the topic is no longer compacted. A request that has failed may still take effect, so then both settings may hold for good. */
    public void changeTo(TableRetention retention, @Nullable CompactionRules rules) {
        if (settled || isChangingSettings) {
            return;
        }
        isChangingSettings = true;
        changesUnderWay++;
        beginEra(retention, rules);
        int earlier = eras.size() - 1;
        CompletableFuture<?> changed = cluster.operator
                .call(new ReadPolicy(feed.id()))
                .thenCompose(before ->
                        cluster.operator.admin().changeTopic(feed, before.policy(), policyOf(retention, rules)));
        Runnable end = () -> {
            isChangingSettings = false;
            changesUnderWay--;
        };
        Futures.whenDone(
                cluster.operatorHost.loop(),
                changed,
                done -> {
                    end.run();
                    endEras(earlier);
                },
                refusal -> end.run());
    }

    private void beginEra(TableRetention retention, @Nullable CompactionRules rules) {
        boolean limitsSize = retention.limitsSize() || cluster.plan.policy().retentionBytes() > 0;
        eras.add(new Era(rules, limitsSize ? 0 : retention.millis(), Era.OPEN));
    }

    /** Ends the first so many, once every node has been able to hear of the change. */
    private void endEras(int count) {
        if (!cluster.isHealthy()) {
            cluster.world.schedule(500_000, () -> endEras(count));
            return;
        }
        long until = cluster.world.nowMicros() / 1000 + LAST_TRIM_MILLIS;
        eras.subList(0, count)
                .replaceAll(era -> new Era(era.rules(), era.historyMillis(), Math.min(until, era.untilMillis())));
    }

    /** A null value is a tombstone. */
    public void write(int partition, String key, @Nullable String value) {
        models.get(partition).add(key, value, cluster.world.nowMicros() / 1000);
        sendNext(partition);
    }

    public void writeSome() {
        for (int i = 0; i < BURST && !settled; i++) {
            write(
                    random.nextInt(models.size()),
                    "key" + random.nextInt(1 + random.nextInt(40)),
                    random.nextInt(4) == 0 ? null : Long.toHexString(random.nextLong()));
        }
    }

    public void change() {
        if (random.nextBoolean()) {
            changeRecords();
        }
        changeSettings();
    }

    /** Adds a partition, or deletes some of the saved records of each. */
    public void changeRecords() {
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

    public void deleteAll() {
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
            models.add(new CompactedLog(eras));
        }
    }

    /** Ends its clients, before a loss of history. What they have sent may or may not be kept. */
    public void abandon() {
        settled = true;
        producer = NO_PRODUCER;
        consumers.forEach(SimCompactedConsumer::stop);
        consumers.clear();
    }

    /** Goes on with a new producer, from the records that are left. */
    public void resume(int[] mustBeKept) {
        for (int partition = 0; partition < models.size(); partition++) {
            int kept = (int) cluster.world
                    .await(cluster.operator.call(new FindOffset(feed.id(), partition, Goal.LATEST, 0)))
                    .changes();
            check(kept >= mustBeKept[partition], "A partition has lost older records", partition, kept);
            models.get(partition).truncate(kept);
            saved[partition] = kept;
            sent[partition] = kept;
            firstOfProducer[partition] = kept;
        }
        producer = cluster.world.await(cluster.operator.call(new NewProducer())).id();
        settled = false;
    }

    public int[] saved() {
        return saved.clone();
    }

    public boolean isAllSaved() {
        return Arrays.equals(saved, sent);
    }

    SimCompactedConsumer consume(int partition) {
        return new SimCompactedConsumer(cluster, client.host, NAME, partition, models.get(partition));
    }

    /** Returns a new consumer once it has reached the end or expired, and has stopped. */
    public SimCompactedConsumer readAll(int partition) {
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
    public void verify() {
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
    public void awaitCompaction() {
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
                    producer,
                    partition,
                    entries.subList(first, sent[partition]).stream()
                            .map(entry -> new SimpleRecord(
                                    entry.timestamp(),
                                    Utils.utf8(entry.key()),
                                    entry.value() == null ? null : Utils.utf8(entry.value())))
                            .toArray(SimpleRecord[]::new));
        }
    }

    private void send(long sender, int partition, SimpleRecord[] records) {
        if (sender != producer) {
            return;
        }
        var data = new PartitionProduceData()
                .setIndex(partition)
                .setRecords(MemoryRecords.withIdempotentRecords(
                        Compression.NONE, sender, (short) 0, saved[partition] - firstOfProducer[partition], records));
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
                                    sender != producer
                                            || (unlessRetriable(answer.errorCode()) == Errors.NONE
                                                    && answer.baseOffset() % SHIFT_STEP == saved[partition]),
                                    "A batch did not get the next offset",
                                    answer);
                        }),
                done -> {
                    if (sender == producer) {
                        saved[partition] = sent[partition];
                        sendNext(partition);
                    }
                },
                refusal -> client.host.loop().schedule(BACKOFF_MICROS, () -> send(sender, partition, records)));
    }
}
