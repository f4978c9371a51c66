package braid.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.client.Scan;
import braid.model.ChangeFormat;
import braid.model.Header;
import braid.model.Stamps;
import braid.wire.Bytes;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes a change as one JSON object with no line break. Text stays text; other bytes go in base64 under another name,
 * so that the two are never confused.
 */
public final class ChangeWriter {
    private static final DateTimeFormatter RFC_3339 =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);

    private final JsonGenerator json;
    private final CharsetDecoder decoder = UTF_8.newDecoder();
    private final CharBuffer decoded = CharBuffer.allocate(1024);
    private long millis = -1;
    private SerializableString time = new SerializedString("");

    public ChangeWriter(OutputStream out) throws IOException {
        json = Json.FACTORY.createGenerator(out);
    }

    /** Returns the generator, for what goes between the changes, and to flush. */
    public JsonGenerator generator() {
        return json;
    }

    public void write(Scan change, int stream, String cursor) throws IOException {
        ChangeFormat bytes = change.bytes();
        Bytes value = bytes.value();
        json.writeStartObject();
        json.writeStringField("table", change.table().name());
        json.writeNumberField("partition", change.partition());
        json.writeNumberField("sequence", change.sequence());
        json.writeNumberField("stream", stream);
        json.writeStringField("op", value == null ? "delete" : "put");
        writeBytes("key", "key_base64", bytes.key());
        if (value == null) {
            json.writeNullField("value");
        } else {
            writeBytes("value", "value_base64", value);
        }
        writeHeaders(bytes.headers());
        json.writeFieldName("time");
        json.writeString(timeOf(change.stamp()));
        json.writeStringField("cursor", cursor);
        json.writeEndObject();
    }

    /** Returns a stamp's time in RFC 3339, with milliseconds. */
    public static String time(long stamp) {
        return RFC_3339.format(Stamps.toInstant(stamp));
    }

    /** Returns whether bytes are well-formed UTF-8. */
    public boolean isText(Bytes bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes.array(), bytes.offset(), bytes.length());
        decoder.reset();
        CoderResult result;
        do {
            result = decoder.decode(in, decoded.clear(), true);
        } while (result.isOverflow());
        return !result.isError();
    }

    private void writeBytes(String textName, String binaryName, Bytes bytes) throws IOException {
        if (isText(bytes)) {
            json.writeFieldName(textName);
            json.writeUTF8String(bytes.array(), bytes.offset(), bytes.length());
        } else {
            json.writeFieldName(binaryName);
            json.writeBinary(bytes.array(), bytes.offset(), bytes.length());
        }
    }

    /** Writes an object in which a name that repeats has a list of its values. */
    private void writeHeaders(List<Header> headers) throws IOException {
        json.writeObjectFieldStart("headers");
        if (!headers.isEmpty()) {
            Map<String, List<Bytes>> byName = new LinkedHashMap<>();
            headers.forEach(header -> byName.computeIfAbsent(header.name(), name -> new ArrayList<>())
                    .add(header.value()));
            for (Map.Entry<String, List<Bytes>> named : byName.entrySet()) {
                json.writeFieldName(named.getKey());
                writeHeaderValues(named.getValue());
            }
        }
        json.writeEndObject();
    }

    private void writeHeaderValues(List<Bytes> values) throws IOException {
        if (values.size() > 1) {
            json.writeStartArray();
        }
        for (Bytes value : values) {
            if (isText(value)) {
                json.writeUTF8String(value.array(), value.offset(), value.length());
            } else {
                json.writeStartObject();
                json.writeBinaryField("base64", value.copy());
                json.writeEndObject();
            }
        }
        if (values.size() > 1) {
            json.writeEndArray();
        }
    }

    /** Does the same as {@link #time}, once for a run of changes in one millisecond. */
    public SerializableString timeOf(long stamp) {
        if (Stamps.toMillis(stamp) != millis) {
            millis = Stamps.toMillis(stamp);
            time = new SerializedString(time(stamp));
        }
        return time;
    }
}
