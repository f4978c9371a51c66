import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Prints how many records of each partition of 'orders' a poll gave. Arguments: servers, milliseconds of work after each, polls. */
public class SlowConsumer {
    public static void main(String[] args) throws Exception {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers", args[0], "group.id", "loader", "auto.offset.reset", "earliest", "max.poll.records", "100000");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of("orders"));
            for (int polls = 0; polls < Integer.parseInt(args[2]); polls++) {
                int[] counts = new int[consumer.partitionsFor("orders").size()];
                consumer.poll(Duration.ofSeconds(30)).forEach(record -> counts[record.partition()]++);
                System.out.println("poll " + Arrays.toString(counts));
                Thread.sleep(Long.parseLong(args[1]));
            }
        }
    }
}
