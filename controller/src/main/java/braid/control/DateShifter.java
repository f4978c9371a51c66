package braid.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Schema;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.Dates;
import braid.model.Dates.Span;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.peer.PeerProtocol.ReadClock;
import braid.peer.ToShard;
import braid.shard.Ceilings;
import braid.shard.DateCheck;
import braid.shard.DateNote;
import braid.shard.DateProtocol.AwaitOutcome;
import braid.shard.DateProtocol.Gaps;
import braid.shard.DateProtocol.ReadGaps;
import braid.shard.DateProtocol.Redate;
import braid.shard.DateProtocol.SetCeiling;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.Shards;
import braid.wire.Message;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the catalog's leader: if stamps are far ahead of every clock, records that they lead them from now on. That dates every
 * later stamp, so it waits until each shard takes part. One that is out of reach may have right clocks, and be saving changes.
 *
 * <p>No change may get a second time. So every shard first takes the shift's boundary as a {@linkplain DateNote ceiling}, and
 * only then does the catalog decide. Once all shards are past the boundary, the gaps between the changes before it are recorded.
 */
final class DateShifter {
    private static final Logger LOG = LoggerFactory.getLogger(DateShifter.class);
    /** Clocks that have gone back further have lost their setting, and stamps would not have the range for many such leads. */
    private static final long MOST_LEAD_MILLIS = Duration.ofDays(20 * 365).toMillis();

    private static final long LOOK_MICROS = 1_000_000;
    private static final int GAPS_PER_SHIFT = 16;

    private final NodeContext context;
    private final Editor editor;
    private CompletableFuture<Done> running = completedFuture(new Done());
    private long lookedThrough;

    DateShifter(NodeContext context, Editor editor) {
        this.context = context;
        this.editor = editor;
    }

    void start(Shards shards) {
        shards.serve(Redate.class, (own, request) -> {
            if (running.isDone()) {
                running = redate(own, request.stamp());
            }
            return running.copy();
        });
        // The entry shows that no other node leads, and settles an edit whose fate was in doubt.
        shards.serve(
                AwaitOutcome.class,
                (own, request) -> running.exceptionally(calledOff -> new Done())
                        .thenCompose(ended -> editor.confirm(own))
                        .thenApply(confirmed -> new Done()));
        editor.whileLeading(LOOK_MICROS, this::recordGaps);
        new Ceilings(context.loop(), context.catalog(), context.leaders()).start(shards);
    }

    private CompletableFuture<Done> redate(Shard own, long stamp) {
        if (!needsShift(stamp, 0)) {
            return completedFuture(new Done());
        } else if (context.catalog().shards() == 0) { // It was recovered from a copy that old.
            return CompletableFuture.failedFuture(
                    new BraidException(ErrorCode.UNAVAILABLE, "The catalog does not know its shards yet."));
        }
        return mostAheadMillis()
                .thenCompose(ahead -> !needsShift(stamp, ahead)
                        ? completedFuture(new Done())
                        : askAll(shard -> new Close(shard, Stamps.NONE))
                                .thenCompose(closed -> shift(
                                        own,
                                        closed.stream()
                                                .mapToLong(Stamped::stamp)
                                                .max()
                                                .orElseThrow(),
                                        ahead)));
    }

    /** Decides in the term in which it began, since a leader in between may have told the shards that nothing will come. */
    private CompletableFuture<Done> shift(Shard own, long highest, long aheadMillis) {
        if (!needsShift(highest, aheadMillis)) {
            return completedFuture(new Done());
        }
        long term = own.replica().term();
        long boundary = DateNote.ceilingAbove(highest);
        long lead = leadOf(boundary, aheadMillis);
        return askAll(shard -> new SetCeiling(shard, boundary))
                .thenCompose(set -> editor.edit(draft -> {
                    Dates dates = context.catalog().dates();
                    // The clocks may have been set again at any step.
                    boolean holds = Math.abs(leadOf(boundary, aheadMillis) - lead) < DateCheck.LEAST_LEAD_MILLIS;
                    if (holds && own.replica().term() == term && highest > dates.lastBoundary()) {
                        LOG.warn(
                                "All clocks have gone back. From now on stamps lead them by {}",
                                Duration.ofMillis(lead));
                        draft.put(
                                Schema.DATES,
                                "",
                                dates.with(new Dates.Shift(
                                        boundary, lead, context.catalog().epoch())));
                    }
                }))
                .thenApply(decided -> {
                    editor.attempt(this::recordGaps);
                    return decided;
                });
    }

    /** Until this is done, a start at a time that the clocks show again gives too much. */
    private CompletableFuture<?> recordGaps() {
        Dates dates = context.catalog().dates();
        long known = dates.gaps().stream().mapToLong(Span::through).max().orElse(Stamps.NONE);
        long boundary = dates.lastBoundary();
        // A ceiling leaves a gap just before its boundary. A shift of an earlier release may have none, and is looked
        // at once.
        if (known == boundary || lookedThrough == boundary) {
            return completedFuture(null);
        }
        return askAll(shard -> new ReadGaps(shard, boundary))
                .thenApply(
                        all -> all.stream().map(Gaps::spans).reduce(List.of(new Span(known, boundary)), Span::common))
                .thenCompose(gaps -> editor.edit(draft -> {
                    if (dates.equals(context.catalog().dates()) && !gaps.isEmpty()) {
                        draft.put(Schema.DATES, "", dates.withGaps(widestAndLastOf(gaps)));
                    }
                }))
                .thenRun(() -> lookedThrough = boundary);
    }

    private static List<Span> widestAndLastOf(List<Span> gaps) {
        int last = gaps.size() - 1;
        return Stream.concat(
                        gaps.subList(0, last).stream()
                                .sorted(Comparator.comparingLong(Span::width).reversed())
                                .limit(GAPS_PER_SHIFT),
                        Stream.of(gaps.get(last)))
                .toList();
    }

    private <R extends Message> CompletableFuture<List<R>> askAll(IntFunction<ToShard<R>> request) {
        return Futures.all(IntStream.range(0, context.catalog().shards())
                .mapToObj(shard -> context.leaders().call(request.apply(shard)))
                .toList());
    }

    private boolean needsShift(long stamp, long aheadMillis) {
        long lead = leadOf(stamp, aheadMillis);
        return lead - context.catalog().dates().leadMillis() >= DateCheck.LEAST_LEAD_MILLIS && lead <= MOST_LEAD_MILLIS;
    }

    private long leadOf(long stamp, long aheadMillis) {
        return Stamps.toMillis(stamp) - (context.loop().wallMicros() / 1000 + aheadMillis);
    }

    /** Returns by how much the latest of the nodes' clocks is ahead of this one. Fails unless most replicas of each shard answer. */
    private CompletableFuture<Long> mostAheadMillis() {
        Map<Integer, Long> aheadMillis = new HashMap<>();
        return Futures.all(context.catalog().members().stream()
                        .map(member -> context.peers()
                                .call(member.node(), new ReadClock())
                                .thenAccept(read -> aheadMillis.put(
                                        member.node(),
                                        (read.wallMicros() - context.loop().wallMicros()) / 1000))
                                .exceptionally(silent -> null))
                        .toList())
                .thenApply(asked -> {
                    for (int shard = 0; shard < context.catalog().shards(); shard++) {
                        List<Integer> replicas = context.catalog().replicasOf(shard);
                        if (replicas.stream().filter(aheadMillis::containsKey).count() * 2 <= replicas.size()) {
                            throw new BraidException(
                                    ErrorCode.UNAVAILABLE, "Too few clocks of shard " + shard + " can be read.");
                        }
                    }
                    return aheadMillis.values().stream().reduce(0L, Math::max);
                });
    }
}
