package braid.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Card;
import braid.catalog.Schema.Member;
import braid.link.Futures;
import braid.metadata.CatalogSync;
import braid.metadata.ControlProtocol.Join;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this node a member of its cluster, and again whenever the catalog says of it what is not so.
 *
 * <p>A node with no copy asks the {@link Founders} for one.
 */
final class Joiner {
    private static final Logger LOG = LoggerFactory.getLogger(Joiner.class);
    private static final long FIRST_PAUSE_MICROS = 20_000;
    private static final long LAST_PAUSE_MICROS = 500_000;

    /** However many nodes wait for the founders, those get about as many attempts a second. */
    private static final long SCATTER_MICROS_A_NODE = 2_000;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final CatalogSync spreader;
    private final Card card;
    private final Founders founders;
    private final Consumer<BraidException> onRefused;
    private final Set<ErrorCode> warnings = EnumSet.noneOf(ErrorCode.class);
    private Runnable onJoined = () -> {};
    private long pauseMicros = FIRST_PAUSE_MICROS;
    private int attempts;
    private long joinedEpoch;
    private long joinedHistory;
    private boolean trying;

    /** {@code onRefused} must stop the node, which the cluster will not have. */
    Joiner(
            NodeContext context,
            CatalogCopy catalog,
            CatalogSync spreader,
            Founders founders,
            Consumer<BraidException> onRefused) {
        this.onRefused = onRefused;
        this.context = context;
        this.catalog = catalog;
        this.spreader = spreader;
        this.card = Card.of(context.config(), context.host());
        this.founders = founders;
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

    /** A restored catalog may have forgotten this node. One that was forced back to life may also have removed it. */
    private boolean isDue() {
        return !isRecorded()
                && (catalog.member(card.node()) != null
                        || catalog.charter().epoch() != joinedEpoch
                        || (catalog.history() != joinedHistory && !catalog.wasRemoved(card.node())));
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
        joinedHistory = catalog.history();
        CompletableFuture<?> attempt = catalog.cluster() == 0 || attempts > 0
                ? founders.greet(Math.floorMod(card.node() + attempts + 1, founders.count()))
                : completedFuture(null);
        attempts++;
        Futures.whenDone(context.loop(), attempt.thenCompose(met -> join()), done -> onRecorded(), refusal -> {
            if (refusal.code() == ErrorCode.CONFLICT) {
                onRefused.accept(refusal);
            } else {
                warnOnce(refusal);
                context.loop().schedule(pauseMicros + scatterMicros(), this::attempt);
                if (!founders.isListening()) {
                    pauseMicros = Math.min(pauseMicros + pauseMicros / 8, LAST_PAUSE_MICROS);
                }
            }
        });
    }

    /** Only the operator can end such a refusal. */
    private void warnOnce(BraidException refusal) {
        if (!refusal.isRetryable() && warnings.add(refusal.code())) {
            LOG.warn("Node {} cannot join yet: {}", card.node(), refusal.getMessage());
        }
    }

    private long scatterMicros() {
        long most = card.node() < founders.count()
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
}
