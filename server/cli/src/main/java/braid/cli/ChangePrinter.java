package braid.cli;

import braid.client.Batch;
import braid.client.Scan;
import braid.json.ChangeWriter;
import braid.json.StreamFinder;
import braid.model.Cursor;
import braid.model.Header;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.io.IOException;
import java.io.PrintStream;
import java.util.Base64;

/** Prints one line for each change. */
final class ChangePrinter {
    /** What would break a line in two, or be taken by a terminal as an order. */
    private final PrintStream out;

    private final boolean json;
    private final StreamFinder streams;
    private final ChangeWriter writer;
    private final ByteWriter lines = new ByteWriter();
    private long left;

    ChangePrinter(PrintStream out, boolean json, StreamFinder streams, long limit) throws IOException {
        this.out = out;
        this.json = json;
        this.streams = streams;
        this.left = limit;
        this.writer = new ChangeWriter(out);
    }

    /** Prints a batch as far as the limit allows, and returns the cursor after what was printed. */
    Cursor print(Batch batch) throws IOException {
        Scan change = batch.scan();
        lines.clear();
        for (; left > 0 && change.next(); left--) {
            if (json) {
                writer.write(
                        change, streams.streamOf(batch, change), change.cursor().toString());
                writer.generator().writeRaw('\n');
            } else {
                appendLine(change);
            }
        }
        writer.generator().flush();
        Bytes text = lines.view();
        out.write(text.array(), text.offset(), text.length());
        return isFull() ? change.cursor() : batch.cursor();
    }

    boolean isFull() {
        return left == 0;
    }

    /** Returns whether whoever read the output has gone, as {@code head} does. */
    boolean isClosed() {
        return out.checkError();
    }

    private void appendLine(Scan change) {
        Bytes value = change.bytes().value();
        append(writer.timeOf(change).getValue() + "  " + change.table().name());
        append(value == null ? "  delete  " : "  put  ");
        if (change.bytes().hasKey()) {
            show(change.bytes().key());
        } else {
            append("(no key)");
        }
        if (value != null) {
            append("  ");
            show(value);
        }
        for (Header header : change.bytes().headers()) {
            append("  [");
            show(Bytes.utf8(header.name()));
            if (header.value() != null) {
                append("=");
                show(header.value());
            }
            append("]");
        }
        lines.writeByte('\n');
    }

    private void show(Bytes bytes) {
        if (isPrintableAscii(bytes)) {
            lines.writeRaw(bytes);
        } else if (writer.isText(bytes)) {
            append(Output.escaped(bytes.text()));
        } else {
            append("base64:" + Base64.getEncoder().encodeToString(bytes.copy()));
        }
    }

    private void append(String text) {
        lines.writeRaw(Bytes.utf8(text));
    }

    private static boolean isPrintableAscii(Bytes bytes) {
        byte[] array = bytes.array();
        for (int i = bytes.offset(), end = i + bytes.length(); i < end; i++) {
            if (array[i] < ' ' || array[i] > '~') {
                return false;
            }
        }
        return true;
    }
}
