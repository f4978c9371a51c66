package braid.monitor;

import braid.host.HeapShare;
import braid.link.Futures;
import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.monitor.ProbeProtocol.AskAll;
import braid.monitor.ProbeProtocol.Outcome;
import braid.peer.NodeContext;
import braid.shard.ShardProtocol.Count;
import braid.shard.ShardProtocol.Counted;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends the counts of one turn of the loop as one message for each leader, and equal counts once. Sixty groups of 32
 * streams need over ten thousand. It does not retry: the next round of measuring will.
 *
 * <p>A count at a closed stamp never changes, so it is handed on from round to round. Otherwise each group that has
 * stopped would make every shard read its history again and again.
 */
final class BatchedCounts {

    /** Besides its bounds: a count names a range of partitions for each table, and a feed can have a thousand tables. */
    private static final int COUNT_BYTES = 160;

    private final NodeContext context;
    private final RemoteQueries remoteQueries;
    private final HealthSample sighting;
    private final Map<Integer, Map<Count, CompletableFuture<Counted>>> byNode = new TreeMap<>();
    private final Set<String> expiries = new HashSet<>();
    private final Map<Count, Counted> settled = new HashMap<>();
    private final Map<Count, Counted> settledBefore;
    private long settledBytes;

    BatchedCounts(
            NodeContext context, RemoteQueries remoteQueries, HealthSample sighting, @Nullable BatchedCounts previous) {
        this.settledBefore = previous == null ? new HashMap<>() : previous.settled;
        this.context = context;
        this.remoteQueries = remoteQueries;
        this.sighting = sighting;
    }

    static BraidException noLeader(int shard) {
        return new BraidException(ErrorCode.UNAVAILABLE, "Shard " + shard + " has no leader.");
    }

    CompletableFuture<Counted> count(Count count) {
        Integer leader = sighting.leaderOf(count.shard());
        if (leader == null) {
            return CompletableFuture.failedFuture(noLeader(count.shard()));
        }
        Counted known = settled.getOrDefault(count, settledBefore.get(count));
        if (known != null && !mayBeTrimmed(count)) {
            remember(count, known);
            return CompletableFuture.completedFuture(known);
        }
        if (byNode.isEmpty()) {
            context.loop().execute(this::flush);
        }
        return byNode.computeIfAbsent(leader, node -> new LinkedHashMap<>())
                .computeIfAbsent(count, key -> new CompletableFuture<>());
    }

    /** Returns whether this is the message of a count that was refused because retention had passed it. */
    boolean isExpiry(String problem) {
        return expiries.contains(problem);
    }

    /** To be called while no group is being measured, since each stream of each group can have its own message. */
    void forgetExpiries() {
        expiries.clear();
    }

    /** Then the shard must be asked, since its refusal is how an expired group is found. */
    private boolean mayBeTrimmed(Count count) {
        long kept = Math.min(
                context.catalog().shortestRetentionMillis(), sighting.keptMillis(count.shard(), count.partitions()));
        return !sighting.isUntrimmedAfter(count.shard(), count.stamp())
                || context.stampMillis() - Stamps.toMillis(count.stamp()) >= kept;
    }

    private void remember(Count count, Counted counted) {
        if (settledBytes < HeapShare.SETTLED_COUNTS.of(context.host()) && settled.put(count, counted) == null) {
            settledBytes += COUNT_BYTES + (long) Long.BYTES * count.partitions().bounds().length;
        }
    }

    private void flush() {
        Map<Integer, Map<Count, CompletableFuture<Counted>>> due = new TreeMap<>(byNode);
        byNode.clear();
        due.forEach((node, counts) -> {
            List<Count> asked = List.copyOf(counts.keySet());
            List<CompletableFuture<Counted>> results = List.copyOf(counts.values());
            Futures.whenDone(
                    context.loop(),
                    remoteQueries.ask(node, new AskAll(asked, List.of())),
                    all -> {
                        for (int i = 0; i < results.size(); i++) {
                            settle(asked.get(i), results.get(i), all.counts().get(i));
                        }
                    },
                    refusal -> results.forEach(result -> result.completeExceptionally(refusal)));
        });
    }

    private void settle(Count count, CompletableFuture<Counted> result, Outcome outcome) {
        Failure failure = outcome.failure();
        if (failure == null) {
            Counted counted = new Counted(outcome.changes(), outcome.stamp());
            if (counted.stamp() == count.stamp()) {
                remember(count, counted);
            }
            result.complete(counted);
            return;
        }
        if (failure.code() == ErrorCode.CURSOR_EXPIRED) {
            expiries.add(failure.message());
        }
        result.completeExceptionally(failure.toException());
    }
}
