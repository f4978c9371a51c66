package braid.link;

import braid.host.Connection;
import braid.host.Loop;
import braid.host.Network;
import braid.link.LinkProtocol.Hello;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Message;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** All the links of one node or client, and the one timer that watches over them while there are any. */
public final class Links {
    /** Going through every open call is too much for each sweep. */
    private static final int EXPIRY_SWEEPS = 4;

    /** An address that has fallen silent is expected to stay so for this long. */
    private static final long SILENCE_MICROS = 1_000_000;

    final Loop loop;
    final Dispatcher dispatcher;
    BiFunction<Link, BraidException, BraidException> reviser = (link, reason) -> reason;
    Consumer<Hello> admission = hello -> {};
    BiPredicate<Link, Message> isUnwanted = (link, message) -> false;
    Supplier<@Nullable Message> preface = () -> null;
    final AnswerTimeout patience = new AnswerTimeout();
    final Spell spell = new Spell();
    final Jams jams = new Jams(spell);
    final Traffic traffic = new Traffic();
    private final Network network;
    private Supplier<Hello> self;
    private final Set<Link> open = new LinkedHashSet<>();
    private final List<BiConsumer<Link, Hello>> greetingChecks = new ArrayList<>();
    private final Map<String, Long> silentUntil = new HashMap<>();
    private Loop.Timer sweeper = () -> {};
    private long sweeps;
    private long sweptAt;
    private long wrongDoubts;

    /** Makes links that greet with whatever {@code self} returns at the time. */
    public Links(Loop loop, Network network, Dispatcher dispatcher, Supplier<Hello> self) {
        this.loop = loop;
        this.network = network;
        this.dispatcher = dispatcher;
        this.self = self;
    }

    /** Lets the owner give another reason for the end of a link, before any of its users hears of it. */
    public void reviseReasons(BiFunction<Link, BraidException, BraidException> revise) {
        reviser = revise;
    }

    /** Adds to what this side greets with. */
    public void amendGreetings(UnaryOperator<Hello> amend) {
        Supplier<Hello> plain = self;
        self = () -> amend.apply(plain.get());
    }

    /** Returns a link that can be used at once. It closes within a second if the other side falls silent. */
    public Link dial(String address) {
        return dial(address, LinkProtocol.ANY_NODE);
    }

    /** Dials one node. An address can pass to another, which then takes in nothing that is sent on the link. */
    public Link dial(String address, int node) {
        return dial(address, node, hello());
    }

    /** Does the same with another greeting than the usual one. */
    public Link dial(String address, int node, Hello greeting) {
        boolean wasSilent = loop.nowMicros() < Objects.requireNonNullElse(silentUntil.remove(address), Long.MIN_VALUE);
        return start(
                new Link(this, address, true, node, greeting, link -> new Prober(link, this, wasSilent)),
                listener -> network.connect(address, listener));
    }

    /** Has the next link to an address doubted quickly even in a {@link Spell}, if it is dialled soon. */
    public void expectSilenceAt(String address) {
        silentUntil.values().removeIf(until -> until < loop.nowMicros());
        silentUntil.put(address, loop.nowMicros() + SILENCE_MICROS);
    }

    /** Returns a link to this same process, on which messages pass without being encoded. */
    public Link dialSelf() {
        return start(
                new Link(this, "this node", true, LinkProtocol.ANY_NODE, hello(), link -> Liveness.NONE),
                listener -> Pipe.connect(loop, listener, end -> accept(end, link -> Liveness.NONE)));
    }

    public void listen(String address) throws IOException {
        network.listen(address, connection -> accept(connection, link -> new Responder(link, loop)));
    }

    /** Adds a check of the other side's greeting, before its messages and at each {@link #review}. It refuses by throwing. */
    public void checkGreetings(BiConsumer<Link, Hello> check) {
        greetingChecks.add(check);
    }

    /** Sets a check of each link's first greeting, which comes before all others and is not repeated. It refuses by throwing. */
    public void admitBy(Consumer<Hello> check) {
        admission = check;
    }

    /** Sets a test for messages that are dropped as if lost. It sees no requests. */
    public void dropIf(BiPredicate<Link, Message> test) {
        isUnwanted = test;
    }

    /**
     * Sets what gives a message, if any, that another node must hear before whatever is sent to it next. Each link sends it
     * once, and again whenever it is another object. Clients do not get it.
     */
    public void prefaceWith(Supplier<@Nullable Message> latest) {
        preface = latest;
    }

    /** Says who hears when a dialled link that has been busy and prompt suddenly {@linkplain Jams jams}. It should go elsewhere. */
    public void onJam(Consumer<Link> listener) {
        jams.listener = listener;
    }

    /** Judges every link's greeting anew, since this side knows more than it did. */
    public void review() {
        List.copyOf(open).forEach(Link::review);
    }

    /** Returns whether data is pouring in on a link that a node has dialled, so that what it has sent since must queue. */
    public boolean receivesBulkFrom(int node) {
        return open.stream().anyMatch(link -> link.receivesBulk() && link.node() == node && !link.isDialled());
    }

    /** Closes the links to a node, whichever side has dialled them. */
    public void closeAllWith(int node) {
        open.stream().filter(link -> link.node() == node).toList().forEach(Link::close);
    }

    public int count() {
        return open.size();
    }

    public long countToNodes() {
        return open.stream().filter(link -> link.node() != LinkProtocol.CLIENT).count();
    }

    /**
     * Returns how many links are sent on in an average round, given the number of rounds since the last call. Several
     * messages in one round share a write.
     */
    public int takeMessagesInARound(long rounds) {
        return (int) (open.stream()
                        .mapToLong(link -> Math.min(rounds, link.takeSent()))
                        .sum()
                / rounds);
    }

    /** Returns how often a link has answered after all, when its users had been told to go elsewhere. */
    public long wrongDoubts() {
        return wrongDoubts;
    }

    /** Returns for how long this process has been in {@linkplain Spell spells} of trouble, and so slow to doubt. */
    public long troubleMicros() {
        return spell.totalMicros();
    }

    /** Returns by how much this process's own timers have been late of late. */
    public long ownStallMicros() {
        return patience.ownStallMicros();
    }

    public void close() {
        List.copyOf(open).forEach(link -> link.close(new BraidException(ErrorCode.CLOSED, "The client was closed.")));
    }

    /** Returns what this side would greet with now. */
    public Hello hello() {
        return self.get();
    }

    void onGreeted(Link link, Hello hello) {
        greetingChecks.forEach(check -> check.accept(link, hello));
    }

    void forget(Link link) {
        open.remove(link);
        if (open.isEmpty()) {
            sweeper.cancel();
        }
    }

    /** Tests every link now. If this process is the one that is cut off, it need not find that out link by link. */
    void checkAll() {
        open.forEach(Link::check);
    }

    void onDoubt() {
        if (spell.takeWarning()) {
            open.forEach(Link::warnOfStrain);
        }
    }

    void onWrongDoubt() {
        wrongDoubts++;
        spell.onWrongDoubt();
    }

    private void sweep() {
        long now = loop.nowMicros();
        patience.onSweep(now - sweptAt);
        spell.onSweep(patience.lateMicros());
        traffic.startSweep();
        sweptAt = now;
        List<Link> all = List.copyOf(open);
        all.forEach(Link::sweep);
        if (++sweeps % EXPIRY_SWEEPS == 0) {
            all.forEach(link -> link.expireCalls(now));
        }
    }

    private Connection.Listener accept(Connection connection, Function<Link, Liveness> liveness) {
        return start(
                        new Link(this, "a caller", false, LinkProtocol.ANY_NODE, hello(), liveness),
                        listener -> connection)
                .listener;
    }

    private Link start(Link link, Function<Connection.Listener, Connection> connector) {
        if (open.isEmpty()) {
            sweptAt = loop.nowMicros();
            sweeper = loop.every(AnswerTimeout.SWEEP_MICROS, this::sweep);
        }
        open.add(link);
        link.start(connector.apply(link.listener));
        return link;
    }
}
