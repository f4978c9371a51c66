package braid.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.fail;

import braid.client.Batch;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** A stock producer that sends the values 0, 1, 2 and so on, and keeps its client's report of each. */
public abstract class StockProducer implements AutoCloseable {
    public enum Library {
        JAVA,
        LIBRDKAFKA;

        public StockProducer open(TestCluster cluster, String topic, boolean idempotent) throws IOException {
            return this == JAVA ? new Java(cluster, topic, idempotent) : new Librdkafka(cluster, topic, idempotent);
        }
    }

    public final Set<Integer> saved = ConcurrentHashMap.newKeySet();
    public final Set<Integer> failed = ConcurrentHashMap.newKeySet();

    /** By value, the offsets that the client gives out as real. */
    public final Map<Integer, Long> offsets = new ConcurrentHashMap<>();

    /** Why the client refuses to send, if it does. */
    public @Nullable Throwable endedBy;

    private int sent;

    /** Returns a table's values, having checked that those of each key rise. */
    public static List<Integer> valuesInOrder(TestCluster cluster, String table) {
        List<Integer> values = new ArrayList<>();
        Map<String, Integer> lastOfKey = new HashMap<>();
        try (Reader reader = cluster.braid.reader(ReadOptions.feed(table).untilNow())) {
            while (!reader.isFinished()) {
                Batch batch = reader.poll(Duration.ofSeconds(1));
                for (Change change : batch == null ? List.<Change>of() : batch.changes()) {
                    int value = Integer.parseInt(change.valueText());
                    Integer last = lastOfKey.put(change.keyText(), value);
                    if (last != null && last >= value) {
                        fail("Key %s has %d after %d", change.keyText(), value, last);
                    }
                    values.add(value);
                }
            }
        }
        return values;
    }

    /** Sends the next value and returns it. Without a partition, the client's default partitioner chooses. */
    public final int send(String key, @Nullable Integer partition) {
        send(key, sent, partition);
        return sent++;
    }

    public final void awaitReports() {
        flush();
        TestCluster.await("every report", () -> saved.size() + failed.size() == sent);
    }

    abstract void send(String key, int value, @Nullable Integer partition);

    abstract void flush();

    @Override
    public abstract void close();

    private static final class Java extends StockProducer {
        private final KafkaProducer<String, String> producer;
        private final String topic;

        Java(TestCluster cluster, String topic, boolean idempotent) {
            this.producer = cluster.producer("enable.idempotence", idempotent);
            this.topic = topic;
        }

        @Override
        void send(String key, int value, @Nullable Integer partition) {
            try {
                var unused =
                        producer.send(new ProducerRecord<>(topic, partition, key, "" + value), (report, failure) -> {
                            if (failure == null && report.hasOffset()) {
                                offsets.put(value, report.offset());
                            }
                            (failure == null ? saved : failed).add(value);
                        });
            } catch (KafkaException ended) {
                endedBy = ended.getCause();
                failed.add(value);
            }
        }

        @Override
        void flush() {
            producer.flush();
        }

        @Override
        public void close() {
            producer.close();
        }
    }

    private static final class Librdkafka extends StockProducer {
        private final Process process;
        private final PrintStream input;

        Librdkafka(TestCluster cluster, String topic, boolean idempotent) throws IOException {
            process = new ProcessBuilder(Programs.python(
                            "src/test/clients/reports.py",
                            cluster.servers(),
                            topic,
                            "enable.idempotence=" + idempotent,
                            "log_level=2"))
                    .redirectError(Redirect.INHERIT)
                    .start();
            input = new PrintStream(process.getOutputStream(), true, UTF_8);
            new Thread(() -> process.inputReader(UTF_8).lines().forEach(this::onReport)).start();
        }

        @Override
        void send(String key, int value, @Nullable Integer partition) {
            input.println(key + " " + value + " " + (partition == null ? "" : partition));
        }

        @Override
        void flush() {
            input.println();
        }

        @Override
        public void close() {
            process.toHandle().destroyForcibly();
        }

        private void onReport(String line) {
            String[] fields = line.split(" ", -1);
            int value = Integer.parseInt(fields[0]);
            if (fields[1].matches("[0-9]+")) {
                offsets.put(value, Long.valueOf(fields[1]));
            }
            (fields[1].equals("failed") ? failed : saved).add(value);
        }
    }
}
