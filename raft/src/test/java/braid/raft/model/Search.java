package braid.raft.model;

import braid.raft.model.Model.Bounds;
import braid.raft.model.Model.Step;
import java.util.Arrays;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/** Visits every state of a {@link Model}, until one breaks a promise. It remembers states by a hash of 64 bits. */
public final class Search {
    /** @param story the steps to the broken promise, which is null if there is none */
    record Outcome(long states, String broken, String story) {}

    private record Visit(Visit before, Step step, State state) {
        String story() {
            return (before == null ? "start" : before.story() + "\n" + step) + ": " + state;
        }
    }

    private final Model model;
    private final AtomicLongArray seen;
    private final ForkJoinPool pool;
    private final LongAdder states = new LongAdder();
    private final AtomicReference<Outcome> failure = new AtomicReference<>();

    private Search(Model model, int threads, int tableBits) {
        this.model = model;
        seen = new AtomicLongArray(1 << tableBits);
        pool = new ForkJoinPool(threads, ForkJoinPool.defaultForkJoinWorkerThreadFactory, this::onError, false);
    }

    /** Arguments: the start, the bounds on nodes, terms, entries, restarts and stuck disks, and any rules to leave out. {@code -Ddamage=true} adds damaged last writes. */
    public static void main(String[] args) {
        int[] limits = Arrays.stream(args, 1, 6).mapToInt(Integer::parseInt).toArray();
        Bounds bounds = new Bounds(
                Start.valueOf(args[0]),
                limits[0],
                limits[1],
                limits[2],
                limits[3],
                limits[4],
                Boolean.getBoolean("damage"));
        Rule[] without = Arrays.stream(args, 6, args.length).map(Rule::valueOf).toArray(Rule[]::new);
        long began = System.nanoTime();
        Outcome outcome =
                run(new Model(bounds, without), Integer.getInteger("threads", 6), Integer.getInteger("table.bits", 30));
        System.out.printf(
                "%s: %,d states in %d s, %s%n",
                String.join(" ", args),
                outcome.states,
                TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - began),
                outcome.broken == null ? "no promise broken" : outcome.broken + "\n" + outcome.story);
    }

    static Outcome run(Model model, int threads, int tableBits) {
        Search search = new Search(model, threads, tableBits);
        search.offer(new Visit(null, null, model.start()));
        while (!search.pool.isQuiescent()) {
            LockSupport.parkNanos(10_000_000);
        }
        search.pool.shutdown();
        Outcome failed = search.failure.get();
        return failed != null ? failed : new Outcome(search.states.sum(), null, "");
    }

    private void offer(Visit visit) {
        if (visit.state.broken != null) {
            fail(visit.state.broken, visit.story());
        } else if (isNew(visit.state.fingerprint() | 1)) {
            states.increment();
            pool.execute(() -> expand(visit));
        }
    }

    private void expand(Visit visit) {
        if (failure.get() != null) {
            return;
        }
        if (model.protocol.confirmsAnOldLog(visit.state)) {
            fail("a read misses a committed entry", visit.story());
        }
        String broken = Healing.check(model.protocol, visit.state);
        if (broken != null) {
            fail(broken, visit.story() + "\nand the faults end");
        }
        model.forEachNext(visit.state, (step, next) -> offer(new Visit(visit, step, next)));
    }

    private boolean isNew(long fingerprint) {
        int mask = seen.length() - 1;
        for (int probe = 0; probe < 10_000; probe++) {
            int slot = ((int) (fingerprint >>> 33) + probe) & mask;
            long found = seen.get(slot);
            found = found == 0 ? seen.compareAndExchange(slot, 0, fingerprint) : found;
            if (found == 0 || found == fingerprint) {
                return found == 0;
            }
        }
        throw new IllegalStateException("The table of states is full");
    }

    private void onError(Thread thread, Throwable error) {
        fail("the search failed", error.toString());
    }

    private void fail(String promise, String story) {
        failure.compareAndSet(null, new Outcome(states.sum(), promise, story));
    }
}
