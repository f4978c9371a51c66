package braid.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** {@code produce|consume SERVERS TOPIC [GROUP_PROTOCOL]}, with the lines that {@link StockClient} describes. */
public final class JavaClient {
    private JavaClient() {}

    public static void main(String[] arguments) {
        if (arguments[0].equals("produce")) {
            produce(arguments[1], arguments[2]);
        } else {
            consume(arguments[1], arguments[2], arguments.length > 3 ? arguments[3] : "classic");
        }
    }

    private static void produce(String servers, String topic) {
        try (var producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", servers), new StringSerializer(), new StringSerializer())) {
            new BufferedReader(new InputStreamReader(System.in, UTF_8)).lines().forEach(line -> {
                String[] fields = line.split(" ", -1);
                var unused = producer.send(new ProducerRecord<>(topic, fields[0], fields[1]), (saved, failure) -> {
                    if (failure != null) {
                        System.err.println(failure);
                        Runtime.getRuntime().halt(1);
                    }
                });
            });
        }
    }

    private static void consume(String servers, String topic, String protocol) {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                servers,
                "group.id",
                topic,
                "auto.offset.reset",
                "earliest",
                "group.protocol",
                protocol);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(topic));
            while (true) {
                for (var each : consumer.poll(Duration.ofSeconds(1))) {
                    System.out.println(each.partition() + " " + each.offset() + " " + each.key() + " " + each.value());
                }
            }
        }
    }
}
