package braid.replication;

import braid.link.LinkProtocol;
import braid.wire.Message;

/** Carries messages to other nodes. It may lose, delay or repeat them. */
public interface Transport {
    void send(int node, Message message);

    /** Returns false while so much is queued for a node that entries should wait. */
    boolean isWritable(int node);

    /** Returns the cluster's version, which says what messages may have. */
    default int version() {
        return LinkProtocol.VERSION;
    }

    /** Returns whether other bytes of a node's are arriving, behind which its next message may be waiting. */
    default boolean isArriving(int node) {
        return false;
    }

    /** Returns whether a node's process is known to have ended, and not just to be silent. */
    default boolean isGone(int node) {
        return false;
    }

    /** Returns whether a node is known to run and to hear this one, by other means than these messages. */
    default boolean answers(int node) {
        return false;
    }
}
