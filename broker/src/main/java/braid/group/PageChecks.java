package braid.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.HandOffIndexes;
import braid.group.CoordinatorProtocol.Expired;
import braid.group.CoordinatorProtocol.FindExpired;
import braid.group.CoordinatorProtocol.FoundExpired;
import braid.group.CoordinatorProtocol.ReadTrimmed;
import braid.group.CoordinatorProtocol.Trimmed;
import braid.group.CoordinatorProtocol.Unread;
import braid.host.Loop;
import braid.link.Futures;
import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.peer.Leaders;
import braid.protocol.GroupProtocol.Grant;
import braid.protocol.GroupProtocol.Synced;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.shard.loss.LossJudge;
import braid.shard.subscription.ExpiryCheck;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * What a coordinator adds for a worker that reads in pages. Such a worker opens its streams anew for each page, and a quick stream can
 * fill the page before a slow one has been refused. So the coordinator reports each stream's final error, and no page has to wait for one.
 */
final class PageChecks {
    /** What is known of one group's checkpoints. */
    record Findings(ExpiryWatch expiries, CheckpointCheck losses) {}

    private final Loop loop;
    private final Catalog catalog;
    private final Leaders leaders;
    private final ShardTrims trims;
    private final HandOffIndexes handOffs;
    private final LossJudge judge;

    PageChecks(Loop loop, Catalog catalog, Leaders leaders) {
        this.loop = loop;
        this.catalog = catalog;
        this.leaders = leaders;
        this.trims = new ShardTrims(loop, leaders);
        this.handOffs = new HandOffIndexes(catalog);
        this.judge = new LossJudge(catalog, leaders);
    }

    /** Answers the questions of other nodes' coordinators. */
    void serve(Shards shards) {
        shards.serve(ReadTrimmed.class, (shard, read) -> completedFuture(Trimmed.of(ExpiryCheck.trimsOf(shard))));
        shards.serve(
                FindExpired.class,
                (shard, find) -> Futures.all(IntStream.range(0, find.unread().size())
                                .mapToObj(index -> expiryOf(shard, find.unread().get(index), index))
                                .toList())
                        .thenApply(found -> new FoundExpired(
                                found.stream().flatMap(List::stream).toList())));
    }

    /** Fails if a stream of the worker is known to be unreadable for good. Otherwise it names the streams that are silent. */
    CompletableFuture<Synced> check(Coordinator coordinator, Synced synced) {
        GroupRecord group = coordinator.register.stored();
        Feed feed = group == null ? null : catalog.feed(group.feed().id());
        if (group == null || feed == null || feed.identity() != group.feed().identity()) {
            return completedFuture(synced); // The page itself finds that the feed is gone.
        }
        if (coordinator.findings == null) {
            coordinator.findings = new Findings(
                    new ExpiryWatch(loop, catalog, leaders, trims, handOffs), new CheckpointCheck(catalog, judge));
        }
        ExpiryWatch expiries = coordinator.findings.expiries;
        List<Cursor> checkpoints = synced.grants().stream()
                .filter(grant -> !grant.revoked())
                .map(Grant::start)
                .toList();
        CompletableFuture<?> confirmed = expiries.confirm(checkpoints, feed);
        expiries.check(group, feed); // It shares those questions.
        return coordinator.findings.losses.confirm(checkpoints, feed).thenCombine(confirmed, (sound, checked) -> {
            checkpoints.forEach(at -> expiries.requireKept(at, feed));
            BitSet silent = expiries.silentStreams();
            return synced.withSilent(
                    checkpoints.stream().map(Cursor::stream).filter(silent::get).toList());
        });
    }

    private CompletableFuture<List<Expired>> expiryOf(Shard shard, Unread unread, int index) {
        return ExpiryCheck.requireKept(
                        shard,
                        unread.partitions(),
                        unread.after(),
                        unread.earliestAt(),
                        unread.stretch(),
                        catalog.recoveries().size())
                .<List<Expired>>thenApply(kept -> List.of())
                .exceptionallyCompose(error ->
                        Futures.cause(error) instanceof BraidException why && why.code() == ErrorCode.CURSOR_EXPIRED
                                ? completedFuture(List.of(new Expired(index, Failure.of(why))))
                                : CompletableFuture.failedFuture(error));
    }
}
