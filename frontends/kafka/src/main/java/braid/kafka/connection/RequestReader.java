package braid.kafka.connection;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Feeds a request to Kafka's generated classes, and bounds what they make of it. An element of two bytes becomes
 * several objects. See also {@link RepeatedKeys}.
 */
public final class RequestReader extends ByteBufferAccessor {
    private static final int MAX_ELEMENTS = 2 * Limits.STREAMS;

    /** Room for a fetch of the most partitions, each in a topic of its own. */
    private static final int MAX_FIELDS = 16 * MAX_ELEMENTS;

    private int fields;

    RequestReader(ByteBuffer request) {
        super(request);
    }

    /** Returns how many fields were read so far. */
    int fields() {
        return fields;
    }

    /** The generated classes use this only to refuse a list that declares more elements. */
    @Override
    public int remaining() {
        return Math.min(super.remaining(), MAX_ELEMENTS);
    }

    @Override
    public short readShort() {
        countField();
        return super.readShort();
    }

    @Override
    public int readInt() {
        countField();
        return super.readInt();
    }

    @Override
    public int readUnsignedVarint() {
        countField();
        return super.readUnsignedVarint();
    }

    @Override
    public String readString(int length) {
        return ReplyText.requireRepeatable(super.readString(length));
    }

    private void countField() {
        if (++fields > MAX_FIELDS) {
            throw new BraidException(ErrorCode.TOO_LARGE, "A request may have " + MAX_FIELDS + " fields.");
        }
    }
}
