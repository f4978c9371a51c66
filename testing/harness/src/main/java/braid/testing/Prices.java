package braid.testing;

import braid.wire.Message;

/** What work costs a simulated machine, in microseconds of its one core. See {@link SimHost#charge}. */
public interface Prices {
    /** Any task or timer. */
    double task();

    /** Handing a job to a worker, and its system calls. */
    double job();

    /** Making a connection or accepting it. */
    double dial();

    /** One write to a socket or read from it, which all its messages of a turn share. */
    double socketCall();

    /** Making a message and encoding it. */
    double sending(Message message, int bytes);

    /** Decoding a message and acting on it. */
    double reading(Message message, int bytes);
}
