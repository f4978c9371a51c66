package braid.bench.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.bench.cluster.BraidTarget;
import braid.bench.cluster.LocalNodes;
import braid.bench.system.Assignment;
import braid.bench.system.Delivery;
import braid.bench.system.Logs;
import braid.bench.system.Processes;
import braid.bench.system.Receiver;
import braid.bench.system.Sender;
import braid.bench.system.Target;
import braid.bench.workload.Workload;
import braid.client.BraidClient;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** A Braid cluster that is used through a frontend. Kafka clients have the settings that they have against Kafka. */
final class FrontendTarget implements Target {
    /** What goes through the Kafka frontend. The rest uses Braid's own client. */
    enum Use {
        READ,
        WRITE,
        BOTH,
        /** Everything, in a topic that a Kafka client creates. That takes a {@link KafkaTarget}. */
        TOPIC
    }

    private static final String FEED = "all-tables";

    private final Workload workload;
    private final Use use;
    private final Tuning tuning;
    private final BraidTarget braid;
    private final BraidClient client;
    private final String doors;
    private final List<String> tableNames;
    private final byte[][] tables;
    private final @Nullable Tap tap;
    private final Producers producers = new Producers();

    FrontendTarget(
            Workload workload,
            Use use,
            BraidTarget.Access access,
            String doors,
            @Nullable LocalNodes nodes,
            Tuning tuning) {
        this.workload = workload;
        this.use = use;
        this.tuning = tuning;
        this.doors = doors;
        braid = new BraidTarget(workload, access, nodes);
        client = BraidClient.connect(access.servers());
        tableNames = workload.tables().stream().map(Workload.Table::name).toList();
        tables = tableNames.stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
        tap = use == Use.WRITE || use == Use.BOTH ? new Tap(client, FEED, access.generators() == 1) : null;
    }

    @Override
    public String description() {
        return "Braid's Kafka frontend (%s), with clients set to producer %s and consumer %s"
                .formatted(use, tuning.of("producer"), tuning.of("consumer"));
    }

    @Override
    public Logs logs() {
        return braid.logs();
    }

    @Override
    public void onFailure(Consumer<Throwable> listener) {
        braid.onFailure(listener);
        if (tap != null) {
            tap.onFailure(listener);
        }
    }

    @Override
    public double writesPerThread() {
        return tap == null ? braid.writesPerThread() : Producers.WRITES_PER_THREAD;
    }

    @Override
    public boolean hasThreadForEachWorker() {
        return use != Use.WRITE;
    }

    @Override
    public Sender sender(int writer) {
        Tap watching = tap;
        if (watching == null) {
            return braid.sender(writer);
        }
        var producer = producers.start(settings("producer"), tableNames);
        return (write, receipt) -> {
            var record = Producers.recordOf(write, tableNames.get(write.table()), null);
            var unused = producer.send(record, watching.expect(write, logs(), receipt));
            return true;
        };
    }

    @Override
    public Reading read(Assignment assignment, Receiver receiver) {
        if (use == Use.WRITE) {
            return braid.read(assignment, receiver);
        }
        List<TopicPartition> partitions = ConsumerThread.partitionsOf(assignment, FEED, workload.streams());
        if (partitions.isEmpty()) {
            return () -> {};
        }
        ConsumerThread worker = new ConsumerThread(settings("consumer"), partitions, assignment, receiver, this::place);
        worker.start();
        return worker;
    }

    @Override
    public Optional<Processes> processes() {
        return braid.processes();
    }

    @Override
    public List<String> servers() {
        return braid.servers();
    }

    @Override
    public Map<String, Map<String, Long>> counters(List<String> servers) {
        return braid.counters(servers);
    }

    @Override
    public void close() {
        producers.close();
        client.abort();
        braid.close();
    }

    /** The last three headers are the table, the partition and the sequence number. */
    private void place(ConsumerRecord<?, ?> record, Delivery delivery) {
        Header[] headers = record.headers().toArray();
        int table = 0;
        while (!Arrays.equals(tables[table], headers[headers.length - 3].value())) {
            table++;
        }
        delivery.log = logs().of(table, (int) numberIn(headers[headers.length - 2]));
        delivery.sequence = numberIn(headers[headers.length - 1]);
    }

    private static long numberIn(Header header) {
        long number = 0;
        for (byte digit : header.value()) {
            number = number * 10 + digit - '0';
        }
        return number;
    }

    private Map<String, Object> settings(String part) {
        Map<String, Object> settings = new HashMap<>(tuning.of(part));
        settings.put("bootstrap.servers", doors);
        return settings;
    }
}
