package braid.kafka;

import braid.wire.ByteReader;
import braid.wire.MalformedException;
import java.nio.ByteBuffer;

/** Reads what a write says in its first bytes, before the rest has come. */
final class ProduceHead {
    static final int BYTES = 1 << 10;

    private static final int NAME_AT = 8;
    private static final int FIRST_WITH_TRANSACTION = 3;
    private static final int FIRST_FLEXIBLE = 9;
    private static final int FIRST_WITH_TOPIC_IDS = 13;
    private static final int UNKNOWN = -1;

    private ProduceHead() {}

    /** Returns whether this is a write with acks=0, or enough of the start of one to tell. */
    static boolean hasNoAcks(ByteBuffer request) {
        int at = placeOfAcks(request);
        return at != UNKNOWN && request.getShort(at) == 0;
    }

    /** Returns a write's first topic by name or id, or else the empty string. */
    static String firstTopicOf(ByteBuffer request) {
        int at = placeOfAcks(request);
        if (at == UNKNOWN) {
            return "";
        }
        boolean flexible = request.getShort(Short.BYTES) >= FIRST_FLEXIBLE;
        try {
            ByteReader in = new ByteReader(request.array(), request.arrayOffset() + at, request.limit() - at);
            in.skip(Short.BYTES + Integer.BYTES);
            long topics = flexible ? in.readVarint() - 1 : in.readFixed(Integer.BYTES);
            if (request.getShort(Short.BYTES) >= FIRST_WITH_TOPIC_IDS) {
                return topics > 0 ? in.readFixed(Long.BYTES) + "/" + in.readFixed(Long.BYTES) : "";
            }
            long length = flexible ? in.readVarint() - 1 : in.readFixed(Short.BYTES);
            return topics > 0 && length >= 0 && length <= Caller.MAX_NAME_CHARS
                    ? in.readRaw((int) length).text()
                    : "";
        } catch (MalformedException cutShort) {
            return "";
        }
    }

    private static int placeOfAcks(ByteBuffer request) {
        if (!KafkaConnection.isWrite(request) || request.limit() < NAME_AT + Short.BYTES) {
            return UNKNOWN;
        }
        int version = request.getShort(Short.BYTES);
        int at = NAME_AT + Short.BYTES + Math.max(0, request.getShort(NAME_AT));
        if (version < FIRST_WITH_TRANSACTION) {
            return request.limit() >= at + Short.BYTES ? at : UNKNOWN;
        }
        // Two bytes say that there is no transaction, and in a flexible version that the header has no tagged fields.
        return request.limit() >= at + 2 * Short.BYTES && request.getShort(at) == (version < FIRST_FLEXIBLE ? -1 : 0)
                ? at + Short.BYTES
                : UNKNOWN;
    }
}
