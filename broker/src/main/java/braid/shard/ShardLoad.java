package braid.shard;

/**
 * What a shard's leader has lately taken.
 *
 * @param weight a second's bytes of changes, and for each change as many bytes as cost the same CPU time
 * @param quantiles rising slots, from the lowest that was written to the highest, with equal shares of the weight between them
 * @param isBehind whether most of its entries were late
 */
public record ShardLoad(int shard, long weight, long[] quantiles, boolean isBehind) {
    public static final int SHARES = 128;

    public static ShardLoad idle(int shard) {
        return new ShardLoad(shard, 0, new long[0], false);
    }

    public ShardLoad times(long factor) {
        return new ShardLoad(shard, weight * factor, quantiles, isBehind);
    }
}
