package braid.bench.check;

import braid.bench.system.Logs;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** What was acknowledged to the writers of this process, in a few numbers for each log. Thread-safe. */
public final class Ledger {
    private static final int HIGHEST = 0;
    private static final int COUNT = 1;
    private static final int SUM = 2;
    private static final int STRIDE = 4;

    private final Logs logs;
    private final Violations violations;
    private final AtomicLongArray state;
    private final LongAdder[] savedByTable;

    public Ledger(Logs logs, int tables, Violations violations) {
        this.logs = logs;
        this.violations = violations;
        this.state = new AtomicLongArray(logs.count() * STRIDE);
        this.savedByTable = Stream.generate(LongAdder::new).limit(tables).toArray(LongAdder[]::new);
    }

    /** Returns the sequence number that a write sent from now on must exceed. */
    public long floor(int log) {
        return state.get(log * STRIDE + HIGHEST);
    }

    /** Records an acknowledgement, given the floor at the time when the write was sent. */
    public void onSaved(int table, int log, long sequence, long floor, long content) {
        if (sequence <= floor) {
            violations.add("A write to %s was saved as change %d, though change %d was acknowledged before it was sent."
                    .formatted(logs.name(log), sequence, floor));
        }
        state.accumulateAndGet(log * STRIDE + HIGHEST, sequence, Math::max);
        state.incrementAndGet(log * STRIDE + COUNT);
        state.addAndGet(log * STRIDE + SUM, Fingerprints.placed(content, log, sequence));
        savedByTable[table].increment();
    }

    public long saved(int table) {
        return savedByTable[table].sum();
    }

    public DeliveryTally tally(BitSet included, int maxRanges) {
        DeliveryTally tally = DeliveryTally.empty(logs.count(), maxRanges);
        included.stream()
                .forEach(log -> tally.add(log, state.get(log * STRIDE + COUNT), state.get(log * STRIDE + SUM)));
        return tally;
    }
}
