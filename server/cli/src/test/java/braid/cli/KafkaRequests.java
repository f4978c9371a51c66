package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Makes requests of any API and version from Kafka's own schemas. */
final class KafkaRequests {
    private static final Map<String, List<Long>> NUMBERS_BY_FIELD = Map.of(
            "session_timeout_ms", List.of(1000L),
            "acks", List.of(-1L, 1L),
            "key_type", List.of(0L),
            "timestamp", List.of(-2L, -1L, 0L),
            "max_bytes", List.of(100_000L),
            "partition_max_bytes", List.of(100_000L),
            "generation_id_or_member_epoch", List.of(-1L, 1L),
            "resource_type", List.of(2L, 4L));

    private static final List<String> SETTINGS =
            List.of("cleanup.policy", "retention.ms", "delete.retention.ms", "min.compaction.lag.ms");

    private final Mutator mutator;
    private final String table;
    private String topic;
    private final List<String> groups;
    private JoinGroupResponseData joined = new JoinGroupResponseData();

    KafkaRequests(Mutator mutator, String topic, List<String> groups) {
        this.mutator = mutator;
        this.table = topic;
        this.topic = topic;
        this.groups = groups;
    }

    /** Has later requests come from a real member, at times. */
    void learnFrom(JoinGroupResponseData reply) {
        joined = reply;
    }

    /** Returns a request with its header. A version that Kafka's classes lack gets the body of the nearest. */
    byte[] make(ApiKeys api, short version) {
        mutator.nextRequest();
        short known = (short) Math.max(api.oldestVersion(), Math.min(version, api.latestVersion()));
        RequestHeaderData header = new RequestHeaderData()
                .setRequestApiKey(api.id)
                .setRequestApiVersion(version)
                .setClientId(mutator.text(List.of("fuzz")));
        ByteBuffer head = MessageUtil.toByteBufferAccessor(header, api.requestHeaderVersion(known))
                .buffer();
        this.topic = api == ApiKeys.DELETE_TOPICS ? "made-up" : table; // The other tests need the table.
        Struct body = structOf(api.messageType.requestSchemas()[known], 0);
        ByteBuffer whole = ByteBuffer.allocate(head.remaining() + body.sizeOf()).put(head);
        body.writeTo(whole);
        return whole.array();
    }

    private Struct structOf(Schema schema, int depth) {
        Struct struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
            boolean namesASetting = field.def.name.equals("name") && schema.get("value") != null;
            struct.set(field, namesASetting ? mutator.text(SETTINGS) : valueOf(field.def.type, field.def.name, depth));
        }
        return struct;
    }

    private @Nullable Object valueOf(Type type, String field, int depth) {
        boolean usuallyNull = field.equals("transactional_id") || field.equals("group_instance_id");
        if (type.isNullable() && mutator.isOdd() != usuallyNull) {
            return null;
        } else if (type instanceof Schema schema) {
            return structOf(schema, depth);
        } else if (type instanceof TaggedFields) {
            return new TreeMap<>(mutator.isOdd() ? Map.of(77, new RawTaggedField(77, new byte[9])) : Map.of());
        } else if (type.isArray()) {
            return Stream.generate(() -> valueOf(type.arrayElementType().orElseThrow(), field, depth + 1))
                    .limit(mutator.count(depth))
                    .toArray();
        }
        long number = mutator.number(
                field.equals("generation_id")
                        ? List.of((long) joined.generationId())
                        : NUMBERS_BY_FIELD.getOrDefault(field, List.of()));
        return switch (type.toString().replaceAll("COMPACT_|NULLABLE_", "")) {
            case "BOOLEAN" -> mutator.random.nextBoolean();
            case "INT8" -> (byte) number;
            case "INT16" -> (short) number;
            case "UINT16" -> (int) (char) number;
            case "INT32" -> (int) number;
            case "INT64" -> number;
            case "FLOAT64" -> (double) number;
            case "UUID" -> new Uuid(number, number);
            case "STRING" -> field.contains("regex") ? shortPattern() : mutator.text(textsFor(field));
            case "BYTES" ->
                damagedIfOdd(
                        field.equals("assignment")
                                ? ConsumerProtocol.serializeAssignment(
                                        new Assignment(List.of(new TopicPartition(topic, 0))))
                                : ConsumerProtocol.serializeSubscription(new Subscription(List.of(topic))));
            case "RECORDS" ->
                MemoryRecords.readableRecords(damagedIfOdd(records().buffer()));
            default -> throw new IllegalArgumentException("No values for " + type);
        };
    }

    /** Kafka's classes write no string above 32 KiB. */
    private String shortPattern() {
        String pattern = RandomPatterns.next(mutator);
        return pattern.substring(0, Math.min(pattern.length(), 10_000));
    }

    private List<String> textsFor(String field) {
        if (field.contains("member")) {
            return Arrays.asList("", joined.memberId(), joined.memberId());
        } else if (field.contains("group")) {
            return groups;
        }
        if (field.equals("value")) {
            return List.of("compact", "compact,delete", "delete", "-1", "86400000");
        }
        return field.equals("protocol_type") ? List.of("consumer") : List.of(topic, topic, topic, "made-up");
    }

    private MemoryRecords records() {
        Compression codec = Compression.of(mutator.oneOf(List.of("none", "gzip", "snappy", "lz4", "zstd")))
                .build();
        SimpleRecord record = new SimpleRecord(0, "key".getBytes(UTF_8), "value".getBytes(UTF_8));
        return mutator.random.nextBoolean()
                ? MemoryRecords.withRecords(codec, record)
                : MemoryRecords.withIdempotentRecords(
                        codec, mutator.random.nextInt(4), (short) 0, mutator.random.nextInt(3), record);
    }

    private ByteBuffer damagedIfOdd(ByteBuffer valid) {
        return ByteBuffer.wrap(mutator.damagedIfOdd(Utils.toArray(valid)));
    }
}
