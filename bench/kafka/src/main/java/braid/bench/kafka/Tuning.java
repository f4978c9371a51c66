package braid.bench.kafka;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** Kafka's settings for a run: those of {@code tuning.properties} that apply, and then the command line's. */
final class Tuning {
    /** What the settings are to keep low. */
    enum Goal {
        WAIT,
        CORES,
        /** The wait at the highest rates. */
        RATE,
        /** The wait, with a linger and a fetch wait that are too short for a Kafka that syncs. */
        HASTE,
        /** Producers and consumers keep all of Kafka's defaults. */
        NOTHING
    }

    /** A cluster of more brokers than this has too little memory and too few cores for each to tune them as large. */
    private static final int FEW_BROKERS = 6;

    private final Map<String, String> settings = new TreeMap<>();

    Tuning(Goal goal, boolean fsync, int brokers, Map<String, String> overrides) throws IOException {
        Properties file = new Properties();
        try (InputStream in = requireNonNull(Tuning.class.getResourceAsStream("tuning.properties"))) {
            file.load(in);
        }
        String size = brokers <= FEW_BROKERS ? "few" : "many";
        String name = goal.name().toLowerCase(Locale.ROOT);
        String aim = size + "-" + name;
        String sync = fsync ? "fsync" : "nofsync";
        Map<String, String> all = new TreeMap<>();
        file.stringPropertyNames().forEach(key -> all.put(key, file.getProperty(key)));
        for (String section : List.of("all", sync, size, aim, aim + "-" + sync, name)) {
            settings.putAll(under(section, all));
        }
        if (goal == Goal.NOTHING) {
            settings.keySet().removeIf(key -> key.startsWith("producer.") || key.startsWith("consumer."));
        }
        settings.putAll(overrides);
    }

    /** Returns the settings of {@code broker}, {@code topic}, {@code producer} or {@code consumer}. */
    Map<String, String> of(String part) {
        return under(part, settings);
    }

    List<String> brokerJavaOptions() {
        List<String> options = new ArrayList<>();
        of("java")
                .values()
                .forEach(words -> options.addAll(List.of(words.strip().split("\\s+", -1))));
        return options;
    }

    @Override
    public String toString() {
        return settings.toString();
    }

    private static Map<String, String> under(String prefix, Map<String, String> all) {
        Map<String, String> part = new TreeMap<>();
        all.forEach((name, value) -> {
            if (name.startsWith(prefix + ".")) {
                part.put(name.substring(prefix.length() + 1), value);
            }
        });
        return part;
    }
}
