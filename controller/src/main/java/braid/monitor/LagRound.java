package braid.monitor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.group.GroupProbe;
import braid.group.GroupRouter;
import braid.host.HeapShare;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.peer.NodeContext;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.StreamStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Measures some groups once, as {@code group show} does. It takes a few at a time, so that no turn of a loop is long. */
final class LagRound {
    private static final int STREAMS_A_STEP = 256;

    /** A stream takes a few KiB while it is measured. */
    private static final int STREAM_BYTES = 4 << 10;

    private final NodeContext context;
    private final RemoteQueries remoteQueries;
    private final HealthSample sighting;
    private final BatchedCounts counts;
    private final GroupProbe probe;
    private final List<MeasuredGroup> measured = new ArrayList<>();
    private final KeptTimes keptTimes;
    private final boolean isAllLed;
    private final long mostAtOnce;
    private int mostStreams = 1;
    private long stepBeganMicros;

    LagRound(NodeContext context, RemoteQueries remoteQueries, HealthSample sighting, @Nullable LagRound previous) {
        this.context = context;
        this.remoteQueries = remoteQueries;
        this.sighting = sighting;
        this.keptTimes = new KeptTimes(context.catalog(), sighting);
        this.counts = new BatchedCounts(context, remoteQueries, sighting, previous == null ? null : previous.counts);
        this.probe = new GroupProbe(context, counts::count, previous == null ? null : previous.probe);
        this.isAllLed = IntStream.range(0, context.catalog().foundingShards())
                .allMatch(shard -> sighting.leaderOf(shard) != null);
        long allStreams = context.catalog().feeds().stream()
                .mapToLong(feed -> feed.homes().size())
                .sum();
        this.mostAtOnce = HeapShare.LAG_FOR_MONITORING.of(context.host())
                / STREAM_BYTES
                / Math.max(1, Math.min(allStreams, Limits.STREAMS));
    }

    /** Leaves out a group that has been dropped. */
    CompletableFuture<List<MeasuredGroup>> run(List<String> names) {
        return measureFrom(names, 0);
    }

    private CompletableFuture<List<MeasuredGroup>> measureFrom(List<String> names, int first) {
        if (first == names.size()) {
            return completedFuture(measured);
        }
        // The groups so far are a guide to how many streams the next ones have, but the heap must not depend on it.
        int step = (int) Math.max(1, Math.min(STREAMS_A_STEP / mostStreams, mostAtOnce));
        int end = Math.min(names.size(), first + (first == 0 ? 1 : step));
        stepBeganMicros = context.loop().nowMicros();
        return Futures.all(names.subList(first, end).stream().map(this::measure).toList())
                .thenCompose(done -> {
                    counts.forgetExpiries();
                    return measureFrom(names, end);
                });
    }

    private CompletableFuture<Void> measure(String name) {
        int shard = GroupRouter.shardOf(name, Math.max(1, context.catalog().foundingShards()));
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
        Set<String> held = group.streams().stream()
                .filter(stream -> !stream.worker().isEmpty())
                .map(StreamStatus::feed)
                .collect(Collectors.toSet());
        List<GroupProgress.Stream> streams = group.streams().stream()
                .map(stream -> withExpiry(stream, !held.isEmpty() && !held.contains(stream.feed())))
                .toList();
        keep(new GroupProgress(group.group(), streams, ""));
    }

    private void keep(GroupProgress progress) {
        measured.add(MeasuredGroup.of(progress, context.stampMillis(), stepBeganMicros));
    }

    private GroupProgress.Stream withExpiry(StreamStatus stream, boolean isLeft) {
        long kept = keptTimes.millisOf(stream);
        boolean expired = counts.isExpiry(stream.lag().problem()) || GroupProbe.isMarkedExpired(stream);
        return new GroupProgress.Stream(stream, kept, expired, isLeft);
    }
}
