package braid.kafka.connection;

import static java.util.Objects.requireNonNullElse;

import braid.kafka.Apis;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.RequestHeaderData;

/**
 * A request's header.
 *
 * @param version that of the reply too. A client that has asked for an unknown one can read only version 0.
 * @param isFlexible whether this version has tagged fields
 */
public record Head(short key, short version, boolean isKnown, boolean isFlexible, int correlation, String clientId) {
    public static Head read(ByteBuffer frame, boolean isKnown, boolean isFlexible) {
        var data = new RequestHeaderData(new RequestReader(frame), (short) (isFlexible ? 2 : 1));
        return new Head(
                data.requestApiKey(),
                isKnown ? data.requestApiVersion() : 0,
                isKnown,
                isFlexible,
                data.correlationId(),
                requireNonNullElse(data.clientId(), ""));
    }

    /** A client must be able to read the list of versions before it knows any. */
    public short replyHeaderVersion() {
        return (short) (isFlexible && key != Apis.API_VERSIONS ? 1 : 0);
    }
}
