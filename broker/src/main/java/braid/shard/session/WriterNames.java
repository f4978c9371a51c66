package braid.shard.session;

import static braid.protocol.Arguments.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.peer.ToShard;
import braid.protocol.NamedWriterProtocol;
import braid.protocol.NamedWriterProtocol.DropWriter;
import braid.protocol.NamedWriterProtocol.ListWriters;
import braid.protocol.NamedWriterProtocol.OpenWriter;
import braid.protocol.NamedWriterProtocol.ResumeWriter;
import braid.protocol.NamedWriterProtocol.SaveCheckpoint;
import braid.protocol.NamedWriterProtocol.WriterFound;
import braid.protocol.NamedWriterProtocol.WriterInfo;
import braid.protocol.NamedWriterProtocol.WriterList;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Close;
import braid.shard.Shards;
import braid.shard.session.WriterNameProtocol.Bid;
import braid.shard.session.WriterNameProtocol.ClaimName;
import braid.shard.session.WriterNameProtocol.ListNames;
import braid.shard.session.WriterNameProtocol.NameHeld;
import braid.shard.session.WriterNameProtocol.ReadName;
import braid.shard.session.WriterNameProtocol.ReleaseName;
import braid.shard.session.WriterNameProtocol.StoreCheckpoint;
import braid.wire.Message;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Answers clients' requests about named writers, on any node, by asking the shards. It keeps nothing. */
public final class WriterNames {
    private final Catalog catalog;
    private final Leaders leaders;

    private WriterNames(NodeContext context) {
        this.catalog = context.catalog();
        this.leaders = context.leaders();
    }

    public static void serve(Shards shards, NodeContext context) {
        WriterNames names = new WriterNames(context);
        context.dispatcher().serve(OpenWriter.class, (link, open) -> names.open(open));
        context.dispatcher().serve(ResumeWriter.class, (link, resume) -> names.resume(resume));
        context.dispatcher().serve(SaveCheckpoint.class, (link, save) -> names.save(save));
        context.dispatcher().serve(DropWriter.class, (link, drop) -> names.drop(drop));
        context.dispatcher().serve(ListWriters.class, (link, list) -> names.list());

        shards.serve(
                ClaimName.class, (shard, claim) -> names.in(shard, claim.name()).claim(claim));
        shards.serve(
                ReadName.class, (shard, read) -> names.in(shard, read.name()).resume(read.epoch()));
        shards.serve(
                StoreCheckpoint.class,
                (shard, store) -> names.in(shard, store.request().name())
                        .save(store.request())
                        .thenApply(stamp -> new Done()));
        shards.serve(
                ReleaseName.class,
                (shard, release) -> names.in(shard, release.name())
                        .release(release.epoch(), release.keepsClaim())
                        .thenApply(stamp -> new Done()));
        shards.serve(
                ListNames.class,
                (shard, list) -> shard.close(Stamps.NONE)
                        .thenApply(closed -> new WriterList(WriterMarks.atHomeIn(shard, context.catalog()))));
    }

    private WriterMarks in(Shard shard, String name) {
        return new WriterMarks(shard, catalog, name);
    }

    /** The home shard goes first, so that of two rivals only one goes on, and so that a name is listed if any shard has it. */
    private CompletableFuture<WriterFound> open(OpenWriter open) {
        require(open.epoch() >= 0 && open.epoch() < Long.MAX_VALUE / 2, "That is no epoch.");
        return catalog.refresh().thenCompose(fresh -> {
            int home = homeOf(open.name());
            Bid bid = new Bid(open.epoch(), open.nonce(), catalog.recoveries().size(), history());
            ShardMap map = catalog.shardMap();
            IntFunction<ToShard<NameHeld>> claim = shard -> {
                ShardRange range = map.range(shard);
                return new ClaimName(
                        shard, open.name(), bid, range == null ? 0 : range.from(), range == null ? 0 : range.to());
            };
            return leaders.call(claim.apply(home))
                    .thenCompose(atHome -> atHome.epoch() != bid.epoch()
                            ? completedFuture(outbidBy(atHome.epoch()))
                            : askAll(besides(home, map.now().shards()), claim)
                                    .thenCompose(others ->
                                            catalog.refresh().thenApply(after -> judge(bid, map, atHome, others))));
        });
    }

    private WriterFound judge(Bid bid, ShardMap map, NameHeld atHome, List<NameHeld> others) {
        long highest = others.stream().mapToLong(NameHeld::epoch).max().orElse(bid.epoch());
        if (highest != bid.epoch()) {
            return outbidBy(highest);
        }
        // The marks may be from before a loss or a move that came meanwhile.
        return history() == bid.history() && map.version() == catalog.shardMap().version()
                ? found(atHome, others)
                : outbidBy(bid.epoch() + 1);
    }

    private CompletableFuture<WriterFound> resume(ResumeWriter resume) {
        int home = homeOf(resume.name());
        List<Integer> open = catalog.shardMap().now().shards();
        IntStream others = besides(home, open).filter(Set.copyOf(resume.shards())::contains);
        IntFunction<ToShard<NameHeld>> read = shard -> new ReadName(shard, resume.name(), resume.epoch());
        return askAll(others, read).thenCombine(leaders.call(read.apply(home)), (held, atHome) -> found(atHome, held));
    }

    private WriterFound found(NameHeld atHome, List<NameHeld> others) {
        List<NameHeld> all = Stream.concat(Stream.of(atHome), others.stream()).toList();
        int history = history();
        List<NameHeld> witnesses = atHome.checkpoint() != null ? List.of(atHome) : all;
        return new WriterFound(
                atHome.epoch(),
                witnesses.stream().anyMatch(held -> held.history() != history),
                atHome.checkpoint(),
                all.stream().map(NameHeld::marks).toList());
    }

    private static WriterFound outbidBy(long epoch) {
        return new WriterFound(epoch, false, null, List.of());
    }

    private CompletableFuture<Done> save(SaveCheckpoint save) {
        NamedWriterProtocol.requireStateSize(save.checkpoint().state());
        require(save.checkpoint().position().length() <= Limits.POSITION_BYTES, "The position is too long.");
        return leaders.call(new StoreCheckpoint(homeOf(save.name()), save));
    }

    /** The checkpoint goes first and the home's claim last, so a drop that is cut short leaves a name that is listed and has no checkpoint. */
    private CompletableFuture<Done> drop(DropWriter drop) {
        int home = homeOf(drop.name());
        IntFunction<ToShard<Done>> release = shard -> new ReleaseName(shard, drop.name(), drop.epoch(), false);
        return leaders.call(new ReleaseName(home, drop.name(), drop.epoch(), true))
                .thenCompose(done -> leaders.acrossMoves(map -> askAll(
                                besides(home, map.now().shards()), release)
                        // A shard that had ended may have passed the marks on.
                        .thenCompose(released -> askAll(
                                map.now().shards().stream().mapToInt(shard -> shard),
                                shard -> new Close(shard, Stamps.NONE)))))
                .thenCompose(done -> leaders.call(release.apply(home)));
    }

    private CompletableFuture<WriterList> list() {
        return askAll(IntStream.range(0, homes()), ListNames::new)
                .thenApply(lists -> new WriterList(lists.stream()
                        .flatMap(list -> list.writers().stream())
                        .sorted(Comparator.comparing(WriterInfo::name))
                        .toList()));
    }

    private <R extends Message> CompletableFuture<List<R>> askAll(IntStream shards, IntFunction<ToShard<R>> request) {
        leaders.requireRoom();
        return Futures.all(
                shards.mapToObj(shard -> leaders.call(request.apply(shard))).toList());
    }

    private static IntStream besides(int home, List<Integer> shards) {
        return shards.stream().mapToInt(shard -> shard).filter(shard -> shard != home);
    }

    private int homeOf(String name) {
        Feed.checkName(name);
        return WriterMarks.homeAmong(homes(), name);
    }

    private int homes() {
        if (catalog.foundingShards() == 0) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "The cluster has not formed yet.");
        }
        return catalog.foundingShards();
    }

    /** Returns a number that changes with each restore or forced recovery that may have lost changes. */
    private int history() {
        return catalog.recoveries().stream()
                .filter(WriterMarks::mayLoseChanges)
                .mapToInt(Catalog.Recovery::checksum)
                .reduce(0, (sum, checksum) -> 31 * sum + checksum + 1);
    }
}
