package braid.model;

import java.util.HashMap;
import java.util.Map;

/**
 * Shares something limited among accounts, such as tokens, by one rule: an account may take more only while it holds
 * less than four times what is still free. One that takes all it can gets four fifths, a second four fifths of the rest,
 * and a newcomer always finds room. The rule needs no list of accounts, and takes nothing back.
 *
 * <p>An instance counts what each account holds. Any thread may call.
 */
public final class FairShare {
    /** The account of everyone in a cluster without tokens. It has nobody to leave room for. */
    public static final String EVERYONE = "";

    private static final int TIMES_WHAT_IS_FREE = 4;

    private final long capacity;
    private final Map<String, Long> held = new HashMap<>();
    private long total;

    public FairShare(long capacity) {
        this.capacity = capacity;
    }

    /** Applies the rule, for those who keep their own counts. */
    public static boolean admits(long held, long free) {
        return held / TIMES_WHAT_IS_FREE < free;
    }

    public synchronized boolean admits(String account) {
        return admits(account.equals(EVERYONE) ? 0 : heldBy(account), capacity - total);
    }

    /** Takes one unit if the account may, and returns whether it did. */
    public synchronized boolean tryTake(String account) {
        boolean admitted = admits(account);
        if (admitted) {
            add(account, 1);
        }
        return admitted;
    }

    /** Counts what an account has taken, or with a negative amount given back. */
    public synchronized void add(String account, long amount) {
        total += amount;
        held.compute(
                account,
                (key, before) -> before == null ? Long.valueOf(amount) : before + amount == 0 ? null : before + amount);
    }

    public synchronized long heldBy(String account) {
        return held.getOrDefault(account, 0L);
    }

    public long capacity() {
        return capacity;
    }

    public synchronized Map<String, Long> holdings() {
        return Map.copyOf(held);
    }
}
