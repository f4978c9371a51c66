package braid.client;

import braid.host.Loop;
import braid.model.Limits;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Lets a writer's sessions take turns at sending a change that is larger than their {@link SendWindow}. Otherwise a
 * writer of large values would have one on its way to every shard, however slow the answers are.
 */
final class OversizeQueue {
    /** A batch that takes longer may be held up by its own shard, and then must not hold up the others. */
    private static final long COUNTED_MICROS = 500_000;

    private record Loan(int bytes, long since) {}

    private final Loop loop;
    private final Map<ProducerSession, Loan> loans = new LinkedHashMap<>();
    private boolean refused;

    OversizeQueue(Loop loop) {
        this.loop = loop;
    }

    /** Returns whether a session may send this much beyond its window now. */
    boolean tryTake(ProducerSession session, int bytes) {
        long now = loop.nowMicros();
        loans.values().removeIf(loan -> now - loan.since > COUNTED_MICROS);
        if (loans.values().stream().mapToLong(Loan::bytes).sum() >= Limits.VALUE_BYTES) {
            refused = true;
            return false;
        }
        loans.put(session, new Loan(bytes, now));
        return true;
    }

    void repay(ProducerSession session) {
        loans.remove(session);
    }

    /** Returns whether a session was refused since the last call. */
    boolean takeRefused() {
        boolean any = refused;
        refused = false;
        return any;
    }
}
