package braid.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import braid.client.Scan;
import braid.model.ChangeFormat;
import braid.model.Header;
import braid.wire.Bytes;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes a change as one JSON object with no line break. Text stays text; other bytes go in base64 under another name,
 * so that the two are never confused.
 */
public final class ChangeWriter {
    private static final DateTimeFormatter RFC_3339 =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);

    private static final SerializableString TABLE = new SerializedString("table");
    private static final SerializableString PARTITION = new SerializedString("partition");
    private static final SerializableString SEQUENCE = new SerializedString("sequence");
    private static final SerializableString STREAM = new SerializedString("stream");
    private static final SerializableString OP = new SerializedString("op");
    private static final SerializableString KEY = new SerializedString("key");
    private static final SerializableString VALUE = new SerializedString("value");
    private static final SerializableString HEADERS = new SerializedString("headers");
    private static final SerializableString TIME = new SerializedString("time");
    private static final SerializableString CURSOR = new SerializedString("cursor");

    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
    private static final int NOT_TEXT = -1;
    private static final int ONLY_ASCII = 127;
    private static final int ANY_CHARACTER = 0;

    /** Shorter strings take less room than a note of their place. */
    private static final int LEFT_OUT_FROM_BYTES = 32;

    /** Hears of the strings that are written empty. */
    public interface Gaps {
        /** The content belongs so many bytes after what the output has been given. */
        void add(Bytes content, boolean isText, int unflushed);
    }

    private final JsonGenerator json;
    private final CharsetDecoder decoder = UTF_8.newDecoder();
    private final CharBuffer decoded = CharBuffer.allocate(1024);
    private @Nullable Gaps gaps;
    private long millis = -1;
    private SerializableString time = new SerializedString("");

    public ChangeWriter(OutputStream out) throws IOException {
        json = Json.FACTORY.createGenerator(out);
    }

    /** Returns the generator, for what goes between the changes, and to flush. */
    public JsonGenerator generator() {
        return json;
    }

    /** Has it leave the longer keys, values and headers of changes to {@link #writeSlice}. */
    public void leaveOutStrings(Gaps listener) {
        gaps = listener;
    }

    /** Writes the beginning of a string that was left out, from at most so many bytes, and returns the rest. */
    public static Bytes writeSlice(Bytes content, boolean isText, int mostBytes, OutputStream out) throws IOException {
        int length = Math.min(content.length(), mostBytes / 3 * 3); // Base64 then needs no padding.
        while (isText && length < content.length() && (content.array()[content.offset() + length] & 0xC0) == 0x80) {
            length--; // A character stays whole.
        }
        Bytes slice = content.slice(0, length);
        ByteArrayOutputStream quoted = new ByteArrayOutputStream();
        ChangeWriter writer = new ChangeWriter(quoted);
        writer.writeString(slice, isText ? writer.charsIn(slice) : NOT_TEXT);
        writer.json.close();
        out.write(quoted.toByteArray(), 1, quoted.size() - 2);
        return content.slice(length, content.length() - length);
    }

    public void write(Scan change, int stream, String cursor) throws IOException {
        ChangeFormat bytes = change.bytes();
        Bytes value = bytes.value();
        json.writeStartObject();
        field(TABLE).writeString(change.table().name());
        field(PARTITION).writeNumber(change.partition());
        field(SEQUENCE).writeNumber(change.sequence());
        if (stream != StreamFinder.UNKNOWN) {
            field(STREAM).writeNumber(stream);
        }
        field(OP).writeString(value == null ? "delete" : "put");
        writeBytes(KEY, "key_base64", bytes.hasKey() ? bytes.key() : null);
        writeBytes(VALUE, "value_base64", value);
        writeHeaders(bytes.headers());
        field(TIME).writeString(timeOf(change));
        if (bytes.hasTimestamp()) {
            json.writeNumberField("timestamp", bytes.timestamp());
        }
        if (change.isInSnapshot()) {
            json.writeBooleanField("snapshot", true);
        }
        field(CURSOR).writeRawUTF8String(cursor.getBytes(ISO_8859_1), 0, cursor.length()); // It has nothing to escape.
        json.writeEndObject();
    }

    /**
     * Writes a change that no reader was given, such that {@link ChangeParser} makes the same bytes of it. Headers that an object cannot
     * hold exactly, for their order, become a list of pairs.
     */
    public void writeExactly(
            @Nullable String table, int partition, long sequence, ChangeFormat change, @Nullable Salvaged salvaged)
            throws IOException {
        json.writeStartObject();
        if (salvaged != null) {
            json.writeStringField(Salvaged.FIELD, salvaged.toString());
        }
        if (table != null) {
            field(TABLE).writeString(table);
        }
        field(PARTITION).writeNumber(partition);
        field(SEQUENCE).writeNumber(sequence);
        field(OP).writeString(change.value() == null ? "delete" : "put");
        writeBytes(KEY, "key_base64", change.hasKey() ? change.key() : null);
        writeBytes(VALUE, "value_base64", change.value());
        List<Header> headers = change.headers();
        if (headers.stream().map(Header::name).distinct().count() == headers.size()) {
            writeHeaders(headers);
        } else {
            writeHeaderPairs(headers);
        }
        if (change.hasTimestamp()) {
            json.writeNumberField("timestamp", change.timestamp());
        }
        json.writeEndObject();
    }

    private void writeHeaderPairs(List<Header> headers) throws IOException {
        field(HEADERS).writeStartArray();
        for (Header header : headers) {
            json.writeStartArray();
            writeHeaderValue(Bytes.utf8(header.name()));
            writeHeaderValue(header.value());
            json.writeEndArray();
        }
        json.writeEndArray();
    }

    /** Returns a time in RFC 3339, with milliseconds. */
    public static String time(Instant time) {
        return RFC_3339.format(time);
    }

    /** Returns whether bytes are well-formed UTF-8. */
    public boolean isText(Bytes bytes) {
        return charsIn(bytes) != NOT_TEXT;
    }

    private int charsIn(Bytes bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes.array(), bytes.offset(), bytes.length());
        if (isAscii(in)) {
            return bytes.length();
        }
        decoder.reset();
        CoderResult result;
        int chars = 0;
        do {
            result = decoder.decode(in, decoded.clear(), true);
            chars += decoded.position();
        } while (result.isOverflow());
        return result.isError() ? NOT_TEXT : chars;
    }

    /** Most text is ASCII, and to find that out costs far less than decoding it. */
    private static boolean isAscii(ByteBuffer text) {
        long allBits = 0;
        int at = text.position();
        for (; at <= text.limit() - Long.BYTES; at += Long.BYTES) {
            allBits |= text.getLong(at);
        }
        for (; at < text.limit(); at++) {
            allBits |= text.get(at);
        }
        return (allBits & HIGH_BITS) == 0;
    }

    private JsonGenerator field(SerializableString name) throws IOException {
        json.writeFieldName(name);
        return json;
    }

    private void writeBytes(SerializableString textName, String binaryName, @Nullable Bytes bytes) throws IOException {
        if (bytes == null) {
            field(textName).writeNull();
            return;
        }
        int chars = charsIn(bytes);
        if (chars != NOT_TEXT) {
            json.writeFieldName(textName);
        } else {
            json.writeFieldName(binaryName);
        }
        writeString(bytes, chars);
    }

    private void writeString(Bytes bytes, int chars) throws IOException {
        if (gaps != null && bytes.length() >= LEFT_OUT_FROM_BYTES) {
            json.writeString("");
            noteGap(gaps, bytes, chars != NOT_TEXT);
        } else if (chars != NOT_TEXT) {
            writeText(bytes, chars);
        } else {
            json.writeBinary(bytes.array(), bytes.offset(), bytes.length());
        }
    }

    /** The gap is before the quote that was written last. */
    private void noteGap(Gaps in, Bytes content, boolean isText) {
        in.add(content, isText, json.getOutputBuffered() - 1);
    }

    private void writeText(Bytes text, int chars) throws IOException {
        boolean ascii = chars == text.length();
        if (!ascii && hasUnicodeLineEnd(text)) {
            json.setHighestNonEscapedChar(ONLY_ASCII).writeString(text.text());
            json.setHighestNonEscapedChar(ANY_CHARACTER);
        } else {
            json.writeUTF8String(text.array(), text.offset(), text.length());
        }
    }

    /** Finds U+0085, U+2028 and U+2029. JSON allows them bare, but Python's {@code splitlines} ends a line there. */
    private static boolean hasUnicodeLineEnd(Bytes text) {
        byte[] array = text.array();
        for (int i = text.offset() + 1; i < text.offset() + text.length(); i++) {
            if (array[i] < 0 && endsLineEnd(array, i)) {
                return true;
            }
        }
        return false;
    }

    /** In well-formed UTF-8, the bytes that are looked at belong to the same character. */
    private static boolean endsLineEnd(byte[] utf8, int at) {
        return (utf8[at] == (byte) 0x85 && utf8[at - 1] == (byte) 0xC2)
                || ((utf8[at] & 0xFE) == 0xA8 && utf8[at - 1] == (byte) 0x80 && utf8[at - 2] == (byte) 0xE2);
    }

    /** Writes an object in which a name that repeats has a list of its values. */
    private void writeHeaders(List<Header> headers) throws IOException {
        field(HEADERS).writeStartObject();
        if (!headers.isEmpty()) {
            Map<String, List<Header>> byName = new LinkedHashMap<>();
            headers.forEach(header -> byName.computeIfAbsent(header.name(), name -> new ArrayList<>())
                    .add(header));
            for (Map.Entry<String, List<Header>> named : byName.entrySet()) {
                writeHeaderName(named.getKey());
                writeHeaderValues(named.getValue());
            }
        }
        json.writeEndObject();
    }

    private void writeHeaderName(String name) throws IOException {
        Bytes bytes = Bytes.utf8(name);
        if (gaps != null && bytes.length() >= LEFT_OUT_FROM_BYTES) {
            json.writeFieldName("");
            noteGap(gaps, bytes, true);
        } else {
            json.setHighestNonEscapedChar(hasUnicodeLineEnd(bytes) ? ONLY_ASCII : ANY_CHARACTER);
            json.writeFieldName(name);
            json.setHighestNonEscapedChar(ANY_CHARACTER);
        }
    }

    private void writeHeaderValues(List<Header> ofOneName) throws IOException {
        if (ofOneName.size() > 1) {
            json.writeStartArray();
        }
        for (Header header : ofOneName) {
            writeHeaderValue(header.value());
        }
        if (ofOneName.size() > 1) {
            json.writeEndArray();
        }
    }

    private void writeHeaderValue(@Nullable Bytes value) throws IOException {
        if (value == null) {
            json.writeNull();
            return;
        }
        int chars = charsIn(value);
        if (chars != NOT_TEXT) {
            writeString(value, chars);
        } else {
            json.writeStartObject();
            json.writeFieldName("base64");
            writeString(value, chars);
            json.writeEndObject();
        }
    }

    /** Does the same as {@link #time}, once for a run of changes in one millisecond. */
    public SerializableString timeOf(Scan change) {
        if (change.millis() != millis) {
            millis = change.millis();
            time = new SerializedString(time(Instant.ofEpochMilli(millis)));
        }
        return time;
    }
}
