package braid.link;

import braid.host.Connection;
import braid.host.Loop;
import braid.host.Network;
import braid.link.LinkProtocol.Hello;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** All the links of one node or client, and the one timer that watches over them while there are any. */
public final class Links {
    /** Going through every open call is too much for each sweep. */
    private static final int EXPIRY_SWEEPS = 4;

    final Loop loop;
    final Dispatcher dispatcher;
    BiFunction<Link, BraidException, BraidException> reviser = (link, reason) -> reason;
    final AnswerTimeout patience = new AnswerTimeout();
    boolean wantsWork = true;
    private final Network network;
    private final Supplier<Hello> self;
    private final Set<Link> open = new LinkedHashSet<>();
    private final List<BiConsumer<Link, Hello>> greetingChecks = new ArrayList<>();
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

    /** Returns a link that can be used at once. It closes within a second if the other side falls silent. */
    public Link dial(String address) {
        return dial(address, LinkProtocol.ANY_NODE);
    }

    /** Dials one node. An address can pass to another, which then takes in nothing that is sent on the link. */
    public Link dial(String address, int node) {
        return start(
                new Link(this, address, true, node, link -> new Prober(link, this)),
                listener -> network.connect(address, listener));
    }

    /** Returns a link to this same process, on which messages pass without being encoded. */
    public Link dialSelf() {
        return start(
                new Link(this, "this node", true, LinkProtocol.ANY_NODE, link -> Liveness.NONE),
                listener -> Pipe.connect(loop, listener, end -> accept(end, link -> Liveness.NONE)));
    }

    public void listen(String address) throws IOException {
        network.listen(address, connection -> accept(connection, link -> new Responder(link, this)));
    }

    /** Adds a check of the other side's greeting, before its messages and at each {@link #review}. It refuses by throwing. */
    public void checkGreetings(BiConsumer<Link, Hello> check) {
        greetingChecks.add(check);
    }

    /** Judges every link's greeting anew, since this side knows more than it did. */
    public void review() {
        List.copyOf(open).forEach(Link::review);
    }

    /** Tells callers whether to bring their work here. Those who have no better node are served in any case. */
    public void setWantsWork(boolean wanted) {
        wantsWork = wanted;
    }

    /** Tells the connected clients a node's new address. */
    public void announce(String address) {
        var news = new LinkProtocol.NewAddress(address);
        open.stream().filter(Link::isFromAdmittedClient).toList().forEach(link -> link.send(news));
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
        long sum = 0;
        long most = 0;
        for (Link link : open) {
            long sent = Math.min(rounds, link.takeSent());
            sum += sent;
            most = Math.max(most, sent);
        }
        // A cluster that is behind makes fewer rounds than ticks. Its rounds must not look cheap for that.
        return sum < rounds ? 0 : (int) (sum / Math.max(most, (rounds + 3) / 4));
    }

    /** Returns how often a link has answered after all, when its users had been told to go elsewhere. */
    public long wrongDoubts() {
        return wrongDoubts;
    }

    public void close() {
        List.copyOf(open).forEach(link -> link.close(new BraidException(ErrorCode.CLOSED, "The client was closed.")));
    }

    /** Returns this side's node id, or {@link LinkProtocol#CLIENT}. */
    public int self() {
        return hello().node();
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

    /** Gives up the links that lag, unless queues are nothing new here. The narrow place may be this end. */
    void onJam() {
        if (patience.isJamSudden()) {
            List.copyOf(open).forEach(Link::doubtIfLagging);
        }
    }

    boolean isAnyPromptBut(Link late) {
        return open.stream()
                .anyMatch(link -> link != late
                        && link.isDialled()
                        && link.node() != self()
                        && link.node() != late.node()
                        && link.answers()
                        && !link.isLagging());
    }

    void onWrongDoubt() {
        wrongDoubts++;
    }

    private void sweep() {
        long now = loop.nowMicros();
        patience.onSweep(now - sweptAt);
        sweptAt = now;
        List<Link> all = List.copyOf(open);
        all.forEach(Link::sweep);
        if (++sweeps % EXPIRY_SWEEPS == 0) {
            all.forEach(link -> link.expireCalls(now));
        }
    }

    private Connection.Listener accept(Connection connection, Function<Link, Liveness> liveness) {
        return start(new Link(this, "a caller", false, LinkProtocol.ANY_NODE, liveness), listener -> connection)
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
