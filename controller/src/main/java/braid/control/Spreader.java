package braid.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.control.ControlProtocol.Delta;
import braid.control.ControlProtocol.Poll;
import braid.link.Futures;
import braid.link.Link;
import braid.link.Request;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Keeps this node's copy current. It holds one poll open at its parent in the {@link Tree}, which answers as soon as it
 * has news, and does the same for its own children. So a change costs each node one message in and a few out.
 */
final class Spreader {
    private static final int NONE = -1;
    private static final long HOLD_MICROS = 10_000_000;
    private static final long FIRST_PAUSE_MICROS = 25_000;
    private static final long LAST_PAUSE_MICROS = 800_000;

    /** An election is over before the pause grows to this, so the whole tree does not stir for one. */
    private static final long CUT_OFF_PAUSE_MICROS = 400_000;

    private static final long LEADING_MICROS = 100_000;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final List<Runnable> heldPolls = new ArrayList<>();
    private int parent = NONE;
    private boolean current;
    private boolean leading;
    private long pauseMicros = FIRST_PAUSE_MICROS;

    Spreader(NodeContext context, CatalogCopy catalog, Editor editor) {
        this.context = context;
        this.catalog = catalog;
        this.editor = editor;
    }

    void start() {
        context.dispatcher().serve(Poll.class, (link, poll) -> answer(poll));
        catalog.onChange(this::answerHeldPolls);
        context.loop().every(HOLD_MICROS, this::answerHeldPolls);
        context.loop().execute(this::findParent);
    }

    /** Returns the node from which this one hears of changes, unless this is one of the catalog's own. */
    OptionalInt parent() {
        return parent == NONE || isRoot() ? OptionalInt.empty() : OptionalInt.of(parent);
    }

    Delta deltaAfter(long version) {
        return new Delta(catalog.cluster(), catalog.factsAfter(version), current);
    }

    /** Takes in a delta. Links that opened before either side knew its cluster have not checked that it is the same. */
    void absorb(Delta delta) {
        if (catalog.cluster() != 0 && delta.cluster() != 0 && delta.cluster() != catalog.cluster()) {
            throw new BraidException(ErrorCode.WRONG_CLUSTER, "The other node belongs to another cluster.");
        }
        catalog.absorb(delta.facts());
    }

    <Q extends Request<Delta>> CompletableFuture<Delta> fetch(int node, Q request) {
        return context.peers().call(node, request).thenApply(delta -> {
            absorb(delta);
            return delta;
        });
    }

    private CompletableFuture<Delta> answer(Poll poll) {
        BooleanSupplier isCurrent = () -> poll.ofLeader() ? editor.isLeading() : current || editor.isLeading();
        Supplier<Delta> delta =
                () -> new Delta(catalog.cluster(), catalog.factsAfter(poll.version()), isCurrent.getAsBoolean());
        if (!poll.hold() || poll.version() < catalog.version() || !isCurrent.getAsBoolean()) {
            return completedFuture(delta.get());
        }
        CompletableFuture<Delta> later = new CompletableFuture<>();
        heldPolls.add(() -> later.complete(delta.get()));
        return later;
    }

    private void answerHeldPolls() {
        List<Runnable> answers = List.copyOf(heldPolls);
        heldPolls.clear();
        answers.forEach(Runnable::run);
    }

    private void findParent() {
        parent = NONE;
        if (leading && !editor.isLeading()) {
            answerHeldPolls();
        }
        leading = editor.isLeading();
        if (leading || catalog.cluster() == 0) {
            current = leading;
            pauseMicros = FIRST_PAUSE_MICROS;
            context.loop().schedule(leading ? LEADING_MICROS : FIRST_PAUSE_MICROS, this::findParent);
        } else {
            tryParents(parents(), true);
        }
    }

    /** Goes over their heads only if none of the parents answers, or a catalog that is down would draw every node. */
    private void tryParents(List<Integer> candidates, boolean mayClimb) {
        if (candidates.isEmpty() && mayClimb) {
            List<Integer> top = new ArrayList<>(catalog.replicasOf(Catalog.SHARD));
            for (int i = 0; i < context.config().founders().size(); i++) {
                top.add(CatalogCopy.FIRST_SEED + i);
            }
            top.removeAll(List.of(context.self(), CatalogCopy.FIRST_SEED + context.self()));
            tryParents(top, false);
        } else if (candidates.isEmpty()) {
            onNoParent();
        } else {
            int node = candidates.get(0);
            List<Integer> rest = candidates.subList(1, candidates.size());
            if (context.peers().isReachable(node)) {
                poll(node, false, () -> tryParents(rest, false), () -> tryParents(rest, mayClimb));
            } else { // Meanwhile this node's children would take its copy for current, and their streams wait at
                // fences.
                tryParents(rest, mayClimb);
            }
        }
    }

    private void poll(int node, boolean hold, Runnable onBehind, Runnable onFailed) {
        Futures.whenDone(
                context.loop(),
                fetch(node, new Poll(catalog.version(), hold, isRoot())),
                delta -> {
                    if (!delta.current() || (hold && hasBetterParentThan(node))) {
                        onBehind.run();
                        return;
                    }
                    parent = node;
                    current = true;
                    pauseMicros = FIRST_PAUSE_MICROS;
                    poll(node, true, this::findParent, this::findParent);
                },
                refusal -> onFailed.run());
    }

    /** A stand-in is left once the parent answers again, or some nodes would keep three parents' children. */
    private boolean hasBetterParentThan(int node) {
        List<Integer> parents = parents();
        if (!parents.contains(node)) {
            return true;
        }
        Link first = isRoot() || parents.get(0) == node ? null : context.peers().to(parents.get(0));
        return first != null && first.remote() != null;
    }

    private void onNoParent() {
        if (current && pauseMicros >= CUT_OFF_PAUSE_MICROS) {
            current = false;
            answerHeldPolls();
        }
        context.loop().schedule(pauseMicros, this::findParent);
        pauseMicros = Math.min(2 * pauseMicros, LAST_PAUSE_MICROS);
    }

    /** Nodes join a new cluster in any order. In the tree of those that have, each join would give many a new parent. */
    private List<Integer> parents() {
        int size = context.config().clusterSize();
        Tree tree = catalog.shards() == 0 && context.self() < size ? Tree.foreseen(catalog, size) : Tree.of(catalog);
        return tree.parentsOf(context.self());
    }

    private boolean isRoot() {
        return catalog.replicasOf(Catalog.SHARD).contains(context.self());
    }
}
