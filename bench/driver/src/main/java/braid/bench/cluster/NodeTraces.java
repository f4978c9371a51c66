package braid.bench.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.bench.system.ServerTrace;
import braid.link.Link;
import braid.model.TraceMark;
import braid.protocol.StatsProtocol.TakeTrace;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Takes a node's marks, and translates their times. Each answer has the node's clock at some moment of the round trip, so
 * the middle of the quickest of a few trips is wrong by half of it at most.
 */
final class NodeTraces {
    private static final int TRIPS = 6;

    private final Link link;
    private final TakeTrace request;
    private final LongSupplier clock;
    private final List<TraceMark> marks = new ArrayList<>();
    private long offset;
    private long error = Long.MAX_VALUE;

    private NodeTraces(Link link, int oneIn, LongSupplier clock) {
        this.link = link;
        this.request = new TakeTrace(oneIn);
        this.clock = clock;
    }

    static CompletableFuture<ServerTrace> take(Link link, int oneIn, LongSupplier clock) {
        return new NodeTraces(link, oneIn, clock).ask(TRIPS);
    }

    private CompletableFuture<ServerTrace> ask(int trips) {
        long sent = clock.getAsLong();
        return link.call(request, NodeCalls.TIMEOUT_MICROS).thenCompose(trace -> {
            long half = (clock.getAsLong() - sent) / 2;
            marks.addAll(trace.marks());
            if (half < error) {
                error = half;
                offset = sent + half - trace.nowMicros();
            }
            return trips > 1 ? ask(trips - 1) : completedFuture(translated());
        });
    }

    private ServerTrace translated() {
        return new ServerTrace(
                marks.stream()
                        .map(mark -> new TraceMark(mark.point(), mark.key(), mark.stamp(), mark.micros() + offset))
                        .toList(),
                error);
    }
}
