package braid.client;

import braid.host.Loop;
import braid.link.Futures;
import braid.link.Link;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.PageReader;
import braid.model.View;
import braid.protocol.ReadProtocol.FindRelays;
import braid.protocol.ReadProtocol.Relay;
import braid.protocol.ReadProtocol.Relays;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions that fill one consumer's inbox, within one budget of bytes. Made and owned by the loop, but
 * any thread may open, connect, drop and close.
 */
final class SubscriptionSet {
    static final long NEVER = Long.MAX_VALUE;

    private static final long REVIEW_MICROS = 3_000_000;
    private static final int MAX_WINDOW_BYTES = 4 << 20;

    final Inbox inbox;
    final Scan scan;
    final String group;
    /** A subscription ends once it is complete up to here. */
    final long lastStamp;

    /** Why subscriptions were last turned away, until they are served again. */
    final Map<Subscription, BraidException> obstacles = new ConcurrentHashMap<>();

    private final LoopGate gate;
    private final PageRouter switchboard;
    private final Feed feed;
    private final boolean firstLayout;
    private final List<String> via;
    private final int bufferBytes;
    private final Set<Subscription> subscriptions = new LinkedHashSet<>();
    private final Loop.Timer reviewer;
    private final CompletableFuture<Boolean> expiredAtOnce = new CompletableFuture<>();
    private Runnable onAllComplete = () -> {};
    private int streamsServed;
    private boolean failed;

    SubscriptionSet(LoopGate gate, PageRouter switchboard, Feed feed, ReadOptions options, long lastStamp) {
        this.gate = gate;
        this.switchboard = switchboard;
        this.feed = feed;
        this.group = options.group;
        this.firstLayout = options.readsFirstLayout();
        this.via = options.via;
        this.bufferBytes = options.bufferBytes;
        this.lastStamp = lastStamp;
        this.inbox = new Inbox(gate);
        this.scan = new Scan(feed, firstLayout, new PageReader());
        this.reviewer = switchboard.nodes.loop.every(
                REVIEW_MICROS, () -> List.copyOf(subscriptions).forEach(Subscription::review));
        switchboard.intakes.add(this);
    }

    void onAllComplete(Runnable callback) {
        onAllComplete = callback;
    }

    /** Adds the stream of a cursor. Reading begins with {@link #connect()}. */
    Subscription open(Cursor after, long epoch) {
        checkIsOwn(after);
        View view = new View(feed.id(), feed.identity(), after.stream(), firstLayout);
        Subscription subscription = new Subscription(this, switchboard, view, after, epoch);
        gate.execute(() -> subscriptions.add(subscription));
        return subscription;
    }

    /** Finds a node for the streams that have been opened, all together so that they share a connection. */
    void connect() {
        gate.execute(this::place);
    }

    /** Reading teaches a client of other nodes. A worker that is given no stream would know only those that it named. */
    void learnOfNodes() {
        if (via.isEmpty()) {
            Nodes nodes = switchboard.nodes;
            var unused = nodes.call(new FindRelays(feed.id(), List.of(0), nodes.zone))
                    .thenAccept(found -> found.relays().forEach(relay -> nodes.learn(relay.addresses())));
        }
    }

    /** Takes the streams that come on a link to where they are best read now, unless the caller has named the nodes. */
    void leave(Link link) {
        if (!via.isEmpty() || subscriptions.stream().noneMatch(each -> each.isOn(link))) {
            return;
        }
        // Streams on shortcuts keep one relay in common, for when they need it again.
        List<Subscription> placed = subscriptions.stream()
                .filter(each -> each.isOn(link) || each.hasShortcut())
                .toList();
        Set<Subscription> leaving =
                placed.stream().filter(each -> each.isOn(link)).collect(Collectors.toSet());
        Futures.whenDone(
                switchboard.nodes.loop,
                findRelays(placed),
                found -> found.relays().stream()
                        .filter(relay -> !relay.addresses().isEmpty())
                        .forEach(relay -> servedBy(relay, placed).forEach(each -> {
                            if (leaving.contains(each)) {
                                each.relocate(relay.addresses());
                            } else {
                                each.follow(relay.addresses(), false);
                            }
                        })),
                refusal -> {});
    }

    /** Stops reading a stream. None of its batches is taken after this call. */
    void drop(Subscription subscription) {
        subscription.slot.remove();
        gate.execute(() -> {
            subscription.stop();
            subscriptions.remove(subscription);
            onStreamComplete();
        });
    }

    /**
     * Says whether a stream's start was refused as expired, once that has happened or all have had a page. After any
     * other failure, or the client's timeout, the answer is no.
     */
    CompletableFuture<Boolean> expiresAtOnce() {
        Nodes nodes = switchboard.nodes;
        Loop.Timer timeout = nodes.loop.schedule(nodes.timeoutMicros, () -> expiredAtOnce.complete(false));
        return expiredAtOnce.whenComplete((expired, never) -> timeout.cancel());
    }

    @Nullable
    BraidException obstacle() {
        return obstacles.values().stream().findAny().orElse(null);
    }

    void onFirstPage() {
        if (++streamsServed == subscriptions.size()) {
            expiredAtOnce.complete(false);
        }
    }

    int windowBytes() {
        return Math.max(2, Math.min(MAX_WINDOW_BYTES, bufferBytes / Math.max(1, subscriptions.size())));
    }

    void onStreamComplete() {
        if (lastStamp != NEVER && !failed && subscriptions.stream().allMatch(Subscription::isStopped)) {
            onAllComplete.run();
        }
    }

    void fail(BraidException why) {
        if (!failed) {
            failed = true;
            reviewer.cancel();
            switchboard.intakes.remove(this);
            subscriptions.forEach(Subscription::stop);
            inbox.fail(why);
            expiredAtOnce.complete(why.code() == ErrorCode.CURSOR_EXPIRED);
        }
    }

    /** Ends everything for a consumer that has closed. Any thread may call. */
    void close(String what) {
        BraidException closed = new BraidException(ErrorCode.CLOSED, "The " + what + " was closed.");
        inbox.close(closed);
        gate.execute(() -> fail(closed));
    }

    void checkIsOwn(Cursor cursor) {
        checkFits(cursor, feed, firstLayout);
    }

    static void checkFits(Cursor cursor, Feed feed, boolean firstLayout) {
        if (cursor.firstLayout() && !firstLayout) {
            throw new BraidException(
                    ErrorCode.CURSOR_FOREIGN,
                    "The cursor is of a stream as the first layout has it, and what is being read follows moves.");
        }
        if (cursor.feedIdentity() != feed.identity()) {
            throw new BraidException(
                    ErrorCode.CURSOR_FOREIGN,
                    "The cursor is not from '%s' of this cluster, but from another feed, or one that was made anew."
                            .formatted(feed.name()));
        }
        if (!firstLayout) {
            cursor.requireKnownLayout(feed);
        }
    }

    private void place() {
        if (failed || subscriptions.isEmpty()) {
            return;
        }
        List<Subscription> current = List.copyOf(subscriptions);
        if (!via.isEmpty()) {
            current.forEach(subscription -> subscription.follow(via, true));
            return;
        }
        Nodes nodes = switchboard.nodes;
        Futures.whenDone(
                nodes.loop,
                findRelays(current),
                found -> found.relays().forEach(relay -> follow(relay, current)),
                // Any node can serve any stream, and will say so if the trouble is final.
                refusal -> follow(new Relay(streamsOf(current), nodes.known()), current));
    }

    private CompletableFuture<Relays> findRelays(List<Subscription> wanted) {
        return switchboard.nodes.call(new FindRelays(feed.id(), streamsOf(wanted), switchboard.nodes.zone));
    }

    private static List<Integer> streamsOf(List<Subscription> some) {
        return some.stream().map(Subscription::stream).toList();
    }

    private static List<Subscription> servedBy(Relay relay, List<Subscription> candidates) {
        Set<Integer> streams = new HashSet<>(relay.streams());
        return candidates.stream()
                .filter(each -> streams.contains(each.stream()))
                .toList();
    }

    private void follow(Relay relay, List<Subscription> candidates) {
        Nodes nodes = switchboard.nodes;
        nodes.learn(relay.addresses());
        List<String> addresses = new ArrayList<>(relay.addresses().isEmpty() ? nodes.known() : relay.addresses());
        List<Subscription> together = servedBy(relay, candidates);
        // New streams join the old ones, if those are on a node that is still good.
        together.stream()
                .map(each -> addresses.indexOf(each.firstChoice()))
                .filter(index -> index >= 0)
                .findFirst()
                .ifPresent(index -> Collections.swap(addresses, 0, index));
        together.forEach(subscription -> subscription.follow(addresses, false));
    }
}
