package braid.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.RangeMove;
import braid.catalog.RangeMove.Successor;
import braid.catalog.ShardNews;
import braid.host.Loop;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.peer.Leaders;
import braid.protocol.WriteProtocol.CheckSaved;
import braid.shard.MoveProtocol.BeginShard;
import braid.shard.MoveProtocol.Beginning;
import braid.shard.MoveProtocol.Bequest;
import braid.shard.MoveProtocol.CloseLog;
import braid.shard.MoveProtocol.EndShard;
import braid.shard.MoveProtocol.FoundMove;
import braid.shard.MoveProtocol.ReadBeginning;
import braid.shard.MoveProtocol.ReadBequest;
import braid.shard.MoveProtocol.ReadRemains;
import braid.shard.MoveProtocol.Remains;
import braid.shard.ShardProtocol.Stamped;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * On a shard's leader: the steps of a {@link RangeMove}, each of which is safe to repeat. Where a forced recovery or a restore has
 * taken a step out of the shard's log or out of the catalog, it is put back from the other.
 */
public final class MoveSteps {
    private static final long REPAIR_MICROS = 250_000;

    private final Loop loop;
    private final Catalog catalog;
    private final Leaders leaders;
    private final Shards shards;

    private final Set<Integer> repairing = new HashSet<>();

    public MoveSteps(Loop loop, Catalog catalog, Leaders leaders, Shards shards) {
        this.loop = loop;
        this.catalog = catalog;
        this.leaders = leaders;
        this.shards = shards;
    }

    public void start(Dispatcher dispatcher) {
        dispatcher.serve(ReadBeginning.class, (link, read) -> {
            Shard shard = led(read.shard());
            return shard.closeForRecord()
                    .thenApply(closed -> new Beginning(shard.span().predecessors(), closed));
        });
        dispatcher.serve(
                EndShard.class,
                (link, end) -> decided(end.shard(), end.move())
                        .thenCompose(move -> end(led(end.shard()), move, end.at(), end.atLeast())));
        dispatcher.serve(
                BeginShard.class,
                (link, begin) -> decided(begin.shard(), begin.move()).thenCompose(move -> {
                    Successor own = requireNonNull(move.successor(begin.shard()));
                    return begin(led(own.shard()), own.from(), own.to(), begin.predecessors());
                }));
        dispatcher.serve(ReadBequest.class, (link, read) -> bequeath(shards.led(read.shard()), read.from(), read.to()));
        shards.serve(MoveProtocol.MeasureBequest.class, this::measure);
        InheritedSessions.serve(shards);
        ShardNews news = new ShardNews(loop, catalog);
        LossJudge judge = new LossJudge(catalog, leaders);
        dispatcher.serve(CheckSaved.class, (link, check) -> judge.checkSaved(check, news));
        shards.serve(MoveProtocol.ReadPassedOver.class, new SuccessorStarts(catalog, leaders)::answer);
        shards.serve(
                CloseLog.class, (shard, close) -> shard.close(close.stamp()).thenApply(Stamped::new));
        shards.serve(
                ReadRemains.class, (shard, read) -> shard.close(Stamps.NONE).thenApply(closed -> remainsOf(shard)));
        shards.serve(
                MoveProtocol.ReadRemainsThrough.class,
                (shard, read) -> shard.close(Stamps.NONE).thenApply(closed -> remainsThrough(shard, read.stamp())));
        catalog.onShardsMoved(() ->
                loop.execute(() -> shards.all().forEach(shard -> shard.watches().pump())));
        loop.every(REPAIR_MICROS, () -> shards.all().forEach(this::repair));
        new EndedShards(loop, catalog, shards).start();
    }

    private CompletableFuture<MoveProtocol.BequestSize> measure(Shard shard, MoveProtocol.MeasureBequest read) {
        Inheritance inheritance = new Inheritance(shards);
        inheritance.requireMovable(shard);
        long ends = InheritedEnds.of(shard, read.from(), read.to(), catalog).size();
        return completedFuture(new MoveProtocol.BequestSize(
                ends * InheritedEnds.BYTES + inheritance.bytesOf(shard, read.from(), read.to())));
    }

    private Shard led(int id) {
        Shard shard = shards.ledOrHeld(id);
        if (shard.isHeld()) {
            throw shard.awaitingRecord();
        }
        return shard;
    }

    /** A step is taken only for a move that this node's catalog has, since the request may be from a lost history. */
    private CompletableFuture<RangeMove> decided(int shard, int id) {
        led(shard);
        RangeMove known = catalog.get(RangeMove.UNDER_WAY, id);
        if (known != null && known.isDecided()) {
            return completedFuture(known);
        }
        return catalog.refresh().thenApply(fresh -> {
            RangeMove move = catalog.get(RangeMove.UNDER_WAY, id);
            if (move == null || !move.isDecided()) {
                throw new BraidException(ErrorCode.CONFLICT, "The move to shard " + id + " is not under way.");
            }
            return move;
        });
    }

    private CompletableFuture<MoveProtocol.ShardEnded> end(Shard shard, RangeMove move, long at, long atLeast) {
        if (at != Stamps.NONE
                && !shard.span().hasEnded()
                && shard.lastLoggedChange() > Math.max(sinceInMap(shard), Math.min(at, keptIn(shard)))) {
            return Futures.refused(
                    ErrorCode.CONFLICT,
                    "Shard %d and the catalog both lost the move to shard %d, and both shards have taken changes for the same partitions. See 'Force a recovery' in docs/recovery.md."
                            .formatted(shard.id(), move.id()));
        }
        long term = shard.replica().term();
        // The successors may have counted changes that a recovery has taken since. The end lies above those too.
        long lowest = catalog.wasRecoveredSince(0, shard.id()) ? atLeast : Stamps.NONE;
        CompletableFuture<?> ready = at == Stamps.NONE && !shard.span().hasEnded()
                ? new Inheritance(shards).beforeEnd(shard)
                : completedFuture(null);
        Command end = new Command.Update(List.of(ShardSpan.ending(move, at)), RegisterRoom.Limit.RESERVE);
        return ready.thenCompose(mayEnd -> shard.replica().term() == term
                        ? shard.submitFrom(lowest, end)
                        : CompletableFuture.failedFuture(shards.leading.notLeader(shard.id())))
                .thenApply(stamp -> new MoveProtocol.ShardEnded(shard.span().end(), term));
    }

    /** Returns the stamp up to which a shard's last recovery has kept its log. */
    private long keptIn(Shard shard) {
        return Catalog.Recovery.concerning(List.of(shard.id()), catalog.recoveries()).stream()
                .mapToLong(
                        recovery -> recovery.isRestore() ? recovery.recordedAt().get(shard.id()) : recovery.stamp())
                .reduce(Long.MAX_VALUE, (earlier, later) -> later);
    }

    private CompletableFuture<Stamped> begin(Shard shard, long from, long to, List<ShardRange> predecessors) {
        long above = predecessors.stream().mapToLong(ShardRange::until).reduce(sinceInMap(shard), Math::max) + 1;
        if (shard.span().hasBegunInLog()) {
            return (shard.closedStamp() >= above ? shard.closeForRecord() : shard.close(above)).thenApply(Stamped::new);
        }
        List<Integer> givers = predecessors.stream()
                .filter(ended -> ended.overlaps(from, to))
                .map(ShardRange::shard)
                .toList();

        return Futures.all(givers.stream()
                        .map(giver -> leaders.call(new ReadBequest(giver, from, to)))
                        .toList())
                .thenCompose(bequests -> shard.submitFrom(
                        bequests.stream()
                                .mapToLong(bequest -> bequest.closed() + 1)
                                .reduce(above, Math::max),
                        beginning(predecessors, bequests)))
                .thenApply(Stamped::new);
    }

    private long sinceInMap(Shard shard) {
        ShardRange range = catalog.shardMap().range(shard.id());
        return range == null ? Stamps.NONE : range.since();
    }

    private Command.Begin beginning(List<ShardRange> predecessors, List<Bequest> bequests) {
        List<Registers.Put> puts = new ArrayList<>(List.of(ShardSpan.beginning(predecessors)));
        new Inheritance(shards)
                .registers(bequests.stream().map(Bequest::registers).toList())
                .forEach(register -> puts.add(new Registers.Put(register.key(), Registers.Put.ANY, register.value())));
        bequests.forEach(bequest -> puts.addAll(Fences.inherit(bequest.fences())));
        return new Command.Begin(
                InheritedEnds.join(bequests.stream().map(Bequest::ends).toList()), puts);
    }

    /** A feed that this node's catalog lacks may only be new, and nothing else says where its streams lie. */
    private CompletableFuture<Bequest> bequeath(Shard shard, long from, long to) {
        if (!shard.span().hasEndedInLog()) { // The map would not do, since a deposed leader's log may be behind it.
            return Futures.refused(ErrorCode.UNAVAILABLE, "Shard " + shard.id() + " has not ended yet.");
        }
        boolean knowsAll =
                Fences.lastProposals(shard.registers()).keySet().stream().allMatch(feed -> catalog.feed(feed) != null);
        return (knowsAll ? completedFuture(null) : catalog.refresh())
                .thenApply(known -> new Bequest(
                        InheritedEnds.encode(InheritedEnds.of(shard, from, to, catalog)),
                        new Inheritance(shards).bequest(shard, from, to),
                        Fences.bequest(shard.registers(), from, to, catalog),
                        shard.closedStamp()));
    }

    private Remains remainsOf(Shard shard) {
        return new Remains(!shard.span().hasEnded()
                || shard.logs().retainedTables(PartitionSet.ALL).findAny().isPresent()
                || shards.hasRemains(shard));
    }

    private static Remains remainsThrough(Shard shard, long stamp) {
        TableStamps trims = shard.logs().history().trims();
        return new Remains(shard.logs().retainedTables(PartitionSet.ALL).anyMatch(table -> trims.of(table) < stamp));
    }

    private void repair(Shard shard) {
        ShardRange range = catalog.shardMap().range(shard.id());
        ShardSpan span = shard.span();
        boolean disagrees = range != null && (span.lacksBeginning() || span.hasEndedInLog() == range.isOpen());
        if (disagrees && shard.replica().isLeader() && repairing.add(shard.id())) {
            Futures.whenDone(
                    loop,
                    catalog.refresh().thenCompose(fresh -> putBack(shards.ledOrHeld(shard.id()))),
                    done -> repairing.remove(shard.id()),
                    refusal -> repairing.remove(shard.id()));
        }
    }

    private CompletableFuture<?> putBack(Shard shard) {
        ShardMap map = catalog.shardMap();
        ShardRange range = map.range(shard.id());
        RangeMove endedFor = shard.span().endedFor();
        if (range == null) {
            return completedFuture(null);
        }
        Stream<RangeMove> done = catalog.all(RangeMove.DONE, "").stream();
        if (shard.span().lacksBeginning()) {
            List<ShardRange> predecessors = done.filter(move -> move.successor(shard.id()) != null)
                    .flatMap(move -> map.before(shard.id()).stream()
                            .filter(each -> move.ending().contains(each.shard())))
                    .toList();
            return begin(shard, range.from(), range.to(), predecessors);
        }
        if (endedFor != null) {
            return shard.span().hasUnknownSuccessors()
                    ? leaders.callOnce(new FoundMove(endedFor))
                    : completedFuture(null);
        }
        return Futures.all(done.filter(move -> move.ending().contains(shard.id()))
                .map(move -> end(shard, move, range.until(), Stamps.NONE))
                .toList());
    }
}
