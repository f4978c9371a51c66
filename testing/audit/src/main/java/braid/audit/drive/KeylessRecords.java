package braid.audit.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.audit.record.Recorder;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.local.LocalCluster;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** Both Kafka clients write batches of records without a key to each partition. Their delivery reports are checked too. */
record KeylessRecords(Recorder recorder, LocalCluster cluster) {
    private static final String TABLE = "keyless";
    private static final int RECORDS = 200;
    private static final Pattern KCAT_REPORT = Pattern.compile("Message delivered .*offset (-?\\d+)");

    void run() throws IOException, InterruptedException {
        AuditLogin login = AuditLogin.to(cluster);
        try (BraidClient client = login.connect(cluster.servers(), FrontendProbe.TIMEOUT)) {
            client.await(client.admin().createTable(TABLE, Scene.PARTITIONS, "", Scene.FIRST_STREAMS));
            for (int partition = 0; partition < Scene.FIRST_STREAMS; partition++) {
                expectNoOffsets("the Java client", writeWithJava(partition, login));
                expectNoOffsets("kcat", writeWithKcat(partition));
            }
            for (int partition = 0; partition < Scene.FIRST_STREAMS; partition++) {
                List<String> sent = new ArrayList<>(values("java", partition));
                sent.addAll(values("kcat", partition));
                expect("Kafka reads partition " + partition, sent, readWithKafka(partition, login));
                List<String> read = FrontendProbe.readAll(
                                client, ReadOptions.feed(TABLE).streams(partition))
                        .stream()
                        .map(change -> (change.hasKey() ? "keyed " : "") + change.valueText())
                        .toList();
                expect("the library reads stream " + partition, sent, read);
            }
        }
    }

    private static List<String> values(String producer, int partition) {
        return IntStream.range(0, RECORDS)
                .mapToObj(i -> producer + "-" + partition + "-" + i)
                .toList();
    }

    /** Returns the offsets that were reported. */
    private List<Long> writeWithJava(int partition, AuditLogin login) {
        List<Long> offsets = new CopyOnWriteArrayList<>();
        try (var producer = new KafkaProducer<>(settings(login), new StringSerializer(), new StringSerializer())) {
            for (String value : values("java", partition)) {
                var unused = producer.send(new ProducerRecord<>(TABLE, partition, null, value), (report, failure) -> {
                    if (failure == null) {
                        offsets.add(report.offset());
                    }
                });
            }
        }
        return offsets;
    }

    private List<Long> writeWithKcat(int partition) throws IOException, InterruptedException {
        String timeout = "message.timeout.ms=" + FrontendProbe.TIMEOUT.toMillis();
        Process kcat = new ProcessBuilder(
                        "kcat", "-b", cluster.kafkaAddress(0), "-Pvv", "-t", TABLE, "-p", "" + partition, "-X", timeout)
                .redirectErrorStream(true)
                .start();
        try (Writer input = kcat.outputWriter(UTF_8)) {
            input.write(String.join("\n", values("kcat", partition)));
        }
        String output = new String(kcat.getInputStream().readAllBytes(), UTF_8);
        kcat.waitFor();
        return KCAT_REPORT
                .matcher(output)
                .results()
                .map(report -> Long.valueOf(report.group(1)))
                .toList();
    }

    private List<String> readWithKafka(int number, AuditLogin login) {
        TopicPartition partition = new TopicPartition(TABLE, number);
        List<String> values = new ArrayList<>();
        try (var consumer = KafkaClients.consumer(settings(login))) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            long end = consumer.endOffsets(List.of(partition)).getOrDefault(partition, 0L);
            Scene.await(FrontendProbe.TIMEOUT, () -> {
                consumer.poll(Duration.ofSeconds(1))
                        .forEach(record -> values.add((record.key() == null ? "" : "keyed ") + record.value()));
                return consumer.position(partition) >= end;
            });
        }
        return values;
    }

    private Map<String, Object> settings(AuditLogin login) {
        return KafkaClients.settings(login, cluster.kafkaAddress(0), TABLE);
    }

    private void expectNoOffsets(String producer, List<Long> reported) {
        expect("the delivery reports of " + producer, RECORDS, reported.size());
        expect(
                "the offsets reported to " + producer,
                List.of(),
                reported.stream().filter(offset -> offset >= 0).toList());
    }

    private void expect(String request, Object expected, Object outcome) {
        recorder.add(new Probed(Subject.RECORDS, request, expected.toString(), outcome.toString()));
    }
}
