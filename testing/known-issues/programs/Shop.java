import java.time.Duration;
import java.util.*;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.kstream.*;
import org.apache.kafka.streams.state.*;

/** Kafka Streams with its changelogs off, from 'sales' to 'results'. Arguments: servers, folder of its state. */
public class Shop {
    public static void main(String[] args) {
        StreamsBuilder builder = new StreamsBuilder();
        KStream<String, String> sales = builder.stream("sales");
        
            sales.groupByKey()
                    .windowedBy(TimeWindows.ofSizeAndGrace(Duration.ofMinutes(1), Duration.ofMinutes(10)))
                    .count(Materialized.<String, Long, WindowStore<Bytes, byte[]>>as("windows").withLoggingDisabled())
                    .toStream((window, count) -> window.key() + "@" + window.window().start())
                    .mapValues(count -> "" + count)
                    .to("results");
        
        Properties settings = new Properties();
        settings.putAll(Map.of(
                "application.id", "shop",
                "bootstrap.servers", args[0],
                "state.dir", args[1],
                "default.key.serde", Serdes.StringSerde.class,
                "default.value.serde", Serdes.StringSerde.class,
                "commit.interval.ms", "1000"));
        new KafkaStreams(builder.build(settings), settings).start();
    }
}
