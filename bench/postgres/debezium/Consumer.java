import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Reads all topics from now on, into a {@link Tally}. Each fetch is answered as soon as there is a change. */
public final class Consumer {
    public static void main(String[] arguments) throws IOException {
        Tally tally = new Tally();
        Map<String, Object> settings = Map.of(
                "bootstrap.servers", arguments[0],
                "fetch.min.bytes", 1,
                "max.poll.records", 10_000,
                "receive.buffer.bytes", -1);
        try (var kafka = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            List<TopicPartition> partitions = kafka.listTopics().values().stream()
                    .flatMap(List::stream)
                    .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
                    .toList();
            kafka.assign(partitions);
            kafka.seekToEnd(partitions);
            partitions.forEach(kafka::position);
            tally.run(() -> kafka.poll(Duration.ofMillis(100))
                    .forEach(change -> tally.take(change.topic(), change.key(), change.value())));
        }
    }
}
