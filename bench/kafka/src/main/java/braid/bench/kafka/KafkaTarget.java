package braid.bench.kafka;

import braid.bench.system.Assignment;
import braid.bench.system.Logs;
import braid.bench.system.Processes;
import braid.bench.system.Receiver;
import braid.bench.system.Sender;
import braid.bench.system.Target;
import braid.bench.workload.Workload;
import braid.bench.workload.WorkloadEvent;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicExistsException;
import org.jspecify.annotations.Nullable;

/** One topic, into which every change is copied. Each of the tables' partitions goes whole to one of the topic's. */
final class KafkaTarget implements Target, Logs {
    private static final String TOPIC = "changes";
    private static final int REPLICAS = 3;
    private static final long START_NANOS = Duration.ofMinutes(2).toNanos();

    /** Kafka's brokers, or Braid's frontends. */
    record Cluster(String name, @Nullable Processes brokers, String servers, Map<String, String> topicSettings) {}

    private final Workload workload;
    private final Cluster cluster;
    private final Tuning tuning;
    private final Producers producers = new Producers();

    KafkaTarget(Workload workload, Cluster cluster, Tuning tuning) throws InterruptedException, ExecutionException {
        this.workload = workload;
        this.cluster = cluster;
        this.tuning = tuning;
        try (Admin admin = Admin.create(settings("admin"))) {
            if (cluster.brokers != null) {
                awaitBrokers(admin, cluster.brokers);
            }
            Map<String, String> settings = new HashMap<>(cluster.topicSettings);
            settings.put("retention.ms", Long.toString(Math.round(workload.retention() * 1000)));
            NewTopic topic = new NewTopic(TOPIC, workload.streams(), (short) REPLICAS);
            admin.createTopics(List.of(topic.configs(settings))).all().get();
        } catch (ExecutionException failure) {
            if (!(failure.getCause() instanceof TopicExistsException)) { // Another generator was first.
                throw failure;
            }
        }
    }

    /** Refuses what one topic on local brokers cannot do. */
    static void validate(Workload workload) {
        require(workload.nodes() >= REPLICAS, "fewer than " + REPLICAS + " nodes");
        workload.teams().forEach(set -> require(set.feed().isMain(), "a team with a feed of its own"));
        for (WorkloadEvent event : workload.events()) {
            require(List.of("kill", "restart", "pause").contains(event.name()), "the event " + event.name());
        }
    }

    @Override
    public String description() {
        return cluster.name + " " + tuning;
    }

    @Override
    public double writesPerThread() {
        return Producers.WRITES_PER_THREAD;
    }

    @Override
    public boolean hasThreadForEachWorker() {
        return true;
    }

    @Override
    public Logs logs() {
        return this;
    }

    @Override
    public int count() {
        return workload.streams();
    }

    @Override
    public int of(int table, int partition) {
        return partition % workload.streams();
    }

    @Override
    public String name(int log) {
        return TOPIC + "-" + log;
    }

    @Override
    public Sender sender(int writer) {
        var producer = producers.start(settings("producer"), List.of(TOPIC));
        return (write, receipt) -> {
            var record = Producers.recordOf(write, TOPIC, of(write.table(), write.partition()));
            var unused = producer.send(record, (saved, failure) -> {
                if (failure == null) {
                    receipt.onSaved(saved.partition(), saved.offset() + 1);
                } else {
                    receipt.onFailed(failure);
                }
            });
            return true;
        };
    }

    @Override
    public Reading read(Assignment assignment, Receiver receiver) {
        List<TopicPartition> partitions = ConsumerThread.partitionsOf(assignment, TOPIC, workload.streams());
        if (partitions.isEmpty()) {
            return () -> {};
        }
        Map<String, Object> settings = settings("consumer");
        settings.put("auto.offset.reset", "none");
        ConsumerThread worker = new ConsumerThread(settings, partitions, assignment, receiver, (record, delivery) -> {
            delivery.log = record.partition();
            delivery.sequence = record.offset() + 1;
        });
        worker.start();
        return worker;
    }

    @Override
    public Optional<Processes> processes() {
        return Optional.ofNullable(cluster.brokers);
    }

    @Override
    public void close() {
        producers.close();
    }

    private Map<String, Object> settings(String part) {
        Map<String, Object> settings = new HashMap<>(tuning.of(part));
        settings.put("bootstrap.servers", cluster.servers);
        return settings;
    }

    private static void awaitBrokers(Admin admin, Processes brokers) throws InterruptedException, ExecutionException {
        long start = System.nanoTime();
        while (admin.describeCluster().nodes().get().size() < brokers.count()) {
            Optional<String> crash = brokers.findCrash();
            if (crash.isPresent() || System.nanoTime() - start > START_NANOS) {
                throw new BraidException(ErrorCode.TIMED_OUT, crash.orElse("Not all brokers have started."));
            }
            Thread.sleep(200);
        }
    }

    private static void require(boolean condition, String what) {
        if (!condition) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, "A run against Kafka cannot have " + what + ".");
        }
    }
}
