package braid.wire;

/** A record with a {@link Tag} that can be sent on a connection. It is not changed once sent. */
public interface Message {
    /**
     * Returns about how large the message is, if the same bytes go to many; otherwise 0. A connection can then count it
     * without copying it, and one warm buffer serves all of them in turn.
     */
    default int sharedBytes() {
        return 0;
    }
}
