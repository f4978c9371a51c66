package braid.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Schema;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.model.Dates;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.shard.DateCheck;
import braid.shard.ShardProtocol.ReadClock;
import braid.shard.ShardProtocol.Redate;
import braid.shard.Shards;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the catalog's leader: if stamps are far ahead of every clock that answers, records that they lead them from now on. */
final class Redater {
    private static final Logger LOG = LoggerFactory.getLogger(Redater.class);
    /** Clocks that have gone back further have lost their setting, and stamps would not have the range for many such leads. */
    private static final long MOST_LEAD_MILLIS = Duration.ofDays(20 * 365).toMillis();

    private final NodeContext context;
    private final Editor editor;
    private final StampSync stampSync;
    private CompletableFuture<Done> running = completedFuture(new Done());

    Redater(NodeContext context, Editor editor, StampSync stampSync) {
        this.context = context;
        this.editor = editor;
        this.stampSync = stampSync;
    }

    void start(Shards shards) {
        shards.serve(Redate.class, (shard, request) -> {
            if (running.isDone()) {
                running = redate(request.stamp());
            }
            return running.copy();
        });
    }

    /** All shards are closed first. A leader that has not heard of the shift then finds its stamps ahead, and asks. */
    private CompletableFuture<Done> redate(long stamp) {
        if (!needsShift(stamp, 0)) {
            return completedFuture(new Done());
        }
        return mostAheadMillis()
                .thenCompose(ahead -> !needsShift(stamp, ahead)
                        ? completedFuture(new Done())
                        : stampSync
                                .closeAll()
                                .thenCompose(highest -> editor.edit(draft -> shift(draft, highest, ahead))));
    }

    private void shift(Draft draft, long highest, long aheadMillis) {
        if (needsShift(highest, aheadMillis)) {
            long lead = leadOf(highest, aheadMillis);
            LOG.warn("All clocks have gone back. From now on stamps lead them by {}", Duration.ofMillis(lead));
            draft.put(Schema.DATES, "", context.catalog().dates().with(new Dates.Shift(highest, lead)));
        }
    }

    private boolean needsShift(long stamp, long aheadMillis) {
        long lead = leadOf(stamp, aheadMillis);
        return lead - context.catalog().dates().leadMillis() >= DateCheck.LEAST_LEAD_MILLIS && lead <= MOST_LEAD_MILLIS;
    }

    private long leadOf(long stamp, long aheadMillis) {
        return Stamps.toMillis(stamp) - (context.loop().wallMicros() / 1000 + aheadMillis);
    }

    /** Returns by how much the latest of the nodes' clocks is ahead of this one. */
    private CompletableFuture<Long> mostAheadMillis() {
        return Futures.all(context.catalog().members().stream()
                        .map(member -> context.peers()
                                .call(member.node(), new ReadClock())
                                .handle((read, silent) -> read == null
                                        ? 0L
                                        : Math.max(
                                                0,
                                                (read.wallMicros()
                                                                - context.loop().wallMicros())
                                                        / 1000)))
                        .toList())
                .thenApply(all -> all.isEmpty() ? 0L : Collections.max(all));
    }
}
