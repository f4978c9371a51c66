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

    private final Loop loop;
    private final Catalog catalog;
    private Map<Integer, Long> lastStamps = Map.of();
    private @Nullable RetentionRules rules;
    private long apartMillis = Long.MAX_VALUE;
    private long lookedAt;

    IdleMarks(Loop loop, Catalog catalog) {
        this.loop = loop;
        this.catalog = catalog;
        this.lookedAt = loop.nowMicros();
    }

    void round(Collection<Shard> led) {
        RetentionRules now = catalog.rules();
        if (now != null && !now.areSameAs(rules)) {
            rules = now;
            apartMillis = Keeping.tablesIn(catalog).stream()
                    .map(table -> LossMargin.millisOf(catalog, table))
                    .filter(margin -> margin >= LEAST_MARGIN_MILLIS)
                    .mapToLong(margin -> margin / LOOKS_PER_MARGIN)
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
