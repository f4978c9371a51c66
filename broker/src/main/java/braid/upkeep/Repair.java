package braid.upkeep;

import braid.history.History;
import braid.host.Loop;
import braid.link.Futures;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Mends the files in which a read, a seal, start-up or the {@link Scrub} has found damage, one at a time a shard. */
final class Repair {
    private static final Logger LOG = LoggerFactory.getLogger(Repair.class);

    private final Loop loop;
    private final Shards shards;
    private final Copier copier;
    private final Set<Integer> underWay = new HashSet<>();

    /** By shard, the stamps before the files that could not be mended in the last round. */
    private final Map<Integer, Set<Long>> failed = new HashMap<>();

    private long count;

    Repair(Loop loop, Shards shards, Copier copier) {
        this.loop = loop;
        this.shards = shards;
        this.copier = copier;
    }

    long count() {
        return count;
    }

    long damagedShards() {
        return shards.all().stream()
                .filter(shard -> !shard.logs().history().damage().isEmpty())
                .count();
    }

    void round() {
        for (Shard shard : shards.all()) {
            List<Long> damage = shard.logs().history().damage();
            if (!damage.isEmpty() && underWay.add(shard.id())) {
                mend(shard, damage, new HashSet<>());
            }
        }
    }

    /** A file that cannot be mended now waits for the next round, and does not hold up the others. */
    private void mend(Shard shard, List<Long> damage, Set<Long> failing) {
        if (damage.isEmpty() || shards.get(shard.id()) != shard) {
            underWay.remove(shard.id());
            failed.put(shard.id(), failing);
            return;
        }
        History history = shard.logs().history();
        long stamp = damage.get(0);
        Runnable next = () -> mend(shard, damage.subList(1, damage.size()), failing);
        long retained = Math.max(stamp, history.trimmedThrough());
        Futures.whenDone(
                loop,
                retained < history.durable().through()
                        ? copier.repair(
                                shard,
                                retained,
                                !failed.getOrDefault(shard.id(), Set.of()).contains(retained))
                        : CompletableFuture.completedFuture(retained),
                through -> {
                    count++;
                    history.onRepaired(stamp, through);
                    LOG.info("The history of shard {} is sound again after stamp {}", shard.id(), stamp);
                    next.run();
                },
                refusal -> {
                    failing.add(retained);
                    next.run();
                });
    }
}
