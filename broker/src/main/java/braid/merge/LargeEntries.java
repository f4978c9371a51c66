package braid.merge;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The memory that all of a node's mergers have for log entries that are larger than a shard's credit. A shard only
 * announces such an entry. It counts from before it is asked for until the reader has taken its page. So does an outsize row of a snapshot.
 *
 * <p>A quarter of the memory may go to entries that are fetched ahead. The rest is for those that a merger needs next, for
 * which mergers take turns. These are given back without waiting for other entries, so each turn comes. But a slow reader's
 * turn is long, so a quarter is kept for entries that have just been written.
 */
final class LargeEntries {
    private record Held(long stamp, int bytes, Room room) {}

    /** A part of the memory. */
    private final class Room {
        final Set<Account> waiting = new LinkedHashSet<>();
        final int part;
        long taken;

        Room(int part) {
            this.part = part;
        }

        boolean fits(long bytes) {
            return taken + bytes <= limit.getAsLong() / part;
        }

        boolean isTurnOf(Account account, long bytes) {
            return taken == 0
                    || (fits(bytes) && (waiting.isEmpty() || waiting.iterator().next() == account));
        }

        void leave(Account account) {
            if (waiting.remove(account)) {
                wakeFirst();
            }
        }

        void wakeFirst() {
            if (!waiting.isEmpty()) {
                waiting.iterator().next().wake.run();
            }
        }
    }

    private final LongSupplier limit;
    private final Room forAhead = new Room(4);
    private final Room forAny = new Room(2);
    private final Room forLive = new Room(4);

    /** What one merger or snapshot holds. */
    final class Account {
        private final List<Held> held = new ArrayList<>(0);
        private final Runnable wake;

        private Account(Runnable wake) {
            this.wake = wake;
        }

        /** Asks for the entries up to {@code last} for which there is room, given that all are here up to {@code merged}. */
        void fetch(List<ShardSubscription> subscriptions, long merged, long last, boolean live) {
            long needed = 0;
            for (ShardSubscription subscription : subscriptions) {
                needed += subscription.through() == merged && merged < last ? subscription.heldBack() : 0;
            }
            Room turn = live && forLive.isTurnOf(this, needed) ? forLive : forAny;
            if (needed > 0 && !turn.isTurnOf(this, needed) && !hasPartOf(merged + 1)) {
                forAny.waiting.add(this);
                if (live) {
                    forLive.waiting.add(this);
                } else {
                    forLive.leave(this);
                }
                return;
            }
            leaveQueue();
            for (ShardSubscription subscription : subscriptions) {
                int bytes = subscription.through() < last ? subscription.heldBack() : 0;
                boolean ahead = subscription.through() > merged;
                if (bytes > 0 && (!ahead || forAhead.fits(bytes))) {
                    Held entry = new Held(subscription.through() + 1, bytes, ahead ? forAhead : turn);
                    held.add(entry);
                    entry.room.taken += bytes;
                    subscription.allow();
                }
            }
        }

        /** Asks for room for a snapshot's next row. Without it, the account waits in line. */
        boolean tryTake(long stamp, int bytes) {
            if (!forAny.isTurnOf(this, bytes)) {
                forAny.waiting.add(this);
                return false;
            }
            held.add(new Held(stamp, bytes, forAny));
            forAny.taken += bytes;
            leaveQueue();
            return true;
        }

        /** Gives back the entries up to a stamp. */
        void releaseThrough(long stamp) {
            for (int i = held.size() - 1; i >= 0; i--) {
                if (held.get(i).stamp <= stamp) {
                    Held entry = held.remove(i);
                    entry.room.taken -= entry.bytes;
                    entry.room.wakeFirst();
                }
            }
        }

        void clear() {
            leaveQueue();
            releaseThrough(Long.MAX_VALUE);
        }

        /** One that has had its turn for a part of a stamp must get the rest, or it could never give that part back. */
        private boolean hasPartOf(long stamp) {
            return held.stream().anyMatch(entry -> entry.stamp == stamp && entry.room != forAhead);
        }

        void leaveQueue() {
            forAny.leave(this);
            forLive.leave(this);
        }
    }

    LargeEntries(LongSupplier limit) {
        this.limit = limit;
    }

    /** Returns an empty account. {@code wake} must see to it that the merger fetches again soon. */
    Account newAccount(Runnable wake) {
        return new Account(wake);
    }
}
