package braid.client;

import braid.host.Loop;
import braid.host.Network;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.link.Request;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.GetStatus;
import braid.wire.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The nodes that a client knows of, with at most one link to each. Owned by the loop. */
final class Nodes {
    /** An open link costs pings, so one that nobody has asked for in this long is closed. */
    private static final long UNUSED_MICROS = 12_000_000;

    /** The one that was used last is kept longer, so that an occasional write need not wait for a connection. */
    private static final long LAST_UNUSED_MICROS = 60_000_000;

    private static final long SHUNNED_MICROS = 5_000_000;

    private static final long PROBES_APART_MICROS = 500_000;

    /** Work goes back to a node no sooner than this after its return, and not all at once. */
    private static final long SETTLING_MICROS = 2_000_000;

    /** Only a load shows whether a way that has jammed is still narrow, and that trial costs a wait. */
    private static final long JAMMED_MICROS = 60_000_000;

    /** How long nodes that are silent may still turn out to be this cluster's, once another has been met. */
    private static final long FOREIGN_MICROS = 30_000_000;

    private static final class Contact {
        @Nullable
        Link link;

        long usedAt;
        long shunnedUntil = Long.MIN_VALUE;
        long jammedUntil = Long.MIN_VALUE;
        long settledAt = Long.MIN_VALUE;
        long probeAt = Long.MIN_VALUE;
        boolean lost;
        boolean foreign;

        boolean answers() {
            return link != null && link.answers();
        }
    }

    private final SharedFeeds feeds = new SharedFeeds();

    final Loop loop;
    final long timeoutMicros;
    final String zone;
    final Dispatcher dispatcher = new Dispatcher();
    private final Network network;
    private final String token;
    private final List<String> seeds;
    private final Map<String, Contact> contacts = new LinkedHashMap<>();
    private final List<BiConsumer<Link, BraidException>> lossListeners = new ArrayList<>();
    private final List<Runnable> writableListeners = new ArrayList<>();
    private @Nullable Links links;
    private Loop.Timer tidier = () -> {};
    private @Nullable String lastUsed;
    private @Nullable BraidException closed;
    private long cluster;
    /** The latest greeting from a server that the user named. Any other node must be of its history. */
    private @Nullable Hello guide;

    private Consumer<BraidException> retryListener = refusal -> {};

    /** When another cluster was first met since this one was last heard. */
    private long foreignSince = Long.MAX_VALUE;

    Nodes(Loop loop, Network network, List<String> seeds, String token, String zone, long timeoutMicros) {
        this.zone = zone;
        this.loop = loop;
        this.network = network;
        this.token = token;
        this.timeoutMicros = timeoutMicros;
        this.seeds = List.copyOf(seeds);
        learn(seeds);
    }

    void learn(List<String> addresses) {
        addresses.forEach(this::contact);
    }

    List<String> known() {
        return List.copyOf(contacts.keySet());
    }

    int count() {
        return contacts.size();
    }

    /** Calls back whenever a link closes or comes into doubt. */
    void onLost(BiConsumer<Link, BraidException> listener) {
        lossListeners.add(listener);
    }

    /** Calls back with the reason whenever a call is going to be tried again. */
    void onRetry(Consumer<BraidException> listener) {
        retryListener = listener;
    }

    /** Calls back whenever a link can take more again. */
    void onWritable(Runnable listener) {
        writableListeners.add(listener);
    }

    /** Returns the link to a node, dialling if there is none. Those who rely on it ask again every few seconds. */
    Link link(String address) {
        lastUsed = address;
        return connect(contact(address), address);
    }

    /** Does the same for a node that is not in use. */
    Link spareLink(String address) {
        return connect(contact(address), address);
    }

    /** Counts a link as in use. */
    void keep(Link link) {
        contacts.values().stream()
                .filter(contact -> contact.link == link)
                .forEach(contact -> contact.usedAt = loop.nowMicros());
    }

    /** Returns whether a node answers. If not, dials it for the next time, unless that has only just failed. */
    boolean probe(String address) {
        Contact contact = contact(address);
        return (contact.link != null || loop.nowMicros() >= contact.probeAt)
                && spareLink(address).answers();
    }

    /** Returns whether a node is lost, or has only just come back and needs time to catch up. */
    boolean isUnsettled(String address) {
        return isLost(address) || loop.nowMicros() < contact(address).settledAt;
    }

    boolean isDoubted(String address) {
        Link link = contact(address).link;
        return link != null && link.isDoubted();
    }

    /** Returns whether a node has been dialled, and has yet to greet. */
    boolean isDialling(String address) {
        Link link = contact(address).link;
        return link != null && link.remote() == null;
    }

    /** Returns whether a node was lost a moment ago, and has not been heard since. */
    boolean isShunned(String address) {
        Contact contact = contact(address);
        return !contact.answers() && loop.nowMicros() < contact.shunnedUntil;
    }

    boolean hasJammedLately(String address) {
        return loop.nowMicros() < contact(address).jammedUntil;
    }

    /** Returns whether a node was lost, however long ago, and has not been heard since. */
    boolean isLost(String address) {
        Contact contact = contact(address);
        return contact.lost && !contact.answers();
    }

    /** Asks any node, and after a passing failure others, until the client's timeout. */
    <R extends Message> CompletableFuture<R> call(Request<R> request) {
        return call(request, List.of());
    }

    /** Does the same, but only through these nodes if any are named. */
    <R extends Message> CompletableFuture<R> call(Request<R> request, List<String> only) {
        return call(link -> CompletableFuture.completedFuture(null), request, only);
    }

    /** Asks any node as {@link #call} does, but on each link only once a check on that link has succeeded. */
    <R extends Message> CompletableFuture<R> callAfter(Function<Link, CompletableFuture<?>> check, Request<R> request) {
        return call(check, request, List.of());
    }

    private <R extends Message> CompletableFuture<R> call(
            Function<Link, CompletableFuture<?>> check, Request<R> request, List<String> only) {
        CompletableFuture<R> result = new CompletableFuture<>();
        attempt(check, request, route(only), loop.nowMicros() + timeoutMicros, null, result);
        return result;
    }

    /** Asks a node that is in use anyway, once. */
    <R extends Message> CompletableFuture<R> callOnce(Request<R> request) {
        return closed != null
                ? CompletableFuture.failedFuture(closed)
                : route(List.of()).link().call(request);
    }

    /**
     * Returns how a node of this cluster and history answers at an address, or nothing if none does. Any refusal is an answer,
     * unless it shows that another's node is there. The link is not kept, so that no other request comes to go there.
     */
    CompletableFuture<Optional<String>> answerAt(String address) {
        if (closed != null) {
            return CompletableFuture.failedFuture(closed);
        }
        Link link = links().dial(address);
        return link.call(new GetStatus()).handle((reply, failure) -> {
            link.close();
            Hello other = link.remote();
            boolean isOurs = other == null
                    ? link.hasSpoken() && !Futures.isRefusal(failure, ErrorCode.WRONG_CLUSTER)
                    : other.cluster() == cluster && (guide == null || sharesName(guide, other));
            return isOurs
                    ? Optional.of(
                            failure == null ? "" : "" + Futures.cause(failure).getMessage())
                    : Optional.empty();
        });
    }

    private static boolean sharesName(Hello one, Hello other) {
        return one.history().equals(other.history())
                || one.history().equals(other.formerHistory())
                || other.history().equals(one.formerHistory());
    }

    /** Returns a route through these nodes, or with none named, one that starts at a node that is in use anyway. */
    Route route(List<String> only) {
        if (!only.isEmpty()) {
            return Route.pinned(this, only);
        }
        String first = lastUsed != null ? lastUsed : known().get(loop.random().nextInt(contacts.size()));
        return Route.preferring(this, List.of(first));
    }

    boolean isClosed() {
        return closed != null;
    }

    void close(BraidException reason) {
        closed = reason;
        tidier.cancel();
        if (links != null) {
            links.close();
        }
    }

    /** Tries until the deadline. {@code lastAnswer} is a live node's refusal, which says more than a dead one's silence. */
    private <R extends Message> void attempt(
            Function<Link, CompletableFuture<?>> check,
            Request<R> request,
            Route route,
            long deadline,
            @Nullable BraidException lastAnswer,
            CompletableFuture<R> result) {
        if (closed != null) {
            result.completeExceptionally(closed);
            return;
        }
        Link link = route.link();
        Request<R> sent = request.delayedBy(loop.nowMicros() - (deadline - timeoutMicros));
        Futures.whenDone(
                loop,
                check.apply(link)
                        .thenCompose(passed -> route.hasAlternative() ? link.callUntilDoubted(sent) : link.call(sent)),
                reply -> result.complete(feeds.shareIn(reply)),
                refusal -> {
                    BraidException answer = link.answers() || !refusal.isRetryable() ? refusal : lastAnswer;
                    if (refusal.isRetryable() && loop.nowMicros() < deadline) {
                        retryListener.accept(answer != null ? answer : refusal);
                        loop.schedule(
                                route.moveOn(refusal), () -> attempt(check, request, route, deadline, answer, result));
                    } else {
                        result.completeExceptionally(answer != null ? answer : refusal);
                    }
                });
    }

    private Contact contact(String address) {
        return contacts.computeIfAbsent(address, unused -> new Contact());
    }

    private Link connect(Contact contact, String address) {
        contact.usedAt = loop.nowMicros();
        if (contact.link != null) {
            return contact.link;
        }
        Link link = dial(address);
        contact.link = link;
        if (contact.lost) {
            contact.settledAt = loop.nowMicros() + loop.random().nextLong(SETTLING_MICROS, SETTLING_MICROS * 3 / 2);
        }
        link.onClosed(reason -> onClosed(contact, link, reason));
        link.onWritable(() -> writableListeners.forEach(Runnable::run));
        link.onDoubted(reason -> lose(contact, link, reason));
        return link;
    }

    /** The user's own servers may be of any history, so that a client outlives a restore. */
    private Link dial(String address) {
        Hello plain = hello();
        return links().dial(
                        address,
                        LinkProtocol.ANY_NODE,
                        guide == null || seeds.contains(address) ? plain : Hello.following(guide, cluster, token));
    }

    private Links links() {
        if (links == null) {
            links = new Links(loop, network, dispatcher, this::hello);
            links.reviseReasons(this::revise);
            links.onJam(this::leave);
            tidier = loop.every(UNUSED_MICROS / 2, this::closeUnused);
        }
        return links;
    }

    private void leave(Link jammed) {
        if (count() > 1) {
            contacts.values().stream()
                    .filter(contact -> contact.link == jammed)
                    .forEach(contact -> contact.jammedUntil = loop.nowMicros() + JAMMED_MICROS);
            jammed.doubt("its answers are stuck in a queue");
        }
    }

    /** Names the cluster that answered first, so that one made anew at the same address refuses this client. */
    private Hello hello() {
        contacts.values().forEach(contact -> noteCluster(contact.link));
        seeds.forEach(seed -> noteGuide(contact(seed).link));
        return Hello.of(cluster, LinkProtocol.CLIENT, token);
    }

    /** An address that a node has left can pass to another cluster. That is final only if this one is nowhere else. */
    private BraidException revise(Link link, BraidException reason) {
        if (contacts.values().stream().noneMatch(contact -> contact.link == link)) {
            return reason;
        }
        boolean foreign = reason.code() == ErrorCode.WRONG_CLUSTER;
        contacts.values().stream()
                .filter(contact -> contact.link == link)
                .forEach(contact -> contact.foreign = foreign);
        if (contacts.values().stream().anyMatch(contact -> !contact.foreign && contact.answers())) {
            foreignSince = Long.MAX_VALUE;
        } else if (foreign) {
            foreignSince = Math.min(foreignSince, loop.nowMicros());
        }
        boolean gone = contacts.values().stream().allMatch(contact -> contact.foreign)
                || foreignSince < loop.nowMicros() - FOREIGN_MICROS;
        return foreign && !gone ? new BraidException(ErrorCode.UNAVAILABLE, reason.getMessage()) : reason;
    }

    private void noteCluster(@Nullable Link link) {
        Hello remote = link == null ? null : link.remote();
        if (cluster == 0 && remote != null) {
            cluster = remote.cluster();
        }
    }

    private void noteGuide(@Nullable Link link) {
        Hello remote = link == null ? null : link.remote();
        if (link != null && remote != null && remote.historyId() != 0 && (guide == null || !link.isDoubted())) {
            guide = remote;
        }
    }

    private void onClosed(Contact contact, Link link, BraidException reason) {
        noteCluster(link);
        if (seeds.stream().anyMatch(link::isDialledAt)) {
            noteGuide(link);
        }
        contact.link = null;
        lose(contact, link, reason);
    }

    private void lose(Contact contact, Link link, BraidException reason) {
        contact.lost = !isUnused(contact) || link.remote() == null || link.isDoubted();
        if (contact.lost) {
            contact.shunnedUntil = loop.nowMicros() + SHUNNED_MICROS;
            contact.probeAt = loop.nowMicros() + PROBES_APART_MICROS;
        }
        if (closed == null) {
            lossListeners.forEach(listener -> listener.accept(link, reason));
        }
    }

    private void closeUnused() {
        for (Contact contact : List.copyOf(contacts.values())) {
            if (contact.link != null && isUnused(contact) && !contact.link.hasCalls()) {
                contact.link.close();
            }
        }
    }

    private boolean isUnused(Contact contact) {
        boolean isLast = lastUsed != null && contacts.get(lastUsed) == contact;
        return loop.nowMicros() - contact.usedAt > (isLast ? LAST_UNUSED_MICROS : UNUSED_MICROS);
    }
}
