package braid.audit.drive;

import static java.util.Objects.requireNonNull;

import braid.audit.record.Event.Got;
import braid.audit.record.Event.Stream;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A record as either Kafka client has consumed it. */
record KafkaRecord(
        int partition,
        long offset,
        long timestamp,
        String key,
        @Nullable String value,
        Map<String, String> headers) {
    Got gotBy(String reader, long at) {
        return new Got(
                at,
                reader,
                Stream.ofTopic(partition),
                Scene.content(header(Scene.ID_HEADER), header("braid.table"), key, value),
                Integer.parseInt(header("braid.partition")),
                Long.parseLong(header("braid.sequence")),
                timestamp,
                "",
                offset);
    }

    private String header(String name) {
        return requireNonNull(headers.get(name), name);
    }
}
