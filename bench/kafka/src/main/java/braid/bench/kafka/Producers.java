package braid.bench.kafka;

import braid.bench.system.BenchWrite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** The producers of a run's writers. Thread-safe. */
final class Producers implements AutoCloseable {
    /** A producer compresses on the caller's thread, and wakes its own for each new batch. */
    static final double WRITES_PER_THREAD = 40_000;

    private final List<KafkaProducer<byte[], byte[]>> all = new ArrayList<>();

    /** Starts a producer that has looked up its topics, so that its first write need not wait for that. */
    synchronized KafkaProducer<byte[], byte[]> start(Map<String, Object> settings, List<String> topics) {
        var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        all.add(producer);
        topics.forEach(producer::partitionsFor);
        return producer;
    }

    /** Returns a write as a record. Without a partition, the producer chooses one. */
    static ProducerRecord<byte[], byte[]> recordOf(BenchWrite write, String topic, @Nullable Integer partition) {
        var record = new ProducerRecord<>(topic, partition, write.key(), write.isDelete() ? null : write.body());
        if (write.isDelete()) {
            record.headers().add(BenchWrite.ID_HEADER, write.body());
        }
        return record;
    }

    @Override
    public synchronized void close() {
        all.forEach(producer -> producer.close(Duration.ZERO));
    }
}
