package braid.placement;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.RangeMove;
import braid.catalog.RangeMove.Successor;
import braid.catalog.Schema.Member;
import braid.link.Futures;
import braid.metadata.Editor;
import braid.metadata.Surveyor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Words;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.MoveShards;
import braid.protocol.AdminProtocol.ShardsMoved;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** On the catalog's leader: plans the moves that an operator asks for, and answers once they are done. */
public final class MoveOrders {
    private static final int MOST_PARTS = 64;

    /** After so long the client is told to ask again. */
    private static final long PATIENCE_MICROS = 2_000_000;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final Surveyor surveyor;
    private final RangeMover mover;

    /** The last move that was planned here. If it is called off, a repeat of its request must hear why. */
    private @Nullable RangeMove lastPlanned;

    public MoveOrders(NodeContext context, CatalogCopy catalog, Editor editor, Surveyor surveyor, RangeMover mover) {
        this.context = context;
        this.catalog = catalog;
        this.editor = editor;
        this.surveyor = surveyor;
        this.mover = mover;
    }

    public void start() {
        editor.serve(
                MoveShards.class,
                order -> catalog.refresh()
                        .thenCompose(fresh -> {
                            RangeMove known = plannedFor(order);
                            return known != null ? completedFuture(known) : plan(order);
                        })
                        .thenCompose(move -> Futures.retrying(context.loop(), PATIENCE_MICROS, () -> outcomeOf(move))));
    }

    private @Nullable RangeMove plannedFor(MoveShards order) {
        return Stream.of(
                        catalog.all(RangeMove.UNDER_WAY, "").stream(),
                        catalog.all(RangeMove.DONE, "").stream(),
                        Stream.ofNullable(lastPlanned))
                .flatMap(moves -> moves)
                .filter(move -> move.ticket() != 0 && move.ticket() == order.ticket())
                .findFirst()
                .orElse(null);
    }

    private CompletableFuture<RangeMove> plan(MoveShards order) {
        if (!context.config().tuning().moves().areOn()) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Moves are switched off on node %d. Set 'cluster.moves = true' on all nodes, and restart them one at a time."
                            .formatted(context.self()));
        }
        List<ShardRange> ranges = rangesOf(order.shards());
        List<Integer> ending = ranges.stream().map(ShardRange::shard).toList();
        String reason = ending.size() == order.parts()
                ? "an operator's move"
                : ending.size() < order.parts() ? "an operator's split" : "an operator's merge";
        List<Successor> parts = cut(order, ranges);
        return place(parts, order.nodes().isEmpty())
                .thenCompose(wanted -> mover.requireFit(wanted)
                        .thenCompose(fits -> editor.decide(draft -> {
                            RangeMove known = plannedFor(order);
                            RangeMove move =
                                    known != null ? known : mover.plan(draft, ending, wanted, reason, order.ticket());
                            editor.orders().checkAge(draft, order.ticket());
                            return move;
                        })))
                .thenApply(move -> {
                    lastPlanned = move;
                    return move;
                })
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.MOVED)
                        ? Futures.refused(ErrorCode.BUSY, "Another move of these shards is under way.")
                        : CompletableFuture.failedFuture(error));
    }

    /** Returns them in the order of their slots. */
    private List<ShardRange> rangesOf(List<Integer> shards) {
        require(!shards.isEmpty() && Set.copyOf(shards).size() == shards.size(), "Name one or more shards, each once.");
        ShardMap map = catalog.shardMap();
        for (int shard : shards) {
            if (!map.isOpen(shard)) {
                throw new BraidException(
                        ErrorCode.NOT_FOUND,
                        "Shard %d takes no writes. See 'braid shard list' for those that do.".formatted(shard));
            }
        }
        List<Integer> inOrder =
                map.now().shards().stream().filter(shards::contains).toList();
        require(
                Collections.indexOfSubList(map.now().shards(), inOrder) >= 0,
                "Only neighbours can be merged. The shards lie in the order %s.",
                map.now().shards());
        return inOrder.stream().map(shard -> requireNonNull(map.range(shard))).toList();
    }

    private List<Successor> cut(MoveShards order, List<ShardRange> ranges) {
        long from = ranges.get(0).from();
        long to = ranges.get(ranges.size() - 1).to();
        require(
                order.parts() >= 1 && order.parts() <= Math.min(MOST_PARTS, to - from),
                "These shards can become 1 to %d.",
                Math.min(MOST_PARTS, to - from));
        ShardSpread spread = ShardSpread.of(catalog, node -> true);
        require(
                order.parts() >= ranges.size()
                        || spread.shards().size() - ranges.size() + order.parts() >= spread.fewestShards(),
                "This cluster needs %d shards for every node to have one. Drain some nodes first.",
                spread.fewestShards());
        if (order.nodes().isEmpty()) {
            return ShardSpread.cut(
                    from,
                    to,
                    order.parts(),
                    requireNonNull(catalog.holding(ranges.get(0).shard())).wanted());
        }
        List<Integer> takers = catalog.members().stream()
                .filter(Member::takesReplicas)
                .map(Member::node)
                .toList();
        int copies = Math.min(ReplicaSets.COPIES, takers.size());
        require(
                order.nodes().size() == copies
                        && Set.copyOf(order.nodes()).size() == copies
                        && takers.containsAll(order.nodes()),
                "Name %d different nodes among %s.",
                copies,
                Words.ranges(takers));
        return ShardSpread.cut(from, to, order.parts(), order.nodes());
    }

    private CompletableFuture<List<Successor>> place(List<Successor> parts, boolean isFree) {
        if (!isFree) {
            return completedFuture(parts);
        }
        return surveyor.surveyAll().thenCompose(census -> {
            ShardSpread spread = ShardSpread.of(catalog, node -> census.isUp(node) && census.canSave(node));
            return context.host().worker(PlacementPlanner.WORKER).submit(() -> spread.placeAmongOthers(parts));
        });
    }

    private CompletableFuture<ShardsMoved> outcomeOf(RangeMove move) {
        RangeMove done = catalog.get(RangeMove.DONE, move.id());
        if (done != null) {
            return completedFuture(new ShardsMoved(RecentMoves.describe(done, catalog)));
        }
        String name = Words.shards(move.ending());
        return CompletableFuture.failedFuture(
                catalog.get(RangeMove.UNDER_WAY, move.id()) != null
                        ? new BraidException(
                                ErrorCode.BUSY,
                                "The move of " + name + " is under way. See 'braid cluster status'.",
                                10)
                        : new BraidException(
                                ErrorCode.CONFLICT,
                                "The move of %s was called off. %s".formatted(name, mover.whyCalledOff(move.id()))));
    }
}
