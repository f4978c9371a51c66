package braid.audit.drive;

import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.audit.record.Recorder;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.local.LocalCluster;
import braid.model.Partitioner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * An idempotent Kafka producer sends each key to every partition of a pinned table, while the nodes are killed in turn.
 * Each partition must then have its records once, in the order sent, and at the offsets that the producer was given.
 */
record PinnedRecords(Recorder recorder, LocalCluster cluster) {
    private static final String TABLE = "pinned";
    private static final int NODES = 3;
    private static final int PARTITIONS = 5;
    private static final int RECORDS_A_KILL = 20_000;

    void run() throws InterruptedException {
        AuditLogin login = AuditLogin.to(cluster);
        try (BraidClient client = login.connect(cluster.servers(), FrontendProbe.TIMEOUT)) {
            client.await(client.admin().createPinnedTable(TABLE, PARTITIONS, Partitioner.ANY));
            Map<Integer, Long> offsets = writeThroughKills(client, login);
            for (int number = 0; number < PARTITIONS; number++) {
                int partition = number;
                List<Integer> sent = IntStream.range(0, NODES * RECORDS_A_KILL)
                        .filter(value -> value % PARTITIONS == partition)
                        .boxed()
                        .toList();
                List<String> due = sent.stream()
                        .map(value -> value + " at " + value / PARTITIONS)
                        .toList();
                expect(
                        "the reports for pinned partition " + partition,
                        due,
                        sent.stream()
                                .map(value -> value + " at " + offsets.get(value))
                                .toList());
                expect("Kafka reads pinned partition " + partition, due, readWithKafka(partition, login));
                expect(
                        "the library reads pinned partition " + partition,
                        due,
                        FrontendProbe.readAll(client, ReadOptions.feed(TABLE).streams(partition)).stream()
                                .map(change -> change.valueText() + " at " + (change.sequence() - 1))
                                .toList());
            }
        }
    }

    /** Returns the offset that was reported for each value. */
    private Map<Integer, Long> writeThroughKills(BraidClient client, AuditLogin login) throws InterruptedException {
        Map<Integer, Long> offsets = new ConcurrentHashMap<>();
        Map<String, Object> settings = new HashMap<>(settings(login));
        settings.put("batch.size", 500); // Then many batches are under way at each kill.
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (int node = 0; node < NODES; node++) {
                int first = node * RECORDS_A_KILL;
                IntStream.range(first, first + RECORDS_A_KILL).forEach(value -> {
                    var record = new ProducerRecord<>(TABLE, value % PARTITIONS, "key" + value % 7, "" + value);
                    var unused = producer.send(
                            record, (report, failure) -> offsets.put(value, failure == null ? report.offset() : -1));
                });
                while (offsets.size() < first + RECORDS_A_KILL / 4) {
                    Thread.sleep(1); // The producer reports every record by its own timeout.
                }
                cluster.kill(node);
                producer.flush();
                cluster.start(node);
                Scene.await(
                        FrontendProbe.TIMEOUT,
                        () -> client.await(client.admin().status()).healthy());
            }
        }
        return offsets;
    }

    private List<String> readWithKafka(int number, AuditLogin login) {
        TopicPartition partition = new TopicPartition(TABLE, number);
        List<String> read = new ArrayList<>();
        try (var consumer = KafkaClients.consumer(settings(login))) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            long end = consumer.endOffsets(List.of(partition)).getOrDefault(partition, 0L);
            Scene.await(FrontendProbe.TIMEOUT, () -> {
                consumer.poll(Duration.ofSeconds(1))
                        .forEach(record -> read.add(record.value() + " at " + record.offset()));
                return consumer.position(partition) >= end;
            });
        }
        return read;
    }

    private Map<String, Object> settings(AuditLogin login) {
        String servers =
                IntStream.range(0, NODES).mapToObj(cluster::kafkaAddress).collect(Collectors.joining(","));
        return KafkaClients.settings(login, servers, TABLE);
    }

    /** Records only the first place at which the lists differ. */
    private void expect(String request, List<String> due, List<String> found) {
        int at = 0;
        while (at < Math.min(due.size(), found.size()) && due.get(at).equals(found.get(at))) {
            at++;
        }
        recorder.add(new Probed(Subject.RECORDS, request, entryAt(due, at), entryAt(found, at)));
    }

    private static String entryAt(List<String> list, int at) {
        return at < list.size() ? list.get(at) : "the end, after " + list.size() + " records";
    }
}
