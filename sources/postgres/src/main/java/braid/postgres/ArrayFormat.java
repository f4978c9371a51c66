package braid.postgres;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;

/**
 * Writes an array as nested JSON arrays. One that does not count from 1 stays text, which keeps its bounds. So does one of several
 * dimensions whose elements are arrays, since JSON would not show where those begin.
 */
record ArrayFormat(ValueFormat element, char delimiter) implements ValueFormat {
    @Override
    public void write(String text, JsonGenerator out) throws IOException {
        if (text.charAt(0) != '{' || (element instanceof ArrayFormat && text.charAt(1) == '{')) {
            out.writeString(text);
            return;
        }
        for (int at = 0; at < text.length(); ) {
            char next = text.charAt(at);
            if (next == '{') {
                out.writeStartArray();
                at++;
            } else if (next == '}') {
                out.writeEndArray();
                at++;
            } else if (next == delimiter) {
                at++;
            } else {
                at = next == '"' ? writeQuoted(text, at + 1, out) : writeBare(text, at, out);
            }
        }
    }

    /** Returns where the element ends. */
    private int writeQuoted(String text, int start, JsonGenerator out) throws IOException {
        StringBuilder value = new StringBuilder();
        int at = start;
        while (text.charAt(at) != '"') {
            if (text.charAt(at) == '\\') {
                at++;
            }
            value.append(text.charAt(at++));
        }
        element.write(value.toString(), out);
        return at + 1;
    }

    /** Returns where the element ends. */
    private int writeBare(String text, int start, JsonGenerator out) throws IOException {
        int end = start;
        while (text.charAt(end) != delimiter && text.charAt(end) != '}') {
            end++;
        }
        String value = text.substring(start, end);
        if (value.equals("NULL")) {
            out.writeNull();
        } else {
            element.write(value, out);
        }
        return end;
    }
}
