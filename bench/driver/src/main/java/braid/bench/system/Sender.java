package braid.bench.system;

/** A writer client. One thread at a time sends through it. */
public interface Sender {
    /** Hears, on any thread, how a write ended. */
    interface Receipt {
        void onSaved(int log, long sequence);

        /** The client has given up. */
        void onFailed(Throwable cause);
    }

    /** Hands over a write, or returns false if the client has no room for it yet. */
    boolean send(BenchWrite write, Receipt receipt);
}
