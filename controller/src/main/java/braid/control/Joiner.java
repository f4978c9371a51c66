package braid.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Card;
import braid.catalog.Schema.Member;
import braid.control.ControlProtocol.Join;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.raft.Members;
import braid.shard.Shards;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this node a member of its cluster, and again whenever the catalog says of it what is not so.
 *
 * <p>A node with no copy asks the founders for one. The founders start a catalog only when each has heard from all the
 * others that they have none, so founders with new disks rejoin a living cluster rather than found a second.
 */
final class Joiner {
    private static final Logger LOG = LoggerFactory.getLogger(Joiner.class);
    private static final long FIRST_PAUSE_MICROS = 20_000;
    private static final long LAST_PAUSE_MICROS = 500_000;

    /** However many nodes wait for the founders, those get about as many attempts a second. */
    private static final long SCATTER_MICROS_A_NODE = 2_000;

    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final Spreader spreader;
    private final Greeter greeter;
    private final Card card;
    private final int founders;
    private final Set<Integer> unfounded = new TreeSet<>();
    private final Set<Integer> foreign = new TreeSet<>();
    private Runnable onJoined = () -> {};
    private long pauseMicros = FIRST_PAUSE_MICROS;
    private int attempts;
    private long joinedEpoch;
    private boolean trying;

    Joiner(NodeContext context, Shards shards, CatalogCopy catalog, Spreader spreader, Greeter greeter) {
        this.context = context;
        this.shards = shards;
        this.catalog = catalog;
        this.spreader = spreader;
        this.greeter = greeter;
        this.card = Card.of(context.config());
        this.founders = context.config().founders().size();
    }

    void start(Runnable whenJoined) {
        onJoined = whenJoined;
        catalog.onChange(() -> {
            if (!trying && isDue()) {
                begin();
            }
        });
        begin();
    }

    /** Returns whether the catalog, as far as is known, means this process when it names this node. */
    boolean isKnownHere() {
        if (catalog.member(card.node()) == null && !catalog.wasRemoved(card.node())) {
            // After an early power cut every copy may lack this founder's record, and reading it takes its vote.
            return context.config().founders().indexOf(card.address()) == card.node();
        }
        Member member = catalog.member(card.node());
        return member != null && member.card().address().equals(card.address());
    }

    /** A catalog that was forced back to life may have forgotten this node, or have removed it meanwhile. */
    private boolean isDue() {
        return !isRecorded()
                && (catalog.member(card.node()) != null || catalog.charter().epoch() != joinedEpoch);
    }

    private boolean isRecorded() {
        Member member = catalog.member(card.node());
        return member != null && member.card().equals(card) && !member.lost();
    }

    private void begin() {
        trying = true;
        context.loop().execute(this::attempt);
    }

    private void attempt() {
        joinedEpoch = catalog.charter().epoch();
        CompletableFuture<?> attempt = catalog.cluster() == 0 || attempts > 0
                ? greet(Math.floorMod(card.node() + attempts + 1, founders))
                : completedFuture(null);
        attempts++;
        Futures.whenDone(context.loop(), attempt.thenCompose(met -> join()), done -> onRecorded(), refusal -> {
            if (refusal.code() == ErrorCode.CONFLICT) {
                context.loop().fail(refusal);
            } else {
                context.loop().schedule(pauseMicros + scatterMicros(), this::attempt);
                pauseMicros = Math.min(pauseMicros + pauseMicros / 8, LAST_PAUSE_MICROS);
            }
        });
    }

    private long scatterMicros() {
        long most = card.node() < founders
                ? 0
                : SCATTER_MICROS_A_NODE * context.config().clusterSize();
        return context.loop().random().nextLong(most + 1);
    }

    private void onRecorded() {
        if (isDue()) {
            context.loop().schedule(pauseMicros, this::attempt);
            return;
        }
        LOG.info("Node {} has joined cluster {}", card.node(), Long.toHexString(catalog.cluster()));
        catalog.ignoredIn(card)
                .forEach(line -> LOG.warn(
                        "'{}' in this node's file is not what the cluster follows. See 'braid cluster set'.", line));
        trying = false;
        catalog.markCurrent();
        attempts = 0;
        pauseMicros = FIRST_PAUSE_MICROS;
        onJoined.run();
    }

    /** A node that the catalog knows as it is only has to catch up, which spares the leader when all restart. */
    private CompletableFuture<?> join() {
        if (catalog.cluster() == 0) {
            return CompletableFuture.failedFuture(Editor.noLeader(catalog));
        }
        Supplier<CompletableFuture<Void>> apply = () ->
                context.leaders().callOnce(new Join(card, catalog.edition())).thenAccept(spreader::absorb);
        return isRecorded()
                ? catalog.refresh().thenCompose(fresh -> isRecorded() ? completedFuture(null) : apply.get())
                : apply.get();
    }

    /** Greets a founder. Fails only for good. */
    private CompletableFuture<?> greet(int founder) {
        return greeter.greetFounder(founder)
                .thenAccept(other -> onGreeted(founder, other))
                .exceptionally(error -> {
                    if (!(Futures.cause(error) instanceof BraidException refusal)) {
                        context.loop().fail(error);
                    } else if (refusal.code() == ErrorCode.WRONG_CLUSTER) {
                        onForeign(founder);
                    }
                    return null;
                });
    }

    private void onGreeted(int founder, Card other) {
        foreign.remove(founder);
        if (catalog.cluster() != 0 || card.node() >= founders) {
            return;
        }
        if (other.node() != founder) {
            context.loop()
                    .fail(new BraidException(
                            ErrorCode.INVALID_ARGUMENT,
                            "The founders must be listed by id from 0, but number %d in the list, %s, is node %d."
                                    .formatted(
                                            founder, context.config().founders().get(founder), other.node())));
            return;
        }
        unfounded.add(founder);
        if (unfounded.size() == founders) {
            shards.replicas().ensure(Catalog.SHARD, new Members(List.copyOf(unfounded), List.of()), true);
        }
    }

    /** One founder with a foreign disk must not stop the nodes that meet it, so it takes most of them. */
    private void onForeign(int founder) {
        foreign.add(founder);
        if (foreign.size() > founders / 2) {
            context.loop()
                    .fail(new BraidException(
                            ErrorCode.WRONG_CLUSTER,
                            "This data folder is from cluster %x, and the founders %s are of another. Give an empty folder."
                                    .formatted(
                                            catalog.cluster(), context.config().founders())));
        }
    }
}
