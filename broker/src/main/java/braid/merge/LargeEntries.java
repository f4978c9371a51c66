package braid.merge;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The memory that all of a node's mergers have for log entries that are larger than a shard's credit. A shard only
 * announces such an entry. It counts from before it is asked for until the reader has taken its page.
 *
 * <p>Half of the memory may go to entries that are fetched ahead. The rest is for those that a merger needs next, for
 * which mergers take turns. These are given back without waiting for other entries, so each turn comes.
 */
final class LargeEntries {
    private record Held(long stamp, int bytes, boolean ahead) {}

    private final LongSupplier limit;
    private final Set<Account> waiting = new LinkedHashSet<>();
    private long aheadBytes;
    private long neededBytes;

    /** What one merger holds. */
    final class Account {
        private final List<Held> held = new ArrayList<>(0);
        private final Runnable wake;

        private Account(Runnable wake) {
            this.wake = wake;
        }

        /** Asks for the entries up to {@code last} for which there is room, given that all are here up to {@code merged}. */
        void fetch(List<ShardSubscription> subscriptions, long merged, long last) {
            long needed = 0;
            for (ShardSubscription subscription : subscriptions) {
                needed += subscription.through() == merged && merged < last ? subscription.heldBack() : 0;
            }
            if (needed > 0 && !hasTurn(merged + 1, needed)) {
                waiting.add(this);
                return;
            }
            leaveQueue();
            for (ShardSubscription subscription : subscriptions) {
                int bytes = subscription.through() < last ? subscription.heldBack() : 0;
                boolean ahead = subscription.through() > merged;
                if (bytes > 0 && (!ahead || aheadBytes + bytes <= limit.getAsLong() / 2)) {
                    Held entry = new Held(subscription.through() + 1, bytes, ahead);
                    held.add(entry);
                    count(entry, bytes);
                    subscription.allow();
                }
            }
        }

        /** Gives back the entries up to a stamp. */
        void releaseThrough(long stamp) {
            for (int i = held.size() - 1; i >= 0; i--) {
                if (held.get(i).stamp <= stamp) {
                    Held entry = held.remove(i);
                    count(entry, -entry.bytes);
                    wakeFirst();
                }
            }
        }

        void clear() {
            leaveQueue();
            releaseThrough(Long.MAX_VALUE);
        }

        /** One that has had its turn for a part of a stamp must get the rest, or it could never give that part back. */
        private boolean hasTurn(long stamp, long bytes) {
            return neededBytes == 0
                    || held.stream().anyMatch(entry -> entry.stamp == stamp && !entry.ahead)
                    || (neededBytes + bytes <= limit.getAsLong() / 2
                            && (waiting.isEmpty() || waiting.iterator().next() == this));
        }

        void leaveQueue() {
            if (waiting.remove(this)) {
                wakeFirst();
            }
        }
    }

    LargeEntries(LongSupplier limit) {
        this.limit = limit;
    }

    /** Returns an empty account. {@code wake} must see to it that the merger fetches again soon. */
    Account newAccount(Runnable wake) {
        return new Account(wake);
    }

    private void count(Held entry, int bytes) {
        if (entry.ahead) {
            aheadBytes += bytes;
        } else {
            neededBytes += bytes;
        }
    }

    private void wakeFirst() {
        if (!waiting.isEmpty()) {
            waiting.iterator().next().wake.run();
        }
    }
}
