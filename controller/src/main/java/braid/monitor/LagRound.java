package braid.monitor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Keeping;
import braid.catalog.RetentionRules;
import braid.group.GroupProbe;
import braid.group.GroupRouter;
import braid.host.MemoryUse;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.CompactionRules;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.PartitionSet;
import braid.model.Table;
import braid.peer.NodeContext;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.StreamStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Measures every group once, as {@code group show} does. It takes a few at a time, so that no turn of a loop is long. */
final class LagRound {
    private static final int STREAMS_A_STEP = 256;

    /** A stream takes a few KiB while it is measured. */
    private static final int POOL_BYTES_A_STREAM = 2 << 10;

    private record StreamOf(String feed, int stream, boolean isKafka) {}

    private final NodeContext context;
    private final RemoteQueries remoteQueries;
    private final HealthSample sighting;
    private final BatchedCounts counts;
    private final GroupProbe probe;
    private final List<MeasuredGroup> measured = new ArrayList<>();
    private final Map<StreamOf, Long> keptMillis = new HashMap<>();
    private final boolean isAllLed;
    private final long mostAtOnce;
    private int mostStreams = 1;

    LagRound(NodeContext context, RemoteQueries remoteQueries, HealthSample sighting, @Nullable LagRound previous) {
        this.context = context;
        this.remoteQueries = remoteQueries;
        this.sighting = sighting;
        this.counts = new BatchedCounts(context, remoteQueries, sighting, previous == null ? null : previous.counts);
        this.probe = new GroupProbe(context, counts::count, previous == null ? null : previous.probe);
        this.isAllLed = context.catalog().shardIds().stream().allMatch(shard -> sighting.leaderOf(shard) != null);
        long allStreams = context.catalog().feeds().stream()
                .mapToLong(feed -> feed.homes().size())
                .sum();
        this.mostAtOnce = context.host().memory().pool(MemoryUse.CACHES).limit()
                / POOL_BYTES_A_STREAM
                / Math.max(1, Math.min(allStreams, Limits.STREAMS));
    }

    /** Returns the groups by name. */
    CompletableFuture<List<MeasuredGroup>> run() {
        return sighting.groups(remoteQueries).thenCompose(names -> measureFrom(names, 0));
    }

    private CompletableFuture<List<MeasuredGroup>> measureFrom(List<String> names, int first) {
        if (first == names.size()) {
            measured.sort(Comparator.comparing(each -> each.lag().group().name()));
            return completedFuture(measured);
        }
        // The groups so far are a guide to how many streams the next ones have, but the heap must not depend on it.
        int step = (int) Math.max(1, Math.min(STREAMS_A_STEP / mostStreams, mostAtOnce));
        int end = Math.min(names.size(), first + (first == 0 ? 1 : step));
        return Futures.all(names.subList(first, end).stream().map(this::measure).toList())
                .thenCompose(done -> {
                    counts.forgetExpiries();
                    return measureFrom(names, end);
                });
    }

    private CompletableFuture<Void> measure(String name) {
        int shard = GroupRouter.shardOf(name, Math.max(1, context.catalog().shards()));
        Integer leader = sighting.leaderOf(shard);
        CompletableFuture<GroupStatus> status = leader == null
                ? CompletableFuture.failedFuture(BatchedCounts.noLeader(shard))
                : remoteQueries
                        .ask(leader, GroupProbe.show(shard, name))
                        .thenCompose(probe::measure)
                        .thenCompose(group -> isAllLed ? probe.markLost(group) : completedFuture(group));
        return status.thenAccept(this::record).exceptionallyCompose(error -> {
            if (!(Futures.cause(error) instanceof BraidException why)) {
                return CompletableFuture.failedFuture(error);
            }
            if (why.code() != ErrorCode.NOT_FOUND) { // A follower may still list one that was dropped.
                GroupSummary unknown = new GroupSummary(name, Kind.CHECKPOINTS, List.of(), List.of(), "", false);
                keep(new GroupProgress(unknown, List.of(), why.getMessage()));
            }
            return completedFuture(null);
        });
    }

    private void record(GroupStatus group) {
        mostStreams = Math.max(mostStreams, group.streams().size());
        keep(new GroupProgress(
                group.group(),
                group.streams().stream()
                        .map(stream -> withExpiry(stream, group.group().kind() == Kind.KAFKA))
                        .toList(),
                ""));
    }

    private void keep(GroupProgress progress) {
        measured.add(MeasuredGroup.of(progress, context.stampMillis()));
    }

    private GroupProgress.Stream withExpiry(StreamStatus stream, boolean isKafka) {
        long kept = keptMillis.computeIfAbsent(new StreamOf(stream.feed(), stream.stream(), isKafka), this::keptMillis);
        return new GroupProgress.Stream(
                stream, kept, counts.isExpiry(stream.lag().problem()));
    }

    private long keptMillis(StreamOf which) {
        Feed feed = context.catalog().feed(which.feed);
        if (feed == null) {
            return context.catalog().retentionMillis();
        }
        long history = historyMillis(feed, which);
        CompactionRules rules = which.isKafka && feed.isTable()
                ? Keeping.of(context.catalog(), feed.id()).compaction()
                : null;
        // Beyond its tombstones, a consumer of a compacted topic gets no error, so this is its only warning.
        return rules == null
                ? history
                : Math.min(
                        Math.min(history, CompactionRules.FOR_EVER) + rules.tombstoneMillis(),
                        rules.under(context.catalog().retentionMillis()).valueMillis());
    }

    private long historyMillis(Feed feed, StreamOf which) {
        long retention = RetentionRules.shortestMillisOf(context.catalog(), feed);
        if (!RetentionRules.limitsSizeOf(context.catalog(), feed)) {
            return retention;
        }
        PartitionSet tables =
                PartitionSet.ofTables(feed.tables().stream().mapToInt(Table::id).toArray());
        return probe.shardsOf(feed, which.stream).stream()
                .map(shard ->
                        sighting.reachMillis(shard, tables, context.catalog().dates()))
                .reduce(retention, Math::min);
    }
}
