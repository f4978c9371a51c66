package braid.catalog;

import java.util.BitSet;
import java.util.Collection;

/**
 * Which shard numbers have been used. None is ever used again.
 *
 * @param history the {@link Catalog#history} in which {@code next} is known to be above all
 * @param retired a bit for each shard whose replicas are to be deleted. A shard that the catalog has only lost has none.
 */
public record ShardNumbers(int next, long history, long[] retired) {
    /** There is one, named by the empty string, once a move has been planned. */
    public static final Kind<ShardNumbers> KIND = new Kind<>("numbers/", ShardNumbers.class);

    public static ShardNumbers of(Catalog catalog) {
        ShardNumbers stored = catalog.get(KIND, "");
        return stored != null
                ? stored
                : new ShardNumbers(catalog.shardIds().stream().reduce(-1, Math::max) + 1, 0, new long[0]);
    }

    public boolean isRetired(int shard) {
        return shard >= 0 && BitSet.valueOf(retired).get(shard);
    }

    public ShardNumbers above(int shard) {
        return new ShardNumbers(Math.max(next, shard + 1), history, retired);
    }

    public ShardNumbers retiring(Collection<Integer> shards) {
        BitSet all = BitSet.valueOf(retired);
        shards.forEach(all::set);
        return new ShardNumbers(next, history, all.toLongArray());
    }
}
