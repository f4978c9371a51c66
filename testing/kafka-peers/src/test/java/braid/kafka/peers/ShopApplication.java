package braid.kafka.peers;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.kstream.TimeWindows;

/** A program of Kafka Streams with every common kind of state, in its default stores. It takes the servers and a folder. */
final class ShopApplication {
    static final String ID = "shop";
    static final List<String> RESULTS = List.of("counts", "windows", "revenues", "labels", "paid");

    private ShopApplication() {}

    /** An order and its payment have a customer as their key, and a product and a number as their value. */
    public static void main(String[] arguments) {
        StreamsBuilder builder = new StreamsBuilder();
        KStream<String, String> orders = builder.stream("orders");

        KTable<String, Long> counts =
                orders.groupBy((customer, order) -> productOf(order)).count();
        counts.toStream().mapValues(count -> Long.toString(count)).to("counts");
        counts.join(builder.<String, String>table("prices"), (count, price) -> count + " at " + price)
                .toStream()
                .to("revenues");
        orders.groupByKey()
                .windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofMinutes(7)))
                .count()
                .toStream()
                .map((window, count) -> KeyValue.pair(window.toString(), count.toString()))
                .to("windows");
        orders.leftJoin(
                        builder.<String, String>globalTable("names"),
                        (customer, order) -> productOf(order),
                        (order, name) -> order + " " + name)
                .selectKey((customer, label) -> label)
                .to("labels");
        orders.join(
                        builder.<String, String>stream("payments"),
                        (order, payment) -> order.equals(payment) ? order : "",
                        JoinWindows.ofTimeDifferenceAndGrace(Duration.ofSeconds(1), Duration.ofDays(1)))
                .selectKey((customer, order) -> order)
                .filter((order, same) -> !order.isEmpty())
                .to("paid");

        KafkaStreams streams = new KafkaStreams(
                builder.build(),
                new StreamsConfig(Map.of(
                        "application.id",
                        ID,
                        "bootstrap.servers",
                        arguments[0],
                        "state.dir",
                        arguments[1],
                        "default.key.serde",
                        Serdes.StringSerde.class,
                        "default.value.serde",
                        Serdes.StringSerde.class,
                        "commit.interval.ms",
                        200,
                        "repartition.purge.interval.ms",
                        1_000,
                        "heartbeat.interval.ms",
                        300,
                        "acceptable.recovery.lag",
                        Integer.MAX_VALUE)));
        streams.setStateListener((now, before) -> System.out.println("The application is " + now));
        streams.setUncaughtExceptionHandler(failure -> {
            System.out.println(Utils.stackTrace(failure));
            Runtime.getRuntime().halt(1);
            return StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
        });
        streams.start();
    }

    private static String productOf(String order) {
        return order.substring(0, order.indexOf('#'));
    }
}
