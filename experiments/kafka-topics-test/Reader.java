import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Runs a stock consumer for each argument NAME,GROUP,PROTOCOL,TOPIC..., and prints what it is given. */
public class Reader {
    public static void main(String[] args) {
        for (int i = 1; i < args.length; i++) {
            List<String> words = List.of(args[i].split(","));
            new Thread(() -> read(args[0], words)).start();
        }
    }

    static void read(String servers, List<String> words) {
        String name = words.get(0);
        Map<String, Object> settings = Map.of(
                "bootstrap.servers", servers, "client.id", name, "group.id", words.get(1), "group.protocol", words.get(2),
                "auto.offset.reset", "earliest", "metadata.max.age.ms", 3000, "request.timeout.ms", 8000);
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(words.subList(3, words.size()), new ConsumerRebalanceListener() {
            public void onPartitionsRevoked(Collection<TopicPartition> gone) {}

            public void onPartitionsAssigned(Collection<TopicPartition> given) {
                given.forEach(each -> System.out.println(name + " given " + each.topic() + " " + each.partition()));
            }
        });
        while (true) {
            try {
                StringBuilder lines = new StringBuilder();
                for (var r : consumer.poll(Duration.ofMillis(500))) {
                    lines.append(name + " record " + r.topic() + " " + r.partition() + " " + r.offset() + " " + r.key() + " " + r.value() + "\n");
                }
                System.out.print(lines);
            } catch (KafkaException failure) {
                System.out.println(name + " error " + failure);
                java.util.concurrent.locks.LockSupport.parkNanos(1_000_000_000);
            }
        }
    }
}
