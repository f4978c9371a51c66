package braid.control.founding;

import braid.catalog.CatalogCopy;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.metadata.ControlProtocol.Survey;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.replication.Replicas;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stops a process that runs as the same node as another: one that has been replaced, or one that has come while the first
 * still answers. A node stops when a link that it has dialled is refused with {@code CONFLICT}. Safety does not wait for
 * that, since {@link Replicas} hears only one process of each node.
 */
public final class DuplicateNodeCheck {
    private static final long REDIAL_MICROS = 1_000_000;
    private static final int DIALS = 10;

    private final NodeContext context;
    private final Replicas replicas;
    private final CatalogCopy catalog;
    private final Links links;
    private @Nullable Link toOwnAddress;

    public DuplicateNodeCheck(NodeContext context, Replicas replicas, CatalogCopy catalog) {
        this.context = context;
        this.replicas = replicas;
        this.catalog = catalog;
        this.links = context.peers().links();
    }

    public void start() {
        links.checkGreetings(this::check);
        replicas.onProcessesChanged(() -> context.loop().execute(links::review));
        context.loop().execute(() -> dialOwnAddress(DIALS));
    }

    static BraidException alreadyRunning(int node, @Nullable String address) {
        return new BraidException(
                ErrorCode.CONFLICT,
                "Node %d is already running at %s. Stop that one first, or give this one another id."
                        .formatted(node, address));
    }

    /** Not every network lets a node reach the address that it advertises, so it gives up after a while. */
    private void dialOwnAddress(int triesLeft) {
        Link link = links.dial(context.config().advertise(), context.self());
        toOwnAddress = link;
        link.onClosed(reason -> {
            if (link.remote() == null && triesLeft > 1) {
                context.loop().schedule(REDIAL_MICROS, () -> dialOwnAddress(triesLeft - 1));
            }
        });
    }

    private void check(Link link, Hello other) {
        if (link == toOwnAddress) {
            link.close();
            if (other.incarnation() != replicas.incarnation()) {
                context.loop()
                        .fail(alreadyRunning(context.self(), context.config().advertise()));
            }
        } else if (replicas.isReplaced(other.node(), other.incarnation())) {
            throw new BraidException(
                    link.isDialled() ? ErrorCode.UNAVAILABLE : ErrorCode.CONFLICT,
                    "Another process has taken over as node %d. Do not start this one again while that one runs."
                            .formatted(other.node()));
        } else if (!link.isDialled()) {
            refuseIfAnotherAnswers(link, other);
        }
    }

    /** The known process may have died a moment ago, so it must answer after the caller has greeted. */
    private void refuseIfAnotherAnswers(Link link, Hello caller) {
        int node = caller.node();
        long known = replicas.reachedAs(node);
        Link toKnown = known == 0 || known == caller.incarnation()
                ? null
                : context.peers().to(node);
        Hello there = toKnown == null ? null : toKnown.remote();
        if (toKnown != null && there != null && there.incarnation() == known) {
            Futures.whenDone(
                    context.loop(),
                    toKnown.callUntilDoubted(new Survey(List.of())),
                    answered -> link.refuse(alreadyRunning(node, catalog.addressOf(node))),
                    silent -> {});
        }
    }
}
