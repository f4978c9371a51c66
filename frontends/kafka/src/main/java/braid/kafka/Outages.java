package braid.kafka;

import braid.host.Loop;
import braid.kafka.connection.Caller;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.Goal;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps a partition whose shards do not answer from holding up the others of a request, and those behind it on its
 * connection. A lookup that is slow has its partition probed, since it may only have much to do.
 */
public final class Outages {
    /** Together these are longer than a failover. */
    private static final long SLOW_MICROS = 2_000_000;

    private static final long PROBE_MICROS = 1_000_000;

    private record Key(long feed, int partition) {}

    /** A question that takes every shard's leader, and little else. */
    private static final class Probe {
        final CompletableFuture<Void> overdue = new CompletableFuture<>();
        boolean isWanted;
    }

    private final Loop loop;
    private final Caller caller;
    private final Map<Key, Probe> probes = new HashMap<>();

    public Outages(Loop loop, Caller caller) {
        this.loop = loop;
        this.caller = caller;
    }

    public static <T> CompletableFuture<T> refusal() {
        return Futures.refused(ErrorCode.UNAVAILABLE, "A shard of the partition has no leader.");
    }

    /** Returns the outcome of a lookup, or of its substitute if the partition is out of service. */
    public <T> CompletableFuture<T> either(
            Feed feed,
            int partition,
            Supplier<CompletableFuture<T>> lookup,
            Supplier<CompletableFuture<T>> substitute) {
        Key key = new Key(feed.identity(), partition);
        Probe known = probes.get(key);
        if (known != null && known.overdue.isDone()) {
            known.isWanted = true;
            return substitute.get();
        }
        CompletableFuture<T> answer = lookup.get();
        if (answer.isDone()) {
            return answer;
        }
        CompletableFuture<Boolean> isOut = new CompletableFuture<>();
        Loop.Timer timer = loop.schedule(SLOW_MICROS, () -> {
            var unused = probeOf(key, feed).overdue.thenRun(() -> isOut.complete(true));
        });
        var unused = answer.whenComplete((value, failure) -> {
            timer.cancel();
            isOut.complete(false);
        });
        return isOut.thenCompose(out -> out ? substitute.get() : answer);
    }

    private Probe probeOf(Key key, Feed feed) {
        Probe probe = probes.get(key);
        if (probe == null) {
            Probe fresh = new Probe();
            probe = fresh;
            probes.put(key, fresh);
            loop.schedule(PROBE_MICROS, () -> {
                if (probes.get(key) == fresh) {
                    fresh.overdue.complete(null);
                }
            });
            ask(key, feed, fresh);
        }
        return probe;
    }

    private void ask(Key key, Feed feed, Probe probe) {
        probe.isWanted = false;
        Futures.whenDone(
                loop, caller.offset(feed, key.partition, Goal.RECENT, 0), end -> probes.remove(key), refusal -> {
                    if (refusal.isRetryable() && probe.isWanted) {
                        ask(key, feed, probe);
                    } else {
                        probes.remove(key);
                    }
                });
    }
}
