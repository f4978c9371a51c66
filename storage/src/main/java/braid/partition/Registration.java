package braid.partition;

/** A reader's standing request to be woken when one of its partitions changes. */
public interface Registration {
    /** Ends the wake-ups. Harmless if repeated, and allowed during a wake-up. */
    void cancel();
}
