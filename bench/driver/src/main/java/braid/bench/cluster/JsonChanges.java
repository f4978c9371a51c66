package braid.bench.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import braid.bench.system.BenchWrite;
import braid.bench.system.DeliveredBatch;
import braid.bench.system.Delivery;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** The changes of one HTTP reader, one piece of its answers at a time. A workload's keys and values are ASCII. */
final class JsonChanges implements DeliveredBatch {
    static final ObjectMapper MAPPER = new ObjectMapper();

    private final int stream;
    private final PartitionNumbers logs;
    private final Ascii table = new Ascii();
    private final Ascii key = new Ascii();
    private final Ascii body = new Ascii();
    private final Ascii cursor = new Ascii();
    private JsonParser json = MissingNode.getInstance().traverse();
    private boolean inPage;
    private String commit = "";

    JsonChanges(int stream, PartitionNumbers logs) {
        this.stream = stream;
        this.logs = logs;
    }

    /** Starts on some whole lines, or on a page. */
    void open(byte[] text, int length, boolean isPage) throws IOException {
        json.close();
        json = MAPPER.createParser(text, 0, length);
        inPage = isPage;
        if (isPage
                && (json.nextToken() == null || !"changes".equals(json.nextFieldName()) || json.nextToken() == null)) {
            throw new IOException("A page does not begin with its changes");
        }
    }

    @Override
    public int stream() {
        return stream;
    }

    @Override
    public boolean next(Delivery window) {
        try {
            if (json.nextToken() == JsonToken.START_OBJECT) {
                readChange(window);
                return true;
            }
            if (inPage) {
                inPage = false;
                readPageEnd();
            }
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public byte[] cursor() {
        return Arrays.copyOf(cursor.bytes, cursor.length);
    }

    /** Returns what a worker posts for its last page. */
    String commit() {
        return commit;
    }

    private void readPageEnd() throws IOException {
        String name = json.nextFieldName();
        json.nextToken();
        switch (String.valueOf(name)) {
            case "cursor" -> cursor.copyFrom(json);
            case "commit" -> commit = json.readValueAsTree().toString();
            default -> throw new IOException("A page has no cursor after its changes");
        }
        json.close();
    }

    private void readChange(Delivery window) throws IOException {
        int partition = -1;
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            JsonToken value = json.nextToken();
            switch (name) {
                case "table" -> table.copyFrom(json);
                case "partition" -> partition = json.getIntValue();
                case "sequence" -> window.sequence = json.getLongValue();
                case "key" -> key.copyFrom(json);
                case "value" -> {
                    window.isDelete = value == JsonToken.VALUE_NULL;
                    body.copyFrom(json);
                }
                case "headers" -> readHeaders();
                case "cursor" -> cursor.copyFrom(json);
                case "stream", "op", "time" -> {}
                default -> throw new IOException("Not a change: " + name + " is " + json.readValueAsTree());
            }
        }
        window.log = logs.of(logs.tableNamed(new String(table.bytes, 0, table.length, US_ASCII)), partition);
        window.setKey(key.bytes, 0, key.length);
        window.setBody(body.bytes, 0, body.length);
    }

    /** They follow the value, and only a delete has one. */
    private void readHeaders() throws IOException {
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            if (!name.equals(BenchWrite.ID_HEADER) || json.nextToken() != JsonToken.VALUE_STRING) {
                throw new IOException("A change has a header that nobody wrote: " + name);
            }
            body.copyFrom(json);
        }
    }

    private static final class Ascii {
        byte[] bytes = new byte[64];
        int length;

        void copyFrom(JsonParser json) throws IOException {
            char[] chars = json.getTextCharacters();
            int offset = json.getTextOffset();
            length = json.getTextLength();
            if (bytes.length < length) {
                bytes = new byte[2 * length];
            }
            int allBits = 0;
            for (int i = 0; i < length; i++) {
                allBits |= chars[offset + i];
                bytes[i] = (byte) chars[offset + i];
            }
            if (allBits > Byte.MAX_VALUE) {
                throw new IOException("A change has text that nobody wrote: " + json.getText());
            }
        }
    }
}
