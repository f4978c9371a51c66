package braid.link;

import braid.wire.Message;

/**
 * One end's part in finding out whether a link works. Its messages travel with the link's others wherever they can, and
 * then cost no system call.
 */
interface Liveness {
    /** For a link within one process. */
    Liveness NONE = new Liveness() {};

    /** An idle link's accepting end pings this often. */
    int PING_SWEEPS = 6;

    /** A busy link's dialling end asks for an echo this often. */
    int ECHO_SWEEPS = 2;

    /** The link is about to send a message of its users. */
    default void beforeSend() {}

    /** Sees each message that arrives, the greeting too. */
    default void onMessage(Message message) {}

    /** Called each sweep, with whether any byte has arrived since the last. */
    default void sweep(boolean heard) {}

    /** Another link of this process has come into doubt, and the cause may be this end. */
    default void check() {}

    /** This process has lost touch with some node. */
    default void warnOfStrain() {}

    /** Asks for an echo, and returns how long that has been on its way while the other end went on hearing this one. */
    default long backlogMicros() {
        return 0;
    }

    default boolean isDoubted() {
        return false;
    }

    default long takeSlowestEchoMicros() {
        return 0;
    }
}
