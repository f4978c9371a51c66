package braid.host;

import braid.wire.Envelope;

/**
 * An ordered exchange of messages. Once one is lost, so are all after it; a connection may also just fall silent. Used
 * only on the loop.
 */
public interface Connection {
    /** Hears of a connection, on the loop, and never from inside a call to it. */
    interface Listener {
        void onMessage(Envelope envelope);

        /** The connection can take more, after {@link #isWritable()} was false. */
        void onWritable();

        /** The connection failed, or the other side closed it. Not called after {@link #close()}. */
        void onClosed(String reason);
    }

    /** Queues a message, also while connecting. All that the tasks now queued send travels together. */
    void send(Envelope envelope);

    /** Returns false while so much is queued that senders of bulk data should wait. */
    boolean isWritable();

    /** Returns a count that rises while a large message is arriving, or 0 if messages arrive in one piece. */
    default long bytesRead() {
        return 0;
    }

    /** Returns how much has been handed to the network, or 0 if messages stay in this process. */
    default long bytesSent() {
        return 0;
    }

    /** Says that nothing more that arrives is wanted, so that none of it need be decoded or kept. */
    default void ignoreInput() {}

    /** Closes the connection, after an attempt to deliver what was sent. */
    void close();
}
