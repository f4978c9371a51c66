package braid.shard.session;

import static braid.protocol.Arguments.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.AdoptedVersion;
import braid.catalog.Catalog;
import braid.link.Futures;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.peer.Leaders;
import braid.protocol.NamedWriterProtocol.Gap;
import braid.protocol.NamedWriterProtocol.OpenWriter;
import braid.protocol.NamedWriterProtocol.WriterFound;
import braid.shard.session.WriterNameProtocol.Bid;
import braid.shard.session.WriterNameProtocol.ClaimName;
import braid.shard.session.WriterNameProtocol.Gaps;
import braid.shard.session.WriterNameProtocol.Life;
import braid.shard.session.WriterNameProtocol.NameHeld;
import braid.shard.session.WriterNameProtocol.ReadEndedName;
import braid.shard.session.WriterNameProtocol.SettleName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One bid for a name, by a catalog that has just been refreshed. It claims the name in every shard, brings all to one life,
 * and looks for gaps if there has been a loss. Lists of answers begin with the home shard's.
 */
final class NameOpening {
    private final Catalog catalog;
    private final Leaders leaders;
    private final OpenWriter request;
    private final int home;
    private final Bid bid;
    private final ShardMap map;
    private final NameLosses losses;

    NameOpening(Catalog catalog, Leaders leaders, OpenWriter request, int home) {
        require(request.epoch() >= 0 && request.epoch() < Long.MAX_VALUE / 2, "That is no epoch.");
        this.catalog = catalog;
        this.leaders = leaders;
        this.request = request;
        this.home = home;
        this.map = catalog.shardMap();
        this.losses = new NameLosses(catalog.recoveries(), catalog.recoveriesOfChanges(), map);
        this.bid =
                new Bid(request.epoch(), request.nonce(), catalog.recoveries().size(), historyIn(catalog));
    }

    static WriterFound found(NameHeld atHome, List<NameHeld> others, Catalog catalog) {
        List<NameHeld> all = join(atHome, others);
        int history = historyIn(catalog);
        List<NameHeld> witnesses = atHome.checkpoint() != null ? List.of(atHome) : all;
        Gaps gaps = atHome.gaps();
        return new WriterFound(
                atHome.epoch(),
                witnesses.stream().anyMatch(held -> held.history() != history),
                atHome.checkpoint(),
                all.stream().map(NameHeld::marks).toList(),
                gaps == null ? List.of() : gaps.all());
    }

    /** The home shard goes first, so that of two rivals only one goes on, and so that a name is listed if any shard has it. */
    CompletableFuture<WriterFound> run() {
        return leaders.call(claimOf(home)).thenCompose(atHome -> unlessOutbid(List.of(atHome), this::claimOthers));
    }

    private CompletableFuture<WriterFound> claimOthers(List<NameHeld> atHome) {
        leaders.requireRoom();
        return Futures.all(map.now().shards().stream()
                        .filter(shard -> shard != home)
                        .map(shard -> leaders.call(claimOf(shard)))
                        .toList())
                .thenCompose(others -> ifStillRight(join(atHome.get(0), others), this::settle));
    }

    private CompletableFuture<WriterFound> settle(List<NameHeld> all) {
        if (!Life.existsIn(AdoptedVersion.in(catalog)) && all.stream().allMatch(held -> held.life() == null)) {
            return finish(all);
        }
        Life life = losses.lifeOf(all, bid);
        return gapsOf(life, all).thenCompose(gaps -> {
            NameHeld atHome = all.get(0);
            if (has(atHome, life, gaps) && all.stream().skip(1).allMatch(held -> has(held, life, null))) {
                return finish(all);
            }
            // The home shard comes last, since it keeps rivals waiting until then.
            return Futures.all(all.stream()
                            .skip(1)
                            .map(held -> settle(held, life, null))
                            .toList())
                    .thenCompose(others -> unlessOutbid(
                            join(atHome, others),
                            settled -> settle(atHome, life, gaps)
                                    .thenCompose(last -> ifStillRight(join(last, others), this::finish))));
        });
    }

    private static boolean has(NameHeld held, @Nullable Life life, @Nullable Gaps gaps) {
        return Life.idOf(held.life()) == Life.idOf(life) && Objects.equals(held.gaps(), gaps);
    }

    private static List<NameHeld> join(NameHeld atHome, List<NameHeld> others) {
        return Stream.concat(Stream.of(atHome), others.stream()).toList();
    }

    private CompletableFuture<NameHeld> settle(NameHeld held, @Nullable Life life, @Nullable Gaps gaps) {
        return has(held, life, gaps)
                ? completedFuture(held)
                : leaders.call(new SettleName(claimOf(held.marks().shard()), life, gaps));
    }

    private CompletableFuture<@Nullable Gaps> gapsOf(@Nullable Life life, List<NameHeld> all) {
        if (bid.history() == 0) {
            return completedFuture(null);
        } else if (request.acceptsLoss()) {
            return completedFuture(new Gaps(bid.history(), List.of()));
        }
        Gaps known =
                Life.idOf(all.get(0).life()) == Life.idOf(life) ? all.get(0).gaps() : null;
        // Release 0.7.0 sought no gaps, and its writer has long gone on from the losses before its checkpoint.
        int sought = known != null
                ? known.history()
                : life == null && all.get(0).checkpoint() != null ? all.get(0).history() : 0;
        List<ShardRange> ended = losses.endedThatLostSince(sought, life);
        return Futures.all(ended.stream()
                        .map(range -> leaders.call(new ReadEndedName(range.shard(), request.name())))
                        .toList())
                .thenApply(kept -> {
                    List<Gap> gaps = new ArrayList<>(known == null ? List.of() : known.all());
                    for (int i = 0; i < ended.size(); i++) {
                        NameLosses.gapIn(ended.get(i), kept.get(i), life, all).ifPresent(gaps::add);
                    }
                    return new Gaps(bid.history(), gaps);
                });
    }

    private CompletableFuture<WriterFound> finish(List<NameHeld> all) {
        return completedFuture(found(all.get(0), all.subList(1, all.size()), catalog));
    }

    /** The answers may be from before a loss or a move that came meanwhile. */
    private CompletableFuture<WriterFound> ifStillRight(
            List<NameHeld> all, Function<List<NameHeld>, CompletableFuture<WriterFound>> next) {
        return unlessOutbid(
                all,
                held -> catalog.refresh()
                        .thenCompose(fresh -> historyIn(catalog) == bid.history()
                                        && map.version() == catalog.shardMap().version()
                                ? next.apply(held)
                                : outbidBy(bid.epoch() + 1)));
    }

    private CompletableFuture<WriterFound> unlessOutbid(
            List<NameHeld> all, Function<List<NameHeld>, CompletableFuture<WriterFound>> next) {
        long highest = all.stream().mapToLong(NameHeld::epoch).max().orElseThrow();
        return highest == bid.epoch() ? next.apply(all) : outbidBy(highest);
    }

    private static CompletableFuture<WriterFound> outbidBy(long epoch) {
        return completedFuture(new WriterFound(epoch, false, null, List.of(), List.of()));
    }

    private ClaimName claimOf(int shard) {
        ShardRange range = map.range(shard);
        return new ClaimName(
                shard,
                request.name(),
                bid,
                range == null ? 0 : range.from(),
                range == null ? 0 : range.to(),
                map.isOpen(shard));
    }

    private static int historyIn(Catalog catalog) {
        return NameLosses.historyOf(catalog.recoveries());
    }
}
