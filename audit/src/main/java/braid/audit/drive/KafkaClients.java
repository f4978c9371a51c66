package braid.audit.drive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import braid.audit.drive.Scene.Origin;
import braid.audit.drive.Scene.Write;
import braid.audit.record.Event;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Stream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** The stock Kafka client. Only its timeouts are changed, so that it gives up a silent node soon and a write never. */
final class KafkaClients {
    private final Scene scene;
    /** For each partition, the offset that the follower has reached. */
    private final AtomicLongArray ends = new AtomicLongArray(Scene.FIRST_STREAMS);

    KafkaClients(Scene scene) {
        this.scene = scene;
    }

    void write(String name, Random random) {
        Map<String, Object> settings = settings(scene.login, scene.kafkaServers(), name);
        settings.put("delivery.timeout.ms", Integer.MAX_VALUE);
        settings.put("max.block.ms", Integer.MAX_VALUE);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            while (scene.writing) {
                for (int i = random.nextInt(6); i > 0; i--) {
                    Write write = scene.newWrite(name, scene.tables.get(random.nextInt(2)), random);
                    var record = new ProducerRecord<>(write.table(), write.key(), write.value());
                    record.headers()
                            .add(Scene.ID_HEADER, Integer.toString(write.id()).getBytes(UTF_8));
                    var unused = producer.send(record, (metadata, failure) -> {
                        if (failure == null) {
                            scene.acknowledged(write, Event.UNKNOWN, Event.UNKNOWN);
                        } else {
                            scene.trouble(name, "write " + write.id() + " failed: " + failure);
                        }
                    });
                }
                Scene.sleep(15);
            }
        }
    }

    void follow() {
        String name = scene.open("kafka", Role.FOLLOWER);
        try (var consumer = fromBeginning(scene.feed, name)) {
            while (scene.reading) {
                for (var record : consumer.poll(NativeClients.POLL)) {
                    record(name, record);
                    ends.set(record.partition(), record.offset() + 1);
                }
            }
        }
    }

    /** Reads a table from its start, while more is to come. */
    void tally(String table, Tally tally, BooleanSupplier more) {
        try (var consumer = fromBeginning(table, table)) {
            while (more.getAsBoolean()) {
                consumer.poll(NativeClients.POLL).forEach(record -> tally.add(record.key(), record.value()));
            }
        }
    }

    private KafkaConsumer<String, String> fromBeginning(String topic, String name) {
        var consumer = consumer(settings(scene.login, scene.kafkaServers(), name));
        List<TopicPartition> all = IntStream.range(0, Scene.FIRST_STREAMS)
                .mapToObj(number -> new TopicPartition(topic, number))
                .toList();
        consumer.assign(all);
        consumer.seekToBeginning(all);
        return consumer;
    }

    /** Runs one member of a group after another. */
    void work(String name, Random random) {
        while (scene.reading) {
            Map<String, Object> settings = settings(scene.login, scene.kafkaServers(), name + random.nextInt(1000));
            settings.put("group.id", scene.feed + "-" + name);
            settings.put("auto.offset.reset", "earliest");
            settings.put("auto.commit.interval.ms", 500);
            settings.put("session.timeout.ms", 6_000);
            settings.put("heartbeat.interval.ms", 500);
            var consumer = consumer(settings);
            consumer.subscribe(List.of(scene.feed));
            long end = scene.now() + 10_000 + random.nextInt(20_000);
            while (scene.reading && (scene.now() < end || !scene.writing)) {
                consumer.poll(NativeClients.POLL).forEach(record -> record(name, record));
            }
            consumer.close(CloseOptions.timeout(Scene.TIMEOUT));
        }
    }

    /** Reads a little, from an earlier offset, a time or either end. A new client id leads to another node. */
    void sample(Random random) {
        while (scene.writing) {
            TopicPartition partition = new TopicPartition(scene.feed, random.nextInt(Scene.FIRST_STREAMS));
            var consumer =
                    consumer(settings(scene.login, scene.anyNode(random).kafka(), "sample" + random.nextInt(1000)));
            consumer.assign(List.of(partition));
            long end = ends.get(partition.partition());
            Origin origin =
                    scene.anyOrigin(random, Long.toString(random.nextBoolean() ? end : random.nextLong(end + 1)));
            long askedAt = scene.now();
            try {
                if (seek(consumer, partition, origin)) {
                    String name = scene.openShort("kafka", askedAt, origin);
                    consumer.poll(Duration.ofSeconds(1)).forEach(record -> record(name, record));
                }
            } catch (TimeoutException unreachable) {
                // Waiting is an allowed answer in a failure.
            } finally {
                consumer.close(CloseOptions.timeout(Duration.ZERO));
            }
            Scene.sleep(200);
        }
    }

    /** Fixes the consumer's position, unless it asks for a time after the last change. */
    private static boolean seek(KafkaConsumer<?, ?> consumer, TopicPartition partition, Origin origin) {
        if (origin.role() == Role.LATEST) {
            consumer.seekToEnd(List.of(partition));
        } else if (origin.role() == Role.EARLIEST) {
            consumer.seekToBeginning(List.of(partition));
        } else if (origin.role() == Role.RESUMED) {
            consumer.seek(partition, Long.parseLong(origin.from()));
        } else {
            var found = consumer.offsetsForTimes(Map.of(partition, origin.time().toEpochMilli()), Scene.TIMEOUT)
                    .get(partition);
            if (found == null) {
                return false;
            }
            consumer.seek(partition, found.offset());
        }
        consumer.position(partition, Scene.TIMEOUT);
        return true;
    }

    private void record(String reader, ConsumerRecord<String, String> record) {
        scene.got(new Got(
                scene.now(),
                reader,
                Stream.ofTopic(record.partition()),
                Scene.content(
                        header(record, Scene.ID_HEADER), header(record, "braid.table"), record.key(), record.value()),
                Integer.parseInt(header(record, "braid.partition")),
                Long.parseLong(header(record, "braid.sequence")),
                record.timestamp(),
                "",
                record.offset()));
    }

    private static String header(ConsumerRecord<?, ?> record, String name) {
        return new String(
                requireNonNull(record.headers().lastHeader(name), name).value(), UTF_8);
    }

    static KafkaConsumer<String, String> consumer(Map<String, Object> settings) {
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    static Map<String, Object> settings(Login login, String servers, String id) {
        int timeout = (int) Scene.TIMEOUT.toMillis();
        Map<String, Object> settings = new HashMap<>(Map.of(
                "bootstrap.servers", servers,
                "client.id", id,
                "request.timeout.ms", timeout,
                "socket.connection.setup.timeout.ms", timeout,
                "socket.connection.setup.timeout.max.ms", timeout));
        settings.putAll(login.kafkaSettings());
        return settings;
    }
}
