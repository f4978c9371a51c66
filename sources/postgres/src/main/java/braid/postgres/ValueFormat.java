package braid.postgres;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Map;

/**
 * Writes a value, which PostgreSQL has printed, as JSON that loses nothing. Whatever has no format of its own stays
 * text. That includes bigint and numeric, which many JSON parsers would round, and json, whose null is not NULL.
 */
interface ValueFormat {
    ValueFormat TEXT = (text, out) -> out.writeString(text);
    ValueFormat BOOLEAN = (text, out) -> out.writeBoolean(text.equals("t"));
    ValueFormat INTEGER = (text, out) -> out.writeNumber(text);
    ValueFormat BASE64 = (text, out) -> out.writeBinary(HexFormat.of().parseHex(text, "\\x".length(), text.length()));

    /** NaN and the infinities are text. Minus zero gets a fraction, or parsers would take it for the integer 0. */
    ValueFormat FLOAT = (text, out) -> {
        if (Character.isDigit(text.charAt(text.length() - 1))) {
            out.writeNumber(text.equals("-0") ? "-0.0" : text);
        } else {
            out.writeString(text);
        }
    };

    /** ISO 8601, in UTC if it has a zone. The infinities and the years before Christ stay as they were printed. */
    ValueFormat TIMESTAMP = (text, out) ->
            out.writeString(text.endsWith(" BC") ? text : text.replace(' ', 'T').replace("+00", "Z"));

    /** By the fixed OIDs of bool, bytea, int2, int4, float4, float8, timestamp and timestamptz. */
    Map<Long, ValueFormat> BUILT_IN = Map.of(
            16L, BOOLEAN, 17L, BASE64, 21L, INTEGER, 23L, INTEGER, 700L, FLOAT, 701L, FLOAT, 1114L, TIMESTAMP, 1184L,
            TIMESTAMP);

    void write(String text, JsonGenerator out) throws IOException;
}
