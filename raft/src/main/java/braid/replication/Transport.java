package braid.replication;

import braid.wire.Message;

/** Carries messages to other nodes. It may lose, delay or repeat them. */
public interface Transport {
    void send(int node, Message message);

    /** Returns false while so much is queued for a node that entries should wait. */
    boolean isWritable(int node);

    /** Returns whether messages to a node wait in queues for long enough to put off heartbeats and votes. */
    boolean isLagging(int node);

    /** Hears that another node has lost this one, and may then report the same sooner. */
    default void suspect(int node) {}

    /** Sends a small message past those queues. */
    void sendExpress(int node, Message message);

    /** Returns whether a node's process is known to have ended, and not just to be silent. */
    default boolean isGone(int node) {
        return false;
    }
}
