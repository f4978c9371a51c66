package braid.link;

import braid.wire.Message;

/** A message that is answered with an {@code R}, or with a {@link LinkProtocol.Failure}. */
public interface Request<R extends Message> extends Message {
    /** Returns what means the same so much later. That differs only if it counts from the present. */
    default Request<R> delayedBy(long micros) {
        return this;
    }
}
