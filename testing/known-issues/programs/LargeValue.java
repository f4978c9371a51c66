import java.util.Map;
import java.util.concurrent.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/** Sends a value that is too large and then a small one, and prints whether that was answered. Arguments: servers, whether to pause between. */
public class LargeValue {
    public static void main(String[] args) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", args[0], "max.request.size", "2000000");
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        producer.send(new ProducerRecord<>("orders", "first", "v")).get();
        try {
            for (int round = 0; round < 20; round++) { // Whether the two share a batch is a matter of timing.
                producer.send(new ProducerRecord<>("orders", "large", "x".repeat(1_100_000)));
                Thread.sleep(Boolean.parseBoolean(args[1]) ? 500 : 0);
                var answer = new CompletableFuture<>(); // The client's own future overflows the stack as the batch is split again and again.
                producer.send(new ProducerRecord<>("orders", "small", "v"), (saved, refusal) -> {
                    var unused = refusal == null ? answer.complete(saved) : answer.completeExceptionally(refusal);
                });
                answer.get(20, TimeUnit.SECONDS);
            }
            System.out.println("outcome: every small record was saved");
        } catch (TimeoutException silence) {
            System.out.println("outcome: a small record had no answer in 20 s");
        } catch (ExecutionException refusal) {
            System.out.println("outcome: a small record was refused with " + refusal.getCause());
        }
        Runtime.getRuntime().halt(0);
    }
}
