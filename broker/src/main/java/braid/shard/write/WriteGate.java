package braid.shard.write;

import static java.util.Objects.requireNonNull;

import braid.host.Heap;
import braid.host.HeapShare;
import braid.host.Loop;
import braid.link.DelayWindow;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.FairShare;
import braid.model.Limits;
import braid.model.Table;
import braid.peer.NodeContext;
import braid.peer.Tenants;
import braid.protocol.Use.Resource;
import braid.protocol.Use.Tenant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Shares a node's write path among the tables and tokens that write to its shards.
 *
 * <p>Behind the gate all writes queue together: for the encoder, the links to followers and the disk. So the gate lets in
 * only as many bytes as come out again quickly. The rest wait here, each account's apart, and an account that writes
 * little passes them.
 */
final class WriteGate {
    /** How much queueing behind the gate is put up with, beyond the tick for which a batch is gathered. */
    private static final long SLACK_MICROS = 80_000;

    /** The same beside a light writer, whose wait matters more than the last of the heavy ones' throughput. */
    private static final long TIGHT_SLACK_MICROS = 2_000;

    /** A writer is light beside one that writes this many times as much, and is remembered for a while. */
    private static final int TIMES_HEAVIER = 16;

    private static final long REMEMBERED_MICROS = 10_000_000;

    /** A batch that takes longer is held up by its own shard, and must not keep its account out of the others. */
    private static final long STUCK_MICROS = 400_000;

    /**
     * On a slow disk a batch may take so many of the node's syncs longer. Otherwise every batch would count as held up, and the gate
     * would let in more than comes out.
     */
    private static final int SYNCS_BEFORE_STUCK = 4;

    /** A leader whose sync takes longer hands over, so that is no measure of a commit. */
    private static final long LONGEST_SYNC_MICROS = 1_000_000;

    /** A shorter wait is that of any burst, and is not reported. */
    private static final long NOTICED_MICROS = 50_000;

    private static final long SWEEP_MICROS = 100_000;
    private static final int MOST_UNITS = 64;

    /** Without a light writer this much is always let in, so that a hiccup of the disk costs no throughput afterwards. */
    private static final int UNITS_WITHOUT_LIGHT = 16;

    /** A window that doubled would also double the wait before the first slow answer came. */
    private static final int GROWTH_DIVISOR = 4;

    /** An account that has less than this part of a unit under way never waits. */
    private static final int LIGHT_DIVISOR = 4;

    private static final int LEAST_RETRY_MILLIS = 100;

    /** A leader has a batch as it came, sorted, and in its entry. */
    private static final int COPIES = 3;

    /** Who writes: a token, which is empty in a cluster without them, to a table. */
    record Source(String token, int table) {
        /** Asked for each batch. The methods that a record has by itself are slow without the optimising compiler. */
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Source that && table == that.table && token.equals(that.token);
        }

        @Override
        public int hashCode() {
            return 31 * token.hashCode() + table;
        }
    }

    /** A batch, from the time that it comes to the gate until it is answered. */
    static final class Pass {
        private final Account account;
        private final long session;
        private final int bytes;
        private long turn;

        /** When it came to the gate, and later when it entered. */
        private long since;

        private boolean underWay;

        /** What it has of the room for outsize batches. */
        private long reserved;

        private Pass(Account account, long session, int bytes, long since) {
            this.since = since;
            this.account = account;
            this.session = session;
            this.bytes = bytes;
        }
    }

    /** What waits at the gate. */
    interface Waiter {
        /** Called once, when the batch may go on. It must be followed by {@link #leave}. */
        void enter(Pass pass, boolean hasWaited);
    }

    private record Waiting(Pass pass, Waiter waiter) {}

    private static final class Account {
        final ArrayDeque<Waiting> queue = new ArrayDeque<>();
        long underWay;
        long waiting;
        long lastTurn;
        long entered;
        boolean wasHeldBack;
    }

    /** A session with batches that wait. Its later ones must follow them, whatever their table. */
    private static final class Held {
        final Account account;
        int batches;

        Held(Account account) {
            this.account = account;
        }
    }

    /** Hears, about ten times a second, what each source has written. */
    interface Meter {
        void count(Source source, long bytes, boolean heldBack);
    }

    private final Loop loop;
    private final LongSupplier tickMicros;
    private final LongSupplier syncMicros;
    private final Meter meter;
    private final int lightBytes;
    private final long leastWithoutLight;
    private final Heap heap;
    private final DelayWindow window;
    private final Map<Source, Account> accounts = new LinkedHashMap<>();
    private final List<Account> backlogged = new ArrayList<>();
    private final Long2ObjectHashMap<Held> heldSessions = new Long2ObjectHashMap<>();
    private final ArrayDeque<Pass> oldestFirst = new ArrayDeque<>();
    private long underWay;
    private long waiting;
    private long outsizeReserved;
    private long outsizeSealing;

    /** Counts bytes. Each batch that waits gets the turn at which it would be through if all accounts went side by side. */
    private long turn;

    private boolean admitting;
    private long tightUntil = Long.MIN_VALUE;

    /** Returns the gate of a node. */
    static WriteGate of(NodeContext context, LongSupplier syncMicros) {
        int unit = context.config().tuning().windowBytes();
        Tenants tenants = context.counters().tenants();
        return new WriteGate(
                context.loop(), context::tickMicros, syncMicros, unit, context.host(), (source, bytes, heldBack) -> {
                    Table table = context.catalog().table(source.table);
                    tenants.count(Resource.WRITES, Tenant.table(table == null ? "" : table.name()), bytes, heldBack);
                    tenants.count(Resource.WRITES, Tenant.token(source.token), bytes, heldBack);
                });
    }

    /**
     * Makes a gate.
     *
     * @param syncMicros how long the node's disk has lately taken for a sync
     * @param unitBytes what is always let in, however slowly it comes out
     */
    WriteGate(Loop loop, LongSupplier tickMicros, LongSupplier syncMicros, int unitBytes, Heap heap, Meter meter) {
        this.loop = loop;
        this.tickMicros = tickMicros;
        this.syncMicros = syncMicros;
        this.meter = meter;
        this.lightBytes = unitBytes / LIGHT_DIVISOR;
        this.leastWithoutLight = (long) UNITS_WITHOUT_LIGHT * unitBytes;
        this.heap = heap;
        this.window = new DelayWindow(
                unitBytes,
                unitBytes,
                (int) Math.min(Integer.MAX_VALUE / 2, (long) MOST_UNITS * unitBytes),
                GROWTH_DIVISOR);
    }

    /** Lets a batch in, now or later, or throws {@code OVERLOADED} if its account has too much waiting. */
    void offer(Source source, long session, int bytes, long now, Waiter waiter) {
        Held held = heldSessions.isEmpty() ? null : heldSessions.get(session);
        Account account = held != null ? held.account : accountOf(source);
        Pass pass = new Pass(account, session, bytes, now);
        if (account.queue.isEmpty() && (isLight(pass) || (backlogged.isEmpty() && hasRoom(account, now)))) {
            reserveIfOutsize(pass);
            enter(pass, waiter, false, now);
            return;
        }
        long room = Math.min(HeapShare.WAITING_WRITES.of(heap), (long) MOST_UNITS * Limits.VALUE_BYTES);
        if (!FairShare.admits(account.waiting, room - waiting)) {
            throw refusal(account, "This table's writers send more than the node can save.");
        }
        reserveIfOutsize(pass);
        pass.turn = Math.max(turn, account.lastTurn) + bytes;
        account.lastTurn = pass.turn;
        if (account.queue.isEmpty()) {
            backlogged.add(account);
        }
        account.queue.add(new Waiting(pass, waiter));
        account.waiting += bytes;
        waiting += bytes;
        heldSessions.computeIfAbsent(session, key -> new Held(account)).batches++;
        admitSoon();
    }

    /** Says that a batch is answered. Only one that was saved shows how long the way takes. */
    void leave(Pass pass, boolean saved, long now) {
        if (saved) {
            long slack = now < tightUntil ? TIGHT_SLACK_MICROS : SLACK_MICROS;
            window.onAnswered(pass.bytes, now - pass.since, slack + tickMicros.getAsLong(), waiting > 0);
        }
        release(pass);
        unreserve(pass);
    }

    /** Counts an outsize entry of any replica here until history has it, and then with a negative amount. */
    void addSealing(int bytes) {
        outsizeSealing += bytes;
    }

    /** Takes away the waiters that are of no use any more. They never enter. */
    void withdraw(Predicate<Waiter> which) {
        for (Account account : backlogged) {
            account.queue.removeIf(each -> {
                boolean goes = which.test(each.waiter);
                if (goes) {
                    stopWaiting(each.pass);
                    unreserve(each.pass);
                }
                return goes;
            });
        }
        backlogged.removeIf(account -> account.queue.isEmpty());
        admitSoon();
    }

    /** The windows let in one batch for each account, and forget a slow one. This counts until the answer, and one batch always fits. */
    private void reserveIfOutsize(Pass pass) {
        if (pass.bytes > Limits.OUTSIZE_BYTES) {
            long room = HeapShare.OUTSIZE_WRITES.of(heap);
            long bytes = (long) COPIES * pass.bytes;
            if (outsizeSealing > room || (outsizeReserved > 0 && outsizeReserved + bytes > room)) {
                throw refusal(pass.account, "The node has no memory for another large value just now.");
            }
            pass.reserved = bytes;
            outsizeReserved += bytes;
        }
    }

    private void unreserve(Pass pass) {
        outsizeReserved -= pass.reserved;
        pass.reserved = 0;
    }

    /** Writers that are refused together must not come back together. */
    private BraidException refusal(Account account, String why) {
        account.wasHeldBack = true;
        return new BraidException(
                ErrorCode.OVERLOADED, why, loop.random().nextInt(LEAST_RETRY_MILLIS, 5 * LEAST_RETRY_MILLIS));
    }

    private Account accountOf(Source source) {
        Account account = accounts.get(source);
        if (account == null) {
            if (accounts.isEmpty()) {
                loop.schedule(SWEEP_MICROS, this::sweep);
            }
            account = new Account();
            accounts.put(source, account);
        }
        return account;
    }

    private boolean isLight(Pass pass) {
        return pass.account.underWay + pass.bytes <= lightBytes;
    }

    private boolean hasRoom(Account account, long now) {
        long bytes = now < tightUntil ? window.bytes() : Math.max(window.bytes(), leastWithoutLight);
        return FairShare.admits(account.underWay, Math.min(bytes, HeapShare.WRITES_UNDER_WAY.of(heap)) - underWay);
    }

    private void enter(Pass pass, Waiter waiter, boolean hasWaited, long now) {
        pass.account.wasHeldBack |= now - pass.since > NOTICED_MICROS;
        pass.since = now;
        pass.underWay = true;
        pass.account.underWay += pass.bytes;
        pass.account.entered += pass.bytes;
        underWay += pass.bytes;
        oldestFirst.add(pass);
        waiter.enter(pass, hasWaited);
    }

    private void release(Pass pass) {
        if (pass.underWay) {
            pass.underWay = false;
            pass.account.underWay -= pass.bytes;
            underWay -= pass.bytes;
            admitSoon();
        }
        while (!oldestFirst.isEmpty() && !oldestFirst.element().underWay) {
            oldestFirst.remove();
        }
    }

    /** In a task of its own, since batches leave while their shard applies an entry or gives up its lead. */
    private void admitSoon() {
        if (!admitting && !backlogged.isEmpty()) {
            admitting = true;
            loop.execute(this::admit);
        }
    }

    private void admit() {
        admitting = false;
        for (Account next = next(); next != null; next = next()) {
            Waiting first = next.queue.remove();
            if (next.queue.isEmpty()) {
                backlogged.remove(next);
            }
            stopWaiting(first.pass);
            turn = Math.max(turn, first.pass.turn);
            enter(first.pass, first.waiter, true, loop.nowMicros());
        }
    }

    private @Nullable Account next() {
        Account next = null;
        for (Account account : backlogged) {
            Pass first = account.queue.element().pass;
            if ((isLight(first) || hasRoom(account, loop.nowMicros()))
                    && (next == null || first.turn < next.queue.element().pass.turn)) {
                next = account;
            }
        }
        return next;
    }

    private void stopWaiting(Pass pass) {
        pass.account.waiting -= pass.bytes;
        waiting -= pass.bytes;
        if (--requireNonNull(heldSessions.get(pass.session)).batches == 0) {
            heldSessions.remove(pass.session);
        }
    }

    private void sweep() {
        long stuckMicros = STUCK_MICROS + SYNCS_BEFORE_STUCK * Math.min(syncMicros.getAsLong(), LONGEST_SYNC_MICROS);
        while (!oldestFirst.isEmpty() && loop.nowMicros() - oldestFirst.element().since > stuckMicros) {
            release(oldestFirst.element());
        }
        LongSummaryStatistics written = accounts.values().stream()
                .mapToLong(account -> account.entered)
                .filter(bytes -> bytes > 0)
                .summaryStatistics();
        if (written.getMax() >= lightBytes && written.getMin() <= written.getMax() / TIMES_HEAVIER) {
            tightUntil = loop.nowMicros() + REMEMBERED_MICROS;
        }
        accounts.forEach((source, account) -> {
            meter.count(source, account.entered, account.wasHeldBack);
            account.entered = 0;
            account.wasHeldBack = false;
        });
        accounts.values().removeIf(account -> account.underWay == 0 && account.queue.isEmpty());
        if (!accounts.isEmpty()) {
            loop.schedule(SWEEP_MICROS, this::sweep);
        }
    }
}
