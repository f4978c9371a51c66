package braid.audit.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.audit.drive.Scene.Origin;
import braid.audit.drive.Scene.Write;
import braid.audit.record.Event;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Stream;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Kafka's Java client. Only its timeouts are changed, so that it gives up a silent node soon and a write never. */
final class KafkaClients {
    static final Map<String, Object> GROUP_SETTINGS = Map.of(
            "auto.offset.reset", "earliest",
            "auto.commit.interval.ms", 500,
            "session.timeout.ms", 6_000,
            "heartbeat.interval.ms", 500);

    private final Scene scene;

    KafkaClients(Scene scene) {
        this.scene = scene;
    }

    /** Writes as one producer, until that meets a fatal error. */
    void write(String name, Random random) {
        Map<String, Object> settings = settings(scene.login, scene.kafkaServers(), name);
        settings.put("delivery.timeout.ms", Integer.MAX_VALUE);
        settings.put("max.block.ms", Integer.MAX_VALUE);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            while (scene.writing) {
                for (int i = random.nextInt(6); i > 0; i--) {
                    Write write = scene.newWrite(name, scene.tables.get(random.nextInt(2)), random);
                    try {
                        send(producer, write);
                    } catch (KafkaException fatal) {
                        scene.failed(write.id(), fatal + " " + fatal.getCause());
                        return;
                    }
                }
                Scene.sleep(15);
            }
        }
    }

    private void send(KafkaProducer<String, String> producer, Write write) {
        var record = new ProducerRecord<>(write.table(), null, write.timestamp(), write.key(), write.value());
        record.headers().add(Scene.ID_HEADER, Integer.toString(write.id()).getBytes(UTF_8));
        var unused = producer.send(record, (metadata, failure) -> {
            if (failure == null) {
                scene.acknowledged(write.id(), Event.UNKNOWN, Event.UNKNOWN);
            } else {
                scene.failed(write.id(), failure.toString());
            }
        });
    }

    /** Has this process load the client's classes, which takes seconds once the other clients are starting too. */
    void warmUp() {
        try (var consumer = fromBeginning(scene.feed, "warm-up")) {
            consumer.endOffsets(consumer.assignment());
            consumer.poll(NativeClients.POLL);
        }
    }

    void follow(String name) {
        try (var consumer = fromBeginning(scene.feed, name)) {
            while (scene.reading) {
                for (var record : consumer.poll(NativeClients.POLL)) {
                    record(name, record);
                    scene.offsets.keep(
                            Stream.ofTopic(record.partition()), Long.toString(record.offset() + 1), record.timestamp());
                }
            }
        }
    }

    /** Reads a table from its start, while more is to come. */
    void tally(String table, KeyOrderChecksum tally, BooleanSupplier more) {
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
        while (scene.isReading(name)) {
            Map<String, Object> settings = settings(scene.login, scene.kafkaServers(), name + random.nextInt(1000));
            settings.put("group.id", scene.feed + "-" + name);
            settings.putAll(GROUP_SETTINGS);
            var consumer = consumer(settings);
            try {
                consumer.subscribe(List.of(scene.feed));
                long end = scene.now() + 10_000 + random.nextInt(20_000);
                while (scene.isReading(name) && (scene.now() < end || !scene.writing)) {
                    consumer.poll(NativeClients.POLL).forEach(record -> record(name, record));
                }
            } catch (KafkaException error) {
                // In the answer to a join, the client gives this code no class of its own.
                boolean refused =
                        String.valueOf(error.getMessage()).endsWith(Errors.TOPIC_AUTHORIZATION_FAILED.message());
                throw refused ? new FinalError(Event.JOIN_REFUSAL, error.toString()) : error;
            } finally {
                consumer.close(CloseOptions.timeout(Scene.TIMEOUT));
            }
        }
    }

    /** Reads a little, from an earlier offset, a time or either end. A new client id leads to another node. */
    void sample(Stream stream, Origin origin, Random random) throws IOException, InterruptedException {
        TopicPartition partition = new TopicPartition(scene.feed, stream.number());
        var consumer = consumer(settings(scene.login, scene.anyNode(random).kafka(), "sample" + random.nextInt(1000)));
        consumer.assign(List.of(partition));
        ShortRead read = new ShortRead(scene, "kafka", stream, origin);
        read.run(() -> {
            try {
                if (seek(consumer, partition, origin)) {
                    read.opened();
                    consumer.poll(Duration.ofSeconds(1)).forEach(record -> record(read.name, record));
                }
            } catch (TimeoutException unreachable) {
                // Waiting is an allowed answer in a failure.
            } finally {
                consumer.close(CloseOptions.timeout(Duration.ZERO));
            }
        });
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
        Map<String, String> headers = new HashMap<>();
        record.headers().forEach(header -> headers.put(header.key(), new String(header.value(), UTF_8)));
        scene.got(new KafkaRecord(
                        record.partition(), record.offset(), record.timestamp(), record.key(), record.value(), headers)
                .gotBy(reader, scene.now()));
    }

    static KafkaConsumer<String, String> consumer(Map<String, Object> settings) {
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    static Map<String, Object> settings(AuditLogin login, String servers, String id) {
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
