package braid.kafka;

import java.util.Locale;
import java.util.Set;

/** Knows librdkafka under the names of the programs that are built on it. Nothing but its greeting tells it from other clients. */
final class Librdkafka {
    private static final Set<String> PROGRAMS = Set.of("clickhouse", "karafka", "waterdrop");

    private Librdkafka() {}

    static boolean isNamedBy(String software, String version) {
        String name = software.toLowerCase(Locale.ROOT);
        return name.contains("rdkafka")
                || version.contains("rdkafka")
                || name.startsWith("confluent-kafka-")
                || PROGRAMS.contains(name);
    }
}
