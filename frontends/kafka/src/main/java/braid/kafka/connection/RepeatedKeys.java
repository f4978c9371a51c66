package braid.kafka.connection;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.CompactArrayOf;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a request in which a list repeats one key many times, before Kafka's classes read it. They put some lists into hash tables,
 * by their elements' first fields, and those take cubic time to grow: 4,000 equal keys would hold up all Kafka clients for a minute.
 */
public final class RepeatedKeys {
    private static final int MAX_REPEATS = 32;

    private final RequestReader in;

    /** A write's only such list is its topics, and most have too few to be worth a look. */
    private final boolean isWrite;

    private boolean found;

    private RepeatedKeys(ByteBuffer body, boolean isWrite) {
        this.in = new RequestReader(body.duplicate());
        this.isWrite = isWrite;
    }

    public static void requireNone(ApiMessage request, short version, ByteBuffer body) {
        Schema[] schemas = schemasOf(request);
        if (schemas.length > 0
                && new RepeatedKeys(body, request instanceof ProduceRequestData).areIn(schemas[version])) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE, "A list in a request may name the same thing " + MAX_REPEATS + " times.");
        }
    }

    /** Only these have such tables, in the request or in a reply that follows it element by element. */
    private static Schema[] schemasOf(ApiMessage request) {
        if (request instanceof ProduceRequestData) {
            return ProduceRequestData.SCHEMAS;
        } else if (request instanceof JoinGroupRequestData) {
            return JoinGroupRequestData.SCHEMAS;
        } else if (request instanceof CreateTopicsRequestData) {
            return CreateTopicsRequestData.SCHEMAS;
        }
        return request instanceof OffsetDeleteRequestData ? OffsetDeleteRequestData.SCHEMAS : new Schema[0];
    }

    private boolean areIn(Schema request) {
        try {
            var unused = pass(request, 0);
        } catch (RuntimeException malformed) {
            // The real parser gets no further, and says what is wrong.
        }
        return found;
    }

    /** Reads past a value, and returns its key. */
    private @Nullable Object pass(Type type, int depth) {
        if (type instanceof Schema schema) {
            Object key = null;
            for (int i = 0; i < schema.numFields(); i++) {
                Type field = schema.get(i).def.type;
                Object value = pass(field, depth);
                key = i == 0 ? value : key;
                if (found || (isWrite && depth == 0 && field.isArray())) {
                    break;
                }
            }
            return key;
        } else if (type instanceof TaggedFields) {
            for (int left = in.readUnsignedVarint(); left > 0; left--) {
                in.readUnsignedVarint();
                in.readByteBuffer(in.readUnsignedVarint());
            }
            return null;
        } else if (type.isArray()) {
            passList(type, depth);
            return null;
        }
        return type.read(in.buffer());
    }

    private void passList(Type list, int depth) {
        int length = list instanceof CompactArrayOf ? in.readUnsignedVarint() - 1 : in.readInt();
        if (isWrite && depth == 0 && length <= MAX_REPEATS) {
            return;
        }
        if (length > in.remaining()) {
            throw new IllegalArgumentException("The list is too long");
        }
        Type element = list.arrayElementType().orElseThrow();
        boolean hasKeys = element instanceof Schema && !(isWrite && depth > 0);
        Map<Integer, Integer> counts = new HashMap<>();
        for (int i = 0; i < length && !found; i++) {
            Object key = pass(element, depth + 1);
            found |= hasKeys && counts.merge(Objects.hashCode(key), 1, Integer::sum) > MAX_REPEATS;
        }
    }
}
