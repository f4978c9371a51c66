package braid.kafka.produce;

import braid.kafka.connection.KafkaConnection;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import braid.wire.MalformedException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the first bytes of a produce request, while the rest is still in its socket. */
public final class WriteHead {
    /** Enough for the client's name and the first topic's. */
    public static final int BYTES = 1 << 10;

    private static final int NAME_AT = 8;
    private static final int FIRST_WITH_TRANSACTION = 3;
    private static final int FIRST_FLEXIBLE = 9;
    private static final int NOWHERE = -1;

    private WriteHead() {}

    /** Returns whether this is a write with acks=0, or enough of the start of one to tell. */
    static boolean hasNoAcks(ByteBuffer request) {
        int at = placeOfAcks(request);
        return at != NOWHERE && request.getShort(at) == 0;
    }

    /** Returns null unless this is enough of the start of a write. */
    public static @Nullable String firstTopicOf(byte[] start) {
        ByteBuffer request = ByteBuffer.wrap(start);
        int acksAt = placeOfAcks(request);
        int at = acksAt + Short.BYTES + Integer.BYTES;
        if (acksAt == NOWHERE || start.length < at + Integer.BYTES + Short.BYTES) {
            return null;
        }
        if (request.getShort(Short.BYTES) < FIRST_FLEXIBLE) {
            return textIn(start, at + Integer.BYTES + Short.BYTES, request.getShort(at + Integer.BYTES));
        }
        try {
            ByteReader in = new ByteReader(start, at, start.length - at);
            var unusedCount = in.readVarint();
            long length = in.readVarint() - 1;
            return textIn(start, in.position(), length);
        } catch (MalformedException cutShort) {
            return null;
        }
    }

    private static @Nullable String textIn(byte[] bytes, int at, long length) {
        return length < 0 || length > bytes.length - at ? null : new Bytes(bytes, at, (int) length).text();
    }

    private static int placeOfAcks(ByteBuffer request) {
        if (!KafkaConnection.isWrite(request) || request.limit() < NAME_AT + Short.BYTES) {
            return NOWHERE;
        }
        int version = request.getShort(Short.BYTES);
        int at = NAME_AT + Short.BYTES + Math.max(0, request.getShort(NAME_AT));
        if (version < FIRST_WITH_TRANSACTION) {
            return request.limit() >= at + Short.BYTES ? at : NOWHERE;
        }
        // Two bytes say that there is no transaction, and in a flexible version that the header has no tagged fields.
        return request.limit() >= at + 2 * Short.BYTES && request.getShort(at) == (version < FIRST_FLEXIBLE ? -1 : 0)
                ? at + Short.BYTES
                : NOWHERE;
    }
}
