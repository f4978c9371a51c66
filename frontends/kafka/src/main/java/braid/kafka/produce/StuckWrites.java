package braid.kafka.produce;

import braid.host.real.MemoryBudget;
import braid.link.Futures;
import braid.server.FrontendContext;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps the writes that wait for a shard without a majority from stopping all others.
 *
 * <p>The {@link MemoryBudget} makes new requests wait for work, since work ends. A <em>stuck</em> write does not, so it becomes a share of
 * its connection, which is closed if others need the memory. To make that rare, further large writes for the same tables wait in
 * their sockets once much is stuck. Writes with acks=0 stay work, since nobody would send them again.
 */
public final class StuckWrites {
    private static final long LOOK_MICROS = 500_000;

    /** A table counts as stuck for this long after such writes were withdrawn, since their producer comes back with them. */
    private static final long RETURN_MICROS = 30_000_000;

    private final FrontendContext context;
    private final MemoryBudget budget;
    private final Map<String, Long> byAccount = new ConcurrentHashMap<>();
    private final AtomicLong total = new AtomicLong();

    private static final class Charge {
        final String account;
        final long bytes;
        final boolean wouldBeResent;
        boolean isStuck;
        boolean isWork = true;

        Charge(String account, long bytes, boolean wouldBeResent) {
            this.account = account;
            this.bytes = bytes;
            this.wouldBeResent = wouldBeResent;
        }
    }

    public StuckWrites(FrontendContext context, MemoryBudget budget) {
        this.context = context;
        this.budget = budget;
    }

    /** Any thread may call. */
    public boolean areMany() {
        return total.get() >= budget.limit() / 4;
    }

    /** Any thread may call. */
    public boolean include(String account) {
        return byAccount.containsKey(account);
    }

    private void add(String account, long bytes) {
        total.addAndGet(bytes);
        byAccount.merge(account, bytes, (before, more) -> before + more == 0 ? null : before + more);
    }

    /** Counts the memory of one connection's writes. Owned by the frontend's loop. */
    public final class Ledger {
        private final WriteQueue writes;
        private final MemoryBudget.Share share;
        private final Set<Charge> charges = new LinkedHashSet<>();
        private boolean isLooking;
        private boolean isEnding;

        public Ledger(WriteQueue writes, MemoryBudget.Share share) {
            this.writes = writes;
            this.share = share;
        }

        /** Returns what gives the bytes back. */
        public Runnable count(String account, long bytes, boolean wouldBeResent) {
            Charge charge = new Charge(account, Math.max(1, bytes), wouldBeResent);
            charges.add(charge);
            budget.addWork(account, charge.bytes);
            if (!isLooking) {
                lookLater();
            }
            return () -> {
                charges.remove(charge);
                setWork(charge, true);
                budget.addWork(account, -charge.bytes);
                if (charge.isStuck) {
                    add(account, -charge.bytes);
                }
            };
        }

        /** To be called when the writes are withdrawn. They are work again until they have noticed. */
        public void end() {
            isEnding = true;
            charges.stream()
                    .filter(charge -> charge.isStuck)
                    .map(charge -> charge.account)
                    .distinct()
                    .forEach(account -> {
                        add(account, 1);
                        context.loop().schedule(RETURN_MICROS, () -> add(account, -1));
                    });
            charges.forEach(charge -> setWork(charge, true));
            share.close();
        }

        private void lookLater() {
            isLooking = !charges.isEmpty();
            if (isLooking) {
                context.loop().schedule(LOOK_MICROS, this::look);
            }
        }

        /** A shard that is merely busy answers in the end. */
        private void look() {
            BitSet slow = writes.awaitedSince(context.loop().nowMicros() - LOOK_MICROS);
            if (slow.isEmpty() || charges.stream().allMatch(charge -> charge.isStuck)) {
                lookLater();
                return;
            }
            List<Charge> waiting = List.copyOf(charges);
            Futures.whenDone(context.loop(), context.requireMajorities(slow), shown -> lookLater(), refusal -> {
                waiting.stream()
                        .filter(charge -> charges.contains(charge) && !charge.isStuck)
                        .forEach(this::onStuck);
                lookLater();
            });
        }

        private void onStuck(Charge charge) {
            charge.isStuck = true;
            add(charge.account, charge.bytes);
            setWork(charge, isEnding || !charge.wouldBeResent);
        }

        private void setWork(Charge charge, boolean isWork) {
            if (charge.isWork != isWork) {
                charge.isWork = isWork;
                budget.addWork(charge.account, isWork ? charge.bytes : -charge.bytes);
                share.add(isWork ? -charge.bytes : charge.bytes);
            }
        }
    }
}
