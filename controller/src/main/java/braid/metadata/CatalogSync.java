package braid.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Edition;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.Request;
import braid.metadata.ControlProtocol.Delta;
import braid.metadata.ControlProtocol.Poll;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Keeps this node's copy current. It holds one poll open at its parent in the {@link CatalogTree}, which answers as soon as it
 * has news, and does the same for its own children. So a change costs each node one message in and a few out.
 */
public final class CatalogSync {
    private static final int NONE = -1;
    private static final long HOLD_MICROS = 10_000_000;
    private static final long FIRST_PAUSE_MICROS = 25_000;
    private static final long LAST_PAUSE_MICROS = 800_000;

    /** An election is over before the pause grows to this, so the whole tree does not stir for one. */
    private static final long CUT_OFF_PAUSE_MICROS = 400_000;

    private static final long LEADING_MICROS = 100_000;
    private static final int NEIGHBOURS_AT_ONCE = 3;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final List<Runnable> heldPolls = new ArrayList<>();
    /** The links of the polls that have been held since the last but one round of answers, by node. */
    private Map<Integer, Link> pollers = new HashMap<>();

    private Map<Integer, Link> earlierPollers = Map.of();
    private boolean catchingUp;
    private int parent = NONE;
    private int neighboursAsked;
    private boolean current;
    private boolean leading;
    private long pauseMicros = FIRST_PAUSE_MICROS;

    public CatalogSync(NodeContext context, CatalogCopy catalog, Editor editor) {
        this.context = context;
        this.catalog = catalog;
        this.editor = editor;
    }

    public void start() {
        context.dispatcher().serve(Poll.class, this::answer);
        catalog.onChange(this::answerHeldPolls);
        context.loop().every(HOLD_MICROS, () -> {
            earlierPollers = pollers;
            pollers = new HashMap<>();
            answerHeldPolls();
        });
        context.loop().execute(this::findParent);
    }

    /** Returns the node from which this one hears of changes, unless this is one of the catalog's own. */
    public OptionalInt parent() {
        return parent == NONE || isRoot() ? OptionalInt.empty() : OptionalInt.of(parent);
    }

    public Delta deltaAfter(Edition edition) {
        return new Delta(catalog.cluster(), catalog.factsAfter(edition), current);
    }

    /** Answers a request after which this copy was confirmed as the present one. A restore that it lacks was itself lost. */
    public Delta confirmedAfter(Edition edition) {
        if (edition.isOfLaterRestoreThan(catalog.edition())) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "This node's copy of the catalog is of a history that a restore has given up. Delete the file named"
                            + " catalog in its data folder, and start it again.");
        }
        return new Delta(catalog.cluster(), catalog.factsAfter(edition), true);
    }

    /** Returns whether this node hears of changes as they happen. */
    public boolean isCurrent() {
        return current;
    }

    /** Returns whether a node hears of changes from this one. */
    public boolean isPolledBy(int node) {
        Link link = pollers.getOrDefault(node, earlierPollers.get(node));
        return link != null && link.isOpen();
    }

    /** Takes what another node has of the catalog and this one lacks. That node does the same, if it needs to. */
    public CompletableFuture<Delta> fetchFrom(int node) {
        return fetch(node, new Poll(catalog.edition(), false, false));
    }

    /** Does the same for a caller that will try again. */
    public void compareWith(int node) {
        Futures.whenDone(context.loop(), fetchFrom(node), delta -> {}, unanswered -> {});
    }

    /**
     * Returns whether a node that asks has a later epoch, and fetches its copy if this one would not hear of that otherwise.
     * It goes by the asker's link, since an old copy may lack its address.
     */
    public boolean isOvertakenBy(Link asker, Edition edition) {
        boolean overtaken = edition.epoch() > catalog.charter().epoch();
        boolean behind = isRoot() && !current && !editor.isLeading() && edition.isAfter(catalog.edition());
        if ((overtaken || behind) && !catchingUp && catalog.cluster() != 0 && asker.node() != LinkProtocol.CLIENT) {
            catchingUp = true;
            Futures.whenDone(
                    context.loop(),
                    asker.call(new Poll(catalog.edition(), false, false)).thenAccept(this::absorb),
                    done -> catchingUp = false,
                    unanswered -> catchingUp = false);
        }
        return overtaken;
    }

    /** Takes in a delta. Links that opened before either side knew its cluster have not checked that it is the same. */
    public void absorb(Delta delta) {
        if (catalog.cluster() != 0 && delta.cluster() != 0 && delta.cluster() != catalog.cluster()) {
            throw new BraidException(ErrorCode.WRONG_CLUSTER, "The other node belongs to another cluster.");
        }
        catalog.absorb(delta.facts());
    }

    public <Q extends Request<Delta>> CompletableFuture<Delta> fetch(int node, Q request) {
        return context.peers().call(node, request).thenApply(delta -> {
            absorb(delta);
            return delta;
        });
    }

    private CompletableFuture<Delta> answer(Link asker, Poll poll) {
        if (isOvertakenBy(asker, poll.edition()) || poll.edition().isOfLaterRestoreThan(catalog.edition())) {
            return completedFuture(new Delta(catalog.cluster(), List.of(), false));
        }
        BooleanSupplier isCurrent = () -> poll.ofLeader() ? editor.isLeading() : current || editor.isLeading();
        Supplier<Delta> delta =
                () -> new Delta(catalog.cluster(), catalog.factsAfter(poll.edition()), isCurrent.getAsBoolean());
        if (!poll.hold() || catalog.edition().isAfter(poll.edition()) || !isCurrent.getAsBoolean()) {
            return completedFuture(delta.get());
        }
        pollers.put(asker.node(), asker);
        CompletableFuture<Delta> later = new CompletableFuture<>();
        heldPolls.add(() -> later.complete(delta.get()));
        return later;
    }

    private void answerHeldPolls() {
        List<Runnable> answers = List.copyOf(heldPolls);
        heldPolls.clear();
        answers.forEach(Runnable::run);
    }

    /** The one that is left is tried last. If it has fallen behind because it hears nobody, asking it again would cost a silence. */
    private void findParent() {
        int left = parent;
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
            tryParents(
                    parents().stream()
                            .sorted(Comparator.comparing(node -> node == left))
                            .toList(),
                    true);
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
                fetch(node, new Poll(catalog.edition(), hold, isRoot())),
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
        if (!current) {
            askNeighbours();
        }
        context.loop().schedule(pauseMicros, this::findParent);
        pauseMicros = Math.min(2 * pauseMicros, LAST_PAUSE_MICROS);
    }

    /**
     * A node that is cut from its parents may still lead shards, so it takes the news from a few nodes that it does reach, in turn. They
     * do not become its parents, or two nodes could keep each other current for ever.
     */
    private void askNeighbours() {
        if (!parents().stream().allMatch(context.peers()::isReachable)) {
            List<Integer> others = context.peers().answering();
            for (int i = 0; i < Math.min(NEIGHBOURS_AT_ONCE, others.size()); i++) {
                compareWith(others.get(Math.floorMod(neighboursAsked++, others.size())));
            }
        }
    }

    /** Nodes join a new cluster in any order. In the tree of those that have, each join would give many a new parent. */
    private List<Integer> parents() {
        int size = context.config().clusterSize();
        CatalogTree tree = catalog.foundingShards() == 0 && context.self() < size
                ? CatalogTree.foreseen(catalog, size)
                : CatalogTree.of(catalog);
        return tree.parentsOf(context.self());
    }

    private boolean isRoot() {
        return catalog.replicasOf(Catalog.SHARD).contains(context.self());
    }
}
