package braid.json;

import braid.model.ChangeFormat;
import braid.model.Header;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change that is to be written, and is within the limits. A delete has no value. */
public record ChangeInput(Bytes key, @Nullable Bytes value, List<Header> headers) {
    public ChangeInput {
        ChangeFormat.write(
                new ByteWriter(key.length() + (value == null ? 0 : value.length()) + 32), key, value, headers);
    }

    /** Returns roughly the memory that the change takes. */
    public int bytes() {
        int bytes = key.length() + (value == null ? 0 : value.length());
        for (Header header : headers) {
            bytes += header.name().length() + header.value().length();
        }
        return bytes;
    }
}
