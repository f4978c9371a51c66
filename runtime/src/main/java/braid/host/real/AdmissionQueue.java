package braid.host.real;

import braid.host.Loop;
import braid.host.NodeMemory;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Gives out memory to work before it starts, in order of arrival. Any thread may call. Three rules keep neighbours apart.
 *
 * <ul>
 *   <li>An <em>account</em>, such as a table and a token, takes at most half of what the others leave. Its further work waits
 *       without holding up theirs, and its first piece of work, if that is small, passes the queue.
 *   <li>Work that is larger than half the room counts as that half, so it neither waits for ever nor stops all else.
 *   <li>Work that has not ended after a second is <em>overdue</em>: it waits for something, such as a shard without a
 *       majority. It has as much room again, and takes from the others' only beyond that.
 * </ul>
 */
public final class AdmissionQueue {
    private static final long OVERDUE_NANOS = 1_000_000_000;

    /** Small work that passes the queue has this part of the room on top. */
    private static final int PART_FOR_SMALL = 8;

    private static final long LOOK_MICROS = 100_000;

    private enum State {
        WAITING,
        RUNNING,
        OVERDUE,
        ENDED
    }

    private static final class Account {
        final String name;
        final ArrayDeque<Reservation> waiting = new ArrayDeque<>(1);
        long running;
        long overdue;
        long movedAt;

        Account(String name, long now) {
            this.name = name;
            this.movedAt = now;
        }
    }

    /** A place in the queue, and then the memory. It must be closed. */
    public final class Reservation {
        private final Account account;
        private final long number = arrivals++;
        private long bytes;
        private long weight;
        private boolean huge;
        private long grantedAt;
        private State state = State.WAITING;
        private Runnable onGranted = () -> {};

        private Reservation(Account account, long bytes) {
            this.account = account;
            this.bytes = Math.max(1, bytes);
        }

        /** Whoever waits must ask now and then, since that is when other work is found to be overdue. */
        public boolean isGranted() {
            synchronized (AdmissionQueue.this) {
                if (state == State.WAITING) {
                    grantDue();
                }
                return state == State.RUNNING || state == State.OVERDUE;
            }
        }

        /** Completes on a loop, later, once it is granted or closed. Until then {@code meanwhile} runs there at intervals. */
        public CompletableFuture<Void> await(Loop loop, Runnable meanwhile) {
            CompletableFuture<Void> over = new CompletableFuture<>();
            Loop.Timer looks = loop.every(LOOK_MICROS, () -> {
                if (!isGranted()) {
                    meanwhile.run();
                }
            });
            afterWaiting(() -> loop.execute(() -> {
                looks.cancel();
                over.complete(null);
            }));
            return over;
        }

        /** Returns for how long the work that it waits behind has stood still. */
        public long stalledNanos() {
            synchronized (AdmissionQueue.this) {
                return nanoClock.getAsLong() - (account.running + account.overdue > 0 ? account.movedAt : movedAt);
            }
        }

        /** Changes the size of what is granted, unless that is growth for which there is no room. */
        public boolean tryResize(long newBytes) {
            synchronized (AdmissionQueue.this) {
                long more = newBytes - bytes;
                boolean fits = more <= 0 || 2 * more + account.running + load() <= room.getAsLong();
                if (fits) {
                    resize(newBytes);
                }
                return fits;
            }
        }

        /** Says what granted work has turned out to take. */
        public void resize(long newBytes) {
            synchronized (AdmissionQueue.this) {
                count(-1);
                bytes = Math.max(1, newBytes);
                weight = weightOf(bytes);
                huge = isHuge(this);
                count(1);
                grantDue();
            }
        }

        /** Gives up the memory or the place. It may be repeated. */
        public void close() {
            synchronized (AdmissionQueue.this) {
                if (state == State.WAITING) {
                    leaveQueue(this);
                } else if (state != State.ENDED) {
                    count(-1);
                    running.remove(this);
                    noteMove();
                }
                state = State.ENDED;
                if (account.running + account.overdue == 0 && account.waiting.isEmpty()) {
                    accounts.remove(account.name, account);
                }
                grantDue();
            }
        }

        /** The listener runs under the queue's lock, so it must only hand a task to a thread. */
        void afterWaiting(Runnable listener) {
            synchronized (AdmissionQueue.this) {
                onGranted = listener;
                if (state != State.WAITING) {
                    listener.run();
                }
            }
        }

        private void grant() {
            state = State.RUNNING;
            weight = weightOf(bytes);
            huge = isHuge(this);
            noteMove();
            grantedAt = account.movedAt;
            running.add(this);
            count(1);
        }

        private void noteMove() {
            account.movedAt = nanoClock.getAsLong();
            movedAt = bytes > MemoryBudget.SMALL_BYTES ? account.movedAt : movedAt;
        }

        private void count(int sign) {
            if (state == State.RUNNING) {
                account.running += sign * weight;
                runningWeight += sign * weight;
            } else if (state == State.OVERDUE) {
                account.overdue += sign * weight;
                overdueWeight += sign * weight;
            } else {
                return;
            }
            reserved += sign * bytes;
            hugeOnes += huge ? sign : 0;
            meter.accept(reserved);
        }
    }

    private final LongSupplier room;
    private final LongConsumer meter;
    private final LongSupplier nanoClock;
    private final Map<String, Account> accounts = new HashMap<>();

    /** Each account's first that waits. */
    private final NavigableSet<Reservation> firsts = new TreeSet<>(Comparator.comparingLong(each -> each.number));

    /** The oldest first. */
    private final Set<Reservation> running = new LinkedHashSet<>();

    private long arrivals;
    private long runningWeight;
    private long overdueWeight;
    private long reserved;
    private int hugeOnes;
    private long movedAt;

    /** Makes the queue of a pool, of which half is for overdue work. */
    AdmissionQueue(NodeMemory.Pool pool, LongSupplier nanoClock) {
        this(() -> pool.limit() / 2, pool::set, nanoClock);
    }

    AdmissionQueue(LongSupplier room, LongConsumer meter, LongSupplier nanoClock) {
        this.room = room;
        this.meter = meter;
        this.nanoClock = nanoClock;
        this.movedAt = nanoClock.getAsLong();
    }

    public synchronized Reservation reserve(String account, long bytes) {
        Account owner = accounts.computeIfAbsent(account, name -> new Account(name, nanoClock.getAsLong()));
        Reservation reservation = new Reservation(owner, bytes);
        if (firsts.isEmpty() && !isHuge(reservation) && isWithinShare(reservation) && fits(reservation)) {
            reservation.grant();
            return reservation;
        }
        movedAt = firsts.isEmpty() ? nanoClock.getAsLong() : movedAt;
        owner.waiting.add(reservation);
        firsts.add(owner.waiting.element());
        grantDue();
        return reservation;
    }

    public synchronized boolean hasWaiting(String account) {
        Account owner = firsts.isEmpty() ? null : accounts.get(account);
        return owner != null && !owner.waiting.isEmpty();
    }

    public synchronized long reserved() {
        return reserved;
    }

    /** Returns whether so much is overdue that work which is known to join it should not start. */
    public synchronized boolean isClogged() {
        noteOverdue();
        return overdueWeight > room.getAsLong() / 4;
    }

    /** Returns whether that is so, and more is taken than any one account can come to hold. */
    public synchronized boolean isCloggedBySeveral() {
        return isClogged() && overdueWeight + runningWeight > room.getAsLong() + room.getAsLong() / 2;
    }

    private void grantDue() {
        if (firsts.isEmpty()) {
            return;
        }
        noteOverdue();
        boolean blocked = false;
        boolean hugeWaits = false;
        for (Reservation next = firsts.first(); next != null; next = firsts.higher(next)) {
            hugeWaits |= isWithinShare(next) && overflows(next);
            if (!isWithinShare(next) || (hugeWaits && isHuge(next))) {
                continue;
            }
            if ((!blocked && fits(next)) || mayPass(next)) {
                next.grant();
                leaveQueue(next);
            } else {
                blocked = true;
            }
        }
    }

    /** Work that is larger than the room starts beside other such work only if the room for all really holds it. */
    private boolean overflows(Reservation next) {
        return isHuge(next) && hugeOnes > 0 && reserved + next.bytes > 2 * room.getAsLong();
    }

    private boolean isHuge(Reservation next) {
        return next.bytes > room.getAsLong();
    }

    private boolean isWithinShare(Reservation next) {
        return next.account.running + next.account.overdue == 0
                || 2 * weightOf(next.bytes) + load(next.account.running, next.account.overdue) + load()
                        <= room.getAsLong();
    }

    private boolean fits(Reservation next) {
        return load() + weightOf(next.bytes) <= room.getAsLong();
    }

    private boolean mayPass(Reservation next) {
        return next.account.running + next.account.overdue + next.bytes <= MemoryBudget.SMALL_BYTES
                && load() < room.getAsLong() + room.getAsLong() / PART_FOR_SMALL;
    }

    private long weightOf(long bytes) {
        return Math.min(bytes, room.getAsLong() / 2);
    }

    private long load() {
        return load(runningWeight, overdueWeight);
    }

    private long load(long runs, long overdue) {
        return runs + Math.max(0, overdue - room.getAsLong());
    }

    private void leaveQueue(Reservation reservation) {
        reservation.account.waiting.remove(reservation);
        firsts.remove(reservation);
        if (!reservation.account.waiting.isEmpty()) {
            firsts.add(reservation.account.waiting.element());
        }
        reservation.onGranted.run();
    }

    private void noteOverdue() {
        long now = nanoClock.getAsLong();
        for (Iterator<Reservation> oldestFirst = running.iterator(); oldestFirst.hasNext(); ) {
            Reservation oldest = oldestFirst.next();
            if (now - oldest.grantedAt < OVERDUE_NANOS) {
                return;
            }
            oldestFirst.remove();
            oldest.count(-1);
            oldest.state = State.OVERDUE;
            oldest.count(1);
        }
    }
}
