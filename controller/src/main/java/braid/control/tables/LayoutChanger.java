package braid.control.tables;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.AdoptedVersion;
import braid.catalog.CatalogCopy;
import braid.catalog.ProgressTable;
import braid.catalog.Schema;
import braid.catalog.Schema.Committed;
import braid.catalog.Schema.Definition;
import braid.catalog.Schema.Proposal;
import braid.group.CoordinatorProtocol.RequireRoomForStreams;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.RequestOrdering;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Layout;
import braid.model.Limits;
import braid.model.Owners;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.Reshape;
import braid.protocol.AdminProtocol.Reshaped;
import braid.protocol.AdminProtocol.Shape;
import braid.reshape.Layouts;
import braid.reshape.SlotGroup;
import braid.reshape.Transition;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.Fence;
import braid.shard.ShardProtocol.Stamped;
import braid.wire.NeededVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives feeds new layouts, on the catalog's leader.
 *
 * <ol>
 *   <li>The catalog records a proposal. Its number is one above the feed's last, whether that was committed or aborted.
 *   <li>The home shard of each affected stream commits a fence, which its mergers do not pass until they know the
 *       outcome.
 *   <li>The moved shards close a stamp at or above every fence and every moved change, and the catalog commits the layout
 *       there. It aborts at a deadline, or if a forced recovery has come between, which may have lost a fence.
 * </ol>
 *
 * <p>The last two steps need nothing but the recorded proposal and are safe to repeat, so any leader can do them.
 */
public final class LayoutChanger {
    private static final Logger LOG = LoggerFactory.getLogger(LayoutChanger.class);

    /** Fenced streams wait for the outcome, so this only leaves time for a home shard to elect a leader. */
    private static final long DEADLINE_MICROS = 3_000_000;

    private static final long ROOM_MICROS = 1_000_000;
    private static final long SWEEP_MICROS = 1_000_000;
    private static final int BUSY_RETRY_MILLIS = 100;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Editor editor;

    /** By feed and number, the proposals that this node is settling. */
    private final Map<String, CompletableFuture<Done>> settling = new HashMap<>();

    public LayoutChanger(NodeContext context, CatalogCopy catalog, Editor editor) {
        this.context = context;
        this.catalog = catalog;
        this.editor = editor;
    }

    public void start() {
        editor.serve(
                Reshape.class,
                request -> catalog.refresh()
                        .thenCompose(fresh -> catalog.requireFeed(request.feed()))
                        .thenCompose(feed -> reshape(feed, request)));
        editor.onLeading(this::settleAll);
        editor.whileLeading(SWEEP_MICROS, this::settleAll);
        new ProgressFeeds(catalog, editor, this::reshape).start();
    }

    private CompletableFuture<Reshaped> reshape(Feed feed, Reshape request) {
        CompletableFuture<Reshaped> earlier =
                request.preview() ? null : outcomeOf(feed.id(), request.ticket(), List.of());
        if (earlier != null) {
            return earlier;
        }
        if (request.shape() instanceof Shape.Resize resize && resize.streams() > feed.streams()) {
            ProgressTable.streamsFor(feed.tables(), resize.streams(), catalog);
        }
        return requireRoomForGroups(feed, request.shape())
                .thenCompose(fits -> measure(feed, request.shape()))
                .thenCompose(measured -> calculate(() -> layoutFor(feed, request.shape(), measured))
                        .thenCompose(layout -> calculate(() -> new Transition(feed, feed.layout(), layout))
                                .thenCompose(transition -> carryOut(feed, request, measured, layout, transition))));
    }

    private CompletableFuture<Reshaped> carryOut(
            Feed feed, Reshape request, List<SlotGroup> measured, Layout layout, Transition transition) {
        String subject = RequestOrdering.feed(feed.name());
        if (request.preview() || transition.changesNothing()) {
            Reshaped same =
                    new Reshaped(feed, Stamps.NONE, transition.partitionsMoved(), transition.streams(measured), 0);
            return request.preview()
                    ? completedFuture(same)
                    : editor.order(subject, request.ticket(), draft -> requireLast(feed))
                            .thenApply(noted -> same);
        }
        Proposal proposal = new Proposal(feed.id(), feed.settled() + 1, layout, request.ticket());
        // A shard that is known to be down would hold up the other streams until the deadline, on every retry.
        return context.leaders()
                .acrossMoves(map -> {
                    Set<Integer> needed = new TreeSet<>(transition.shards(map.now()));
                    needed.addAll(transition.fences(map.now()).keySet());
                    return close(needed, Stamps.NONE);
                })
                .thenCompose(alive -> editor.order(subject, request.ticket(), draft -> propose(draft, feed, proposal)))
                .thenCompose(recorded -> settle(proposal))
                .thenCompose(settled -> requireCommitted(feed, request.ticket(), measured));
    }

    /** Asks the usual leader of each shard that has groups. One that does not answer holds up no resize. */
    private CompletableFuture<?> requireRoomForGroups(Feed feed, Shape shape) {
        if (!(shape instanceof Shape.Resize resize)
                || resize.streams() <= feed.streams()
                || resize.streams() > Limits.STREAMS) {
            return completedFuture(null);
        }
        RequireRoomForStreams check = new RequireRoomForStreams(feed.id(), resize.streams());
        if (NeededVersion.of(check) > AdoptedVersion.in(catalog)) {
            return completedFuture(null);
        }
        return Futures.all(IntStream.range(0, catalog.foundingShards())
                .boxed()
                .flatMap(shard -> catalog.replicasOf(shard).stream()
                        .filter(context.peers()::isReachable)
                        .limit(1))
                .distinct()
                .map(node -> requireRoomOn(node, check))
                .toList());
    }

    private CompletableFuture<Done> requireRoomOn(int node, RequireRoomForStreams check) {
        CompletableFuture<Done> answer = context.peers().call(node, check);
        CompletableFuture<Boolean> isFull =
                answer.handle((done, failure) -> failure != null && Futures.isRefusal(failure, ErrorCode.TOO_LARGE));
        return Futures.within(context.loop(), ROOM_MICROS, isFull, false)
                .thenCompose(full -> full ? answer : completedFuture(new Done()));
    }

    /** Work on a layout grows with its ranges times the feed's tables, and can take seconds. */
    private <T> CompletableFuture<T> calculate(Callable<T> job) {
        return context.host().calculator().submit(job);
    }

    private CompletableFuture<List<SlotGroup>> measure(Feed feed, Shape shape) {
        if (shape instanceof Shape.Rebalance rebalance) {
            require(rebalance.windowSeconds() > 0, "A rebalance measures at least a second.");
            return new LoadMeter(context, feed, rebalance.windowSeconds()).measure();
        }
        return completedFuture(List.of());
    }

    private static Layout layoutFor(Feed feed, Shape shape, List<SlotGroup> measured) {
        if (shape instanceof Shape.Move move) {
            return Layouts.move(feed, move);
        } else if (shape instanceof Shape.Share share) {
            return Layouts.share(feed, share);
        } else if (shape instanceof Shape.Resize resize) {
            return Layouts.resize(feed, resize.streams());
        }
        return Layouts.rebalance(feed, measured);
    }

    private CompletableFuture<List<Stamped>> close(Collection<Integer> shards, long stamp) {
        return Futures.all(shards.stream()
                .map(shard -> context.leaders().call(new Close(shard, stamp)))
                .toList());
    }

    private void propose(Draft draft, Feed basis, Proposal proposal) {
        requireLast(basis);
        draft.put(Schema.PROPOSAL, basis.id(), proposal);
        Definitions.checkRoom(catalog, draft);
    }

    /** A layout made from any but the last would undo a move, and fence the wrong streams. */
    private void requireLast(Feed basis) {
        Feed now = catalog.feed(basis.id());
        if (now == null || now.settled() != basis.settled() || catalog.get(Schema.PROPOSAL, basis.id()) != null) {
            throw new BraidException(
                    ErrorCode.BUSY, "Feed '" + basis.name() + "' is in the middle of another move.", BUSY_RETRY_MILLIS);
        }
    }

    private CompletableFuture<?> settleAll() {
        if (catalog.hasNamedRestore()) { // Its record would come between, and abort them.
            return completedFuture(null);
        }
        return Futures.all(
                catalog.all(Schema.PROPOSAL, "").stream().map(this::settle).toList());
    }

    private CompletableFuture<Done> settle(Proposal proposal) {
        settling.values().removeIf(CompletableFuture::isDone);
        String name = Committed.name(proposal.feed(), proposal.number());
        CompletableFuture<Done> settled = settling.get(name);
        if (settled == null) {
            Feed feed = catalog.feed(proposal.feed());
            var recoveries = catalog.recoveries();
            settled = feed == null
                    ? editor.edit(draft -> decide(draft, proposal, OptionalLong.empty(), List.of()))
                    : calculate(() -> new Transition(feed, feed.layout(), proposal.layout()))
                            .thenCompose(transition -> fence(feed, proposal, transition)
                                    .thenCompose(fence -> editor.edit(draft -> decide(
                                            draft,
                                            proposal,
                                            recoveries.equals(catalog.recoveries()) ? fence : OptionalLong.empty(),
                                            transition.homes()))));
            settling.put(name, settled);
        }
        return settled;
    }

    /**
     * Completes with the move's stamp, or with nothing if not all fences stand by the deadline. The moved shards have then
     * closed that stamp, so a write that is sent after any answer follows the new layout, whatever the clocks say.
     */
    private CompletableFuture<OptionalLong> fence(Feed feed, Proposal proposal, Transition transition) {
        CompletableFuture<OptionalLong> highest = new CompletableFuture<>();
        context.loop().schedule(DEADLINE_MICROS, () -> highest.complete(OptionalLong.empty()));
        Futures.whenDone(
                context.loop(),
                context.leaders()
                        .acrossMoves(map -> placeFences(feed, proposal, transition, map.now())
                                .thenCompose(all -> {
                                    long stamp = all.stream()
                                            .mapToLong(Stamped::stamp)
                                            .reduce(feed.layout().since() + 1, Math::max);
                                    return close(transition.shards(map.now()), stamp)
                                            .thenApply(closed -> stamp);
                                })),
                stamp -> highest.complete(OptionalLong.of(stamp)),
                refusal -> highest.complete(OptionalLong.empty()));
        return highest;
    }

    /**
     * Returns the stamps that the move must not lie below. Once the fences stand, no reader can take the present end of
     * those streams. One that has done so must get all that was acknowledged by then, so the giving shards count too.
     */
    private CompletableFuture<List<Stamped>> placeFences(
            Feed feed, Proposal proposal, Transition transition, Owners owners) {
        List<CompletableFuture<Stamped>> fences = new ArrayList<>();
        transition
                .fences(owners)
                .forEach((home, streams) ->
                        fences.add(context.leaders().call(new Fence(home, feed.id(), streams, proposal.number()))));
        if (fences.isEmpty()) { // It only adds streams that get nothing, so any recent stamp will do.
            fences.add(context.leaders().call(new Close(owners.shardAt(feed.homeSlot(0)), Stamps.NONE)));
        }
        return Futures.all(fences)
                .thenCompose(placed -> close(transition.shards(owners), Stamps.NONE)
                        .thenApply(ends ->
                                Stream.concat(placed.stream(), ends.stream()).toList()));
    }

    private void decide(Draft draft, Proposal proposal, OptionalLong fence, List<Integer> newHomes) {
        Proposal open = catalog.get(Schema.PROPOSAL, proposal.feed());
        if (open == null || open.number() != proposal.number()) {
            return; // Another leader has decided it.
        }
        draft.remove(Schema.PROPOSAL, proposal.feed());
        Feed feed = catalog.feed(proposal.feed());
        if (feed == null) {
            return;
        }
        List<Integer> homes = feed.homes();
        if (fence.isPresent()) {
            Layout wanted = proposal.layout();
            long stamp = fence.getAsLong();
            Layout layout = new Layout(proposal.number(), stamp, wanted.streams(), wanted.starts(), wanted.owners());
            draft.put(
                    Schema.LAYOUT,
                    Committed.name(feed.id(), proposal.number()),
                    new Committed(layout, proposal.ticket()));
            homes = newHomes;
        } else {
            LOG.warn("Aborting move {} of feed {}: not every shard answered in time", proposal.number(), feed.name());
        }
        Definition definition = requireNonNull(catalog.get(Schema.FEED, feed.id()));
        draft.put(Schema.FEED, feed.id(), definition.settling(proposal.number(), homes));
    }

    private CompletableFuture<Reshaped> requireCommitted(Feed feed, long ticket, List<SlotGroup> measured) {
        CompletableFuture<Reshaped> outcome = outcomeOf(feed.id(), ticket, measured);
        if (outcome == null) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "The move of feed '%s' was called off, because one of its shards did not answer. Nothing has changed. See 'braid cluster status'."
                            .formatted(feed.name()),
                    1000);
        }
        return outcome;
    }

    /** Describes the layout that a ticket has committed, if any. */
    private @Nullable CompletableFuture<Reshaped> outcomeOf(int id, long ticket, List<SlotGroup> measured) {
        Feed feed = catalog.feed(id);
        if (feed == null) {
            return null;
        }
        List<Layout> layouts = feed.keptLayouts();
        for (int i = layouts.size() - 1; i > 0; i--) {
            Layout layout = layouts.get(i);
            if (requireNonNull(catalog.get(Schema.LAYOUT, Committed.name(id, layout.version())))
                            .ticket()
                    == ticket) {
                Layout before = layouts.get(i - 1);
                return calculate(() -> new Transition(feed, before, layout))
                        .thenApply(transition -> new Reshaped(
                                feed,
                                layout.since(),
                                transition.partitionsMoved(),
                                transition.streams(measured),
                                catalog.dates().millisOf(layout.since())));
            }
        }
        return null;
    }
}
