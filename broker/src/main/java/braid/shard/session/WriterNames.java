package braid.shard.session;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Done;
import braid.link.LinkProtocol.Hello;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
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
import braid.shard.RegisterRoom.Limit;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Close;
import braid.shard.Shards;
import braid.shard.session.WriterNameProtocol.ClaimName;
import braid.shard.session.WriterNameProtocol.ListNames;
import braid.shard.session.WriterNameProtocol.NameHeld;
import braid.shard.session.WriterNameProtocol.ReadEndedName;
import braid.shard.session.WriterNameProtocol.ReadName;
import braid.shard.session.WriterNameProtocol.ReleaseName;
import braid.shard.session.WriterNameProtocol.SettleName;
import braid.shard.session.WriterNameProtocol.StoreCheckpoint;
import braid.wire.Message;
import braid.wire.NeededVersion;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers clients' requests about named writers, on any node, by asking the shards. */
public final class WriterNames {
    /** Keeps names for their owners, also where no token is required. */
    public interface Reservations {
        /** Returns why a client that has greeted so may not use a name, or null if it may. */
        @Nullable
        BraidException refusalOf(Hello client, String name);
    }

    private static final Hello NOBODY = Hello.of(0, LinkProtocol.CLIENT, "");

    private final Catalog catalog;
    private final Leaders leaders;
    private Reservations reservations = (client, name) -> null;

    public WriterNames(NodeContext context) {
        this.catalog = context.catalog();
        this.leaders = context.leaders();
    }

    public void serve(Shards shards) {
        NodeContext context = shards.context;
        context.dispatcher()
                .serve(
                        OpenWriter.class,
                        (link, open) -> catalog.refresh()
                                .thenCompose(fresh -> ifAllowed(link, open.name(), () -> open(open)))
                                .thenApply(found -> requireUnderstood(found, link)));
        context.dispatcher()
                .serve(
                        ResumeWriter.class,
                        (link, resume) -> ifAllowed(link, resume.name(), () -> resume(resume))
                                .thenApply(found -> requireUnderstood(found, link)));
        context.dispatcher()
                .serve(SaveCheckpoint.class, (link, save) -> ifAllowed(link, save.name(), () -> save(save)));
        context.dispatcher().serve(DropWriter.class, (link, drop) -> ifAllowed(link, drop.name(), () -> drop(drop)));
        context.dispatcher().serve(ListWriters.class, (link, list) -> list());

        OpeningTurns turns = new OpeningTurns(context.loop());
        shards.serve(ClaimName.class, (shard, claim) -> {
            WriterMarks marks = in(shard, claim.name());
            turns.requireTurn(claim.bid(), marks.unsettledBid(), claim.name());
            if (marks.isHome()) {
                turns.onBid(claim.bid(), claim.name(), marks.outbids(claim.bid()));
            }
            return marks.claim(claim);
        });
        shards.serve(
                SettleName.class,
                (shard, settle) -> in(shard, settle.claim().name()).settle(settle));
        shards.serve(
                ReadEndedName.class, (shard, read) -> in(shard, read.name()).readEnded());
        shards.serve(ReadName.class, (shard, read) -> in(shard, read.name()).resume(read.epoch()));
        shards.serve(
                StoreCheckpoint.class,
                (shard, store) -> in(shard, store.request().name())
                        .save(store.request(), limitOf(store.request().name()))
                        .thenApply(stamp -> new Done()));
        shards.serve(
                ReleaseName.class,
                (shard, release) -> in(shard, release.name())
                        .release(release.epoch(), release.keepsClaim())
                        .thenApply(stamp -> new Done()));
        shards.serve(
                ListNames.class,
                (shard, list) -> shard.close(Stamps.NONE)
                        .thenApply(closed -> new WriterList(WriterMarks.atHomeIn(shard, catalog))));
    }

    public void reserveBy(Reservations only) {
        reservations = only;
    }

    public CompletableFuture<Boolean> isInUse(String name) {
        return leaders.call(new ListNames(homeOf(name)))
                .thenApply(list ->
                        list.writers().stream().anyMatch(writer -> writer.name().equals(name)));
    }

    /** Drops a name, unless it is reserved or is opened again meanwhile. */
    public CompletableFuture<Done> forget(String name, long nonce) {
        return NamedWriterProtocol.open(
                        name,
                        nonce,
                        false,
                        open -> catalog.refresh().thenCompose(fresh -> ifAllowed(NOBODY, name, () -> open(open))))
                .thenCompose(found -> drop(new DropWriter(name, found.epoch())));
    }

    private <R> CompletableFuture<R> ifAllowed(Link link, String name, Supplier<CompletableFuture<R>> work) {
        return ifAllowed(requireNonNull(link.remote()), name, work);
    }

    /** This node may not have heard of an owner's new token yet. */
    private <R> CompletableFuture<R> ifAllowed(Hello client, String name, Supplier<CompletableFuture<R>> work) {
        return reservations.refusalOf(client, name) == null
                ? work.get()
                : catalog.refresh().thenCompose(fresh -> {
                    BraidException refusal = reservations.refusalOf(client, name);
                    return refusal == null ? work.get() : CompletableFuture.failedFuture(refusal);
                });
    }

    /** No team can take the room that a reserved name needs. */
    private Limit limitOf(String name) {
        return reservations.refusalOf(NOBODY, name) == null ? Limit.QUOTA : Limit.RESERVE;
    }

    private WriterMarks in(Shard shard, String name) {
        return new WriterMarks(shard, catalog, name);
    }

    private CompletableFuture<WriterFound> open(OpenWriter open) {
        return new NameOpening(catalog, leaders, open, homeOf(open.name())).run();
    }

    /** An older library would take a gap's changes for saved. */
    private static WriterFound requireUnderstood(WriterFound found, Link link) {
        if (NeededVersion.of(found) > requireNonNull(link.remote()).version()) {
            throw new BraidException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "A recovery has lost changes of this writer that cannot be saved again. Use a newer library, or accept the loss over HTTP.");
        }
        return found;
    }

    private CompletableFuture<WriterFound> resume(ResumeWriter resume) {
        int home = homeOf(resume.name());
        List<Integer> open = catalog.shardMap().now().shards();
        IntStream others = besides(home, open).filter(Set.copyOf(resume.shards())::contains);
        IntFunction<ToShard<NameHeld>> read = shard -> new ReadName(shard, resume.name(), resume.epoch());
        return askAll(others, read)
                .thenCombine(
                        leaders.call(read.apply(home)), (held, atHome) -> NameOpening.found(atHome, held, catalog));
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
}
