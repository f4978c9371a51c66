package braid.bench.kafka;

import braid.bench.system.Assignment;
import braid.bench.system.BenchWrite;
import braid.bench.system.DeliveredBatch;
import braid.bench.system.Delivery;
import braid.bench.system.Receiver;
import braid.bench.system.Target;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** One worker: a consumer with assigned partitions and no group, which takes keys and values without copying them. */
final class ConsumerThread implements Target.Reading {
    private static final Duration POLL = Duration.ofSeconds(1);

    private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
    private final Receiver receiver;

    /** Fills in the log and the sequence number. */
    private final BiConsumer<ConsumerRecord<?, ?>, Delivery> placer;

    private volatile boolean closed;

    ConsumerThread(
            Map<String, Object> settings,
            List<TopicPartition> partitions,
            Assignment assignment,
            Receiver receiver,
            BiConsumer<ConsumerRecord<?, ?>, Delivery> placer) {
        this.placer = placer;
        this.receiver = receiver;
        consumer = new KafkaConsumer<>(settings, new ByteBufferDeserializer(), new ByteBufferDeserializer());
        consumer.assign(partitions);
        for (TopicPartition partition : partitions) {
            byte[] cursor = assignment.cursors().get(partition.partition());
            consumer.seek(
                    partition, cursor == null ? 0 : ByteBuffer.wrap(cursor).getLong());
        }
    }

    static List<TopicPartition> partitionsOf(Assignment assignment, String topic, int partitions) {
        return IntStream.range(0, partitions)
                .filter(assignment::includes)
                .mapToObj(partition -> new TopicPartition(topic, partition))
                .toList();
    }

    void start() {
        Thread thread = new Thread(this::run, "consumer");
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public void close() {
        closed = true;
        consumer.wakeup();
    }

    private void run() {
        try (consumer) {
            while (!closed) {
                ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(POLL);
                for (TopicPartition partition : records.partitions()) {
                    Records batch = new Records(partition.partition(), records.records(partition));
                    while (!receiver.take(batch)) {
                        Thread.sleep(Receiver.RETRY_MILLIS);
                    }
                }
            }
        } catch (WakeupException | InterruptedException dropped) {
            // That is how close() ends a poll.
        } catch (OffsetOutOfRangeException e) {
            receiver.onExpired(log -> e.partitions().stream().anyMatch(partition -> partition.partition() == log));
        } catch (RuntimeException | Error e) {
            receiver.onFailed(e);
        }
    }

    private final class Records implements DeliveredBatch {
        private final int partition;
        private final List<ConsumerRecord<ByteBuffer, ByteBuffer>> records;
        private int taken;

        Records(int partition, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
            this.partition = partition;
            this.records = records;
        }

        @Override
        public int stream() {
            return partition;
        }

        @Override
        public boolean next(Delivery window) {
            if (taken == records.size()) {
                return false;
            }
            ConsumerRecord<ByteBuffer, ByteBuffer> record = records.get(taken++);
            ByteBuffer key = record.key();
            ByteBuffer body = record.value();
            placer.accept(record, window);
            window.isDelete = body == null;
            if (body == null) {
                body = ByteBuffer.wrap(
                        record.headers().lastHeader(BenchWrite.ID_HEADER).value());
            }
            window.setKey(key.array(), key.arrayOffset() + key.position(), key.remaining());
            window.setBody(body.array(), body.arrayOffset() + body.position(), body.remaining());
            return true;
        }

        @Override
        public byte[] cursor() {
            return ByteBuffer.allocate(Long.BYTES)
                    .putLong(records.get(taken - 1).offset() + 1)
                    .array();
        }
    }
}
