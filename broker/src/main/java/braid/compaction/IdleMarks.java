package braid.compaction;

import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.catalog.LossMargin;
import braid.catalog.RetentionRules;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.Stamps;
import braid.shard.Shard;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Logs an entry in idle shards a few times in a {@link LossMargin}. A loss is dated by the last entry that is kept, and would else look long. */
final class IdleMarks {
    private static final int LOOKS_PER_MARGIN = 16;

    /** Hardly any recovery is as quick as a shorter margin. */
    private static final long LEAST_MARGIN_MILLIS = 30_000;

    /** Without a margin, the date still decides which groups had committed before the loss. */
    private static final long APART_WITHOUT_MARGIN_MILLIS = 5_000;

    private final Loop loop;
    private final boolean mayMove;
    private final Catalog catalog;
    private Map<Integer, Long> lastStamps = Map.of();
    private @Nullable RetentionRules rules;
    private long apartMillis = Long.MAX_VALUE;
    private long lookedAt;

    IdleMarks(Loop loop, Catalog catalog, boolean mayMove) {
        this.loop = loop;
        this.mayMove = mayMove;
        this.catalog = catalog;
        this.lookedAt = loop.nowMicros();
    }

    void round(Collection<Shard> led) {
        RetentionRules now = catalog.rules();
        if (now != null && !now.areSameAs(rules)) {
            rules = now;
            apartMillis = Keeping.tablesIn(catalog).stream()
                    .filter(table -> Keeping.of(catalog, table).compaction() != null)
                    .map(table -> mayMove ? 0 : LossMargin.millisOf(catalog, table))
                    .filter(margin -> margin == 0 || margin >= LEAST_MARGIN_MILLIS)
                    .mapToLong(margin -> margin == 0 ? APART_WITHOUT_MARGIN_MILLIS : margin / LOOKS_PER_MARGIN)
                    .min()
                    .orElse(Long.MAX_VALUE);
        }
        if ((loop.nowMicros() - lookedAt) / 1000 < apartMillis) {
            return;
        }
        lookedAt = loop.nowMicros();
        Map<Integer, Long> before = lastStamps;
        lastStamps = new HashMap<>();
        for (Shard shard : led) {
            long last = shard.replica().lastStamp();
            lastStamps.put(shard.id(), last);
            if (before.getOrDefault(shard.id(), last) == last && !shard.span().hasEnded()) {
                Futures.whenDone(loop, shard.close(Stamps.NONE), closed -> {}, refusal -> {});
            }
        }
    }
}
