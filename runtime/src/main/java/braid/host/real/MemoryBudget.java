package braid.host.real;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import braid.host.Heap;
import braid.host.HeapShare;
import braid.model.FairShare;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The memory that a node spends on its connections, of every protocol. Any thread may call. It is spent in two ways.
 *
 * <p>A {@link Share} waits for the other side: a request that is unfinished, or output that is unsent. Only closing the
 * connection is sure to free it. So when the budget is exceeded, those with the most bytes times waiting time are closed,
 * but first those of a token that holds more than all others together.
 *
 * <p><em>Work</em> is requests that the node has begun, which closing would not free. It ends without the other side's
 * help, so it is bounded by making new requests wait, first those of an account that has its share.
 * Shares never make anyone wait, or stalled clients could stop all.
 */
public final class MemoryBudget {
    /** Heartbeats and fetches are smaller than this, and go on while larger requests wait. */
    public static final int SMALL_BYTES = 32 << 10;

    /** The name of the token that a connection has shown. */
    public static final AttributeKey<String> TOKEN = AttributeKey.valueOf("token");

    private static final Logger LOG = LoggerFactory.getLogger(MemoryBudget.class);

    /** How long a stalled client may keep the budget crowded: the time after which Kafka's clients give up. */
    private static final long STALL_NANOS = Duration.ofSeconds(30).toNanos();

    /** Shares below this are closed last however long they wait, as the request of a long read does. */
    private static final int FREE_BYTES = 4 << 10;

    /** A share that grows by this many times its size at once was nearly empty, as a kept-alive connection is. */
    private static final int NEGLIGIBLE_PART = 16;

    private static final long WARNINGS_APART_NANOS = Duration.ofSeconds(10).toNanos();

    /** Another node is closed only if it holds this many times more, or for this many times longer, than any client. */
    private static final int NODE_PRIORITY = 1_000;

    private final LongSupplier limit;
    private final long ampleLimit;
    private final LongSupplier nanoClock;
    private final AtomicLong held = new AtomicLong();
    private final AtomicLong work = new AtomicLong();
    private final FairShare workByAccount;
    private final RetryLine retries;
    private final OutsizeRoom outsize;
    private final OutsizeRoom outsizeForLive;
    private final AtomicLong evictions = new AtomicLong();
    private final Set<Share> shares = ConcurrentHashMap.newKeySet();

    /** Evicted shares whose threads have not yet freed their memory. */
    private final Queue<Share> evicted = new ConcurrentLinkedQueue<>();

    private long warnedAt;

    /** What one connection holds for one purpose. It counts as waiting since it was last nearly empty, or last shrank. */
    public final class Share {
        private final EventExecutor owner;
        private final Runnable onEvicted;
        private volatile Supplier<String> token = () -> FairShare.EVERYONE;
        private volatile long bytes;
        private volatile long waitingSince;
        private volatile int priority = 1;
        private volatile boolean closed;
        private volatile boolean waitsForItsClient = true;
        private boolean listed;

        private Share(EventExecutor owner, Runnable onEvicted) {
            this.owner = owner;
            this.onEvicted = onEvicted;
        }

        public long bytes() {
            return bytes;
        }

        /** Says what is held now. Growth may evict any of this thread's shares before it returns, this one too. */
        public void set(long now) {
            add(now - bytes);
        }

        /** Like {@link #set}, for a share that several threads change. */
        public void add(long more) {
            if (more != 0 && change(more) && more > 0) {
                onGrown();
            }
        }

        /** Counts this share as that of whichever token the channel shows. */
        public Share chargedTo(Channel channel) {
            token = () -> tokenOf(channel);
            return this;
        }

        /** Says that the client is not at fault for the wait, and so is closed only if the budget is exceeded. */
        public Share waitingForTheCluster() {
            waitsForItsClient = false;
            return this;
        }

        /** Says that the other side has not stalled, though the share has not shrunk. */
        public void onProgress() {
            waitingSince = nanoClock.getAsLong();
        }

        /** Gives everything back, and ignores later changes. */
        public void close() {
            closeIfOpen();
        }

        void belongToNode() {
            priority = NODE_PRIORITY;
        }

        private double costAt(long now) {
            double waited = Math.max(1, Math.min(now - waitingSince, STALL_NANOS));
            return Math.max(0, bytes - FREE_BYTES) * waited / priority;
        }

        private synchronized boolean change(long more) {
            if (closed) {
                return false;
            }
            if (!listed) {
                listed = shares.add(this);
            }
            if (bytes <= Math.max(FREE_BYTES, more / NEGLIGIBLE_PART) || more < 0) {
                onProgress();
            }
            bytes += more;
            held.addAndGet(more);
            return true;
        }

        private synchronized boolean closeIfOpen() {
            boolean wasOpen = !closed;
            closed = true;
            held.addAndGet(-bytes);
            bytes = 0;
            shares.remove(this);
            return wasOpen;
        }
    }

    private record Ranked(Share share, String token, long bytes, double cost) {}

    public MemoryBudget(long limit, LongSupplier nanoClock) {
        this(() -> limit, limit, nanoClock);
    }

    public MemoryBudget(Heap heap, LongSupplier nanoClock) {
        this(() -> HeapShare.CONNECTIONS.of(heap), HeapShare.CONNECTIONS.ampleOf(heap), nanoClock);
    }

    private MemoryBudget(LongSupplier limit, long ampleLimit, LongSupplier nanoClock) {
        this.limit = limit;
        this.ampleLimit = ampleLimit;
        this.workByAccount = new FairShare(ampleLimit / 4);
        // Less than what a large write leaves to others, or those behind one would keep it out.
        this.retries = new RetryLine(() -> limit.getAsLong() / 10, nanoClock);
        this.outsize = new OutsizeRoom(() -> limit.getAsLong() / 2);
        this.outsizeForLive = new OutsizeRoom(() -> limit.getAsLong() / 8);
        this.nanoClock = nanoClock;
        this.warnedAt = nanoClock.getAsLong() - WARNINGS_APART_NANOS;
    }

    /** Returns a node's budget. The JVM allows as much memory outside the heap as in it. */
    public static MemoryBudget ofHeap() {
        return new MemoryBudget(RealHeap.INSTANCE, System::nanoTime);
    }

    /** Returns the budget of a client, which talks only to nodes. */
    static MemoryBudget unlimited() {
        return new MemoryBudget(Long.MAX_VALUE, System::nanoTime);
    }

    public static String tokenOf(Channel channel) {
        return Objects.requireNonNullElse(channel.attr(TOKEN).get(), FairShare.EVERYONE);
    }

    /** Returns an empty share. {@code onEvicted} runs on the owner's thread, and must free the memory. */
    public Share newShare(EventExecutor owner, Runnable onEvicted) {
        return new Share(owner, onEvicted);
    }

    /** Counts a request that has begun, or with a negative amount one that has ended. */
    public void addWork(long bytes) {
        work.addAndGet(bytes);
    }

    /** Returns whether a request of this size may begin, or go on arriving. */
    public boolean admits(long requestBytes) {
        return work.get() < (requestBytes <= SMALL_BYTES ? limit() / 2 : limit() / 4);
    }

    /** Like {@link #addWork(long)}, for a write of an account, such as a token or a table. */
    public void addWork(String account, long bytes) {
        workByAccount.add(account, bytes);
        addWork(bytes);
    }

    /**
     * Counts a write as {@link #addWork(String, long)} does if it is admitted, in one step, so that threads cannot each
     * admit one into the same room. One that takes much of the budget also leaves room for what connections hold, such as
     * the answer to the one before it.
     *
     * @param requestBytes what its connection holds of it
     */
    public synchronized boolean tryAddWork(String account, long requestBytes, long bytes) {
        long others = used() - requestBytes;
        boolean admitted = admits(account, requestBytes)
                && (bytes <= limit() / 4 || others + bytes <= limit() || others < limit() / 8);
        if (admitted) {
            addWork(account, bytes);
        }
        return admitted;
    }

    /** Like {@link #admits(long)}, but an account has only its share of the room, and for its small writes too. */
    boolean admits(String account, long requestBytes) {
        return workByAccount.heldBy(account) == 0
                ? work.get() < limit() / 2
                : workByAccount.admits(account) && admits(requestBytes);
    }

    /**
     * Like {@link #admits(long)}, but an account with nothing under way finds room beside those that take all they can. It is
     * for writes that wait and are never refused, and so leaves room for small requests.
     */
    public boolean admitsInTurn(String account, long requestBytes) {
        return admits(requestBytes) || (!hasWorkOf(account) && work.get() < limit() / 8 * 3);
    }

    public OutsizeRoom outsize() {
        return outsize;
    }

    /** Returns the room for pages that have just been written. A turn at it must be short, whatever its client does. */
    public OutsizeRoom outsizeForLive() {
        return outsizeForLive;
    }

    /** Returns whether connections can hold so much more for long, and leave a quarter for those that come and go. */
    public boolean canSpare(long bytes) {
        return used() + bytes <= limit() / 4 * 3;
    }

    public RetryLine retries() {
        return retries;
    }

    public boolean hasWorkOf(String account) {
        return workByAccount.heldBy(account) != 0;
    }

    /** Returns whether work alone fills the budget, so that even what was admitted must not add to it. */
    public boolean isExhausted() {
        return work.get() >= limit();
    }

    /** Returns whether half is spent. Replies that can be made shorter then should be. */
    public boolean isCrowded() {
        return used() >= limit() / 2;
    }

    /** Returns the limit for now, which is lower while the heap is crowded. */
    public long limit() {
        return limit.getAsLong();
    }

    /** Returns the highest limit, from which those on a single request follow. */
    public long ampleLimit() {
        return ampleLimit;
    }

    public long used() {
        return held.get() + work.get();
    }

    /** Returns what the connections of each token hold. It takes a look at them all. */
    public Map<String, Long> byToken() {
        return shares.stream().collect(groupingBy(share -> share.token.get(), summingLong(Share::bytes)));
    }

    public long evictions() {
        return evictions.get();
    }

    /** Ends the crowding that stalled clients cause. To be called about once a second. */
    public void sweep() {
        if (isCrowded()) {
            long stalledSince = nanoClock.getAsLong() - STALL_NANOS;
            evictDownTo(
                    limit() / 2 - work.get(),
                    share -> share.waitsForItsClient
                            && share.bytes > SMALL_BYTES
                            && share.waitingSince - stalledSince <= 0);
        }
    }

    private void onGrown() {
        long room = Math.max(limit() - work.get(), limit() / 4);
        if (held.get() > room) {
            evictDownTo(room - room / 8, share -> share.bytes > 0); // With some to spare, since ranking takes time.
        }
        // A busy thread may read thousands of sockets before it runs a task. It must not take more until it has freed.
        freeEvicted();
    }

    private synchronized void evictDownTo(long heldBytes, Predicate<Share> candidate) {
        if (held.get() <= heldBytes) {
            return; // Another thread has done it.
        }
        long now = nanoClock.getAsLong();
        List<Ranked> ranking = shares.stream()
                .filter(candidate)
                .map(share -> new Ranked(share, share.token.get(), share.bytes, share.costAt(now)))
                .sorted(Comparator.comparingDouble(Ranked::cost).reversed())
                .toList();
        Map<String, Long> byToken = new HashMap<>(byToken());
        for (Ranked ranked : ranking) {
            long ofToken = byToken.getOrDefault(ranked.token, 0L);
            boolean hasMost = !ranked.token.equals(FairShare.EVERYONE) && 2 * ofToken > held.get();
            if (hasMost && held.get() > heldBytes) {
                byToken.put(ranked.token, ofToken - ranked.bytes);
                evict(ranked.share, now);
            }
        }
        for (int i = 0; i < ranking.size() && held.get() > heldBytes; i++) {
            evict(ranking.get(i).share, now);
        }
    }

    private void evict(Share share, long now) {
        if (!share.closeIfOpen()) {
            return;
        }
        evictions.incrementAndGet();
        evicted.add(share);
        share.owner.execute(this::freeEvicted);
        if (now - warnedAt >= WARNINGS_APART_NANOS) {
            warnedAt = now;
            LOG.warn(
                    "Closing stalled connections, {} so far: unfinished requests and unsent replies may take {} MiB",
                    evictions.get(),
                    limit() >> 20);
        }
    }

    private void freeEvicted() {
        if (!evicted.isEmpty()) {
            for (Share share : List.copyOf(evicted)) {
                if (share.owner.inEventLoop() && evicted.remove(share)) {
                    share.onEvicted.run();
                }
            }
        }
    }
}
