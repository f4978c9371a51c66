package braid.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ends some adjacent shards and begins others over the same slots. Splitting, merging and draining are all such moves.
 *
 * @param ending the shards that give their slots up, in the order of those
 * @param successors the new shards, in the order of their slots and of their numbers
 * @param reason why, for operators
 * @param isDecided whether every successor has had a leader. From then on shards may end, so the move is never called off.
 * @param history the catalog's {@link Catalog#history} when the move was planned. In a later one, the move may have been
 *     decided though this record says otherwise, and only the ending shards know.
 * @param recoveries how many the cluster had had when it was decided. A later one may have cost a shard its end.
 * @param endTerms once it is done, for each ending shard the term of a leader whose log had its end
 * @param ticket that of the operator's request, or 0
 */
public record RangeMove(
        List<Integer> ending,
        List<Successor> successors,
        String reason,
        boolean isDecided,
        long history,
        int recoveries,
        List<Long> endTerms,
        long ticket) {
    /** By {@link #id}, from the plan until the {@link ShardMap} has the successors. */
    public static final Kind<RangeMove> UNDER_WAY = new Kind<>("moving/", RangeMove.class);

    /** By {@link #id}, from then until the ended shards are retired. */
    public static final Kind<RangeMove> DONE = new Kind<>("moved/", RangeMove.class);

    /** A shard that takes some slots, and the nodes on which it is formed, the preferred leader first. */
    public record Successor(int shard, long from, long to, List<Integer> nodes) {
        /** Describes one for a plan, which gives it its number. */
        public Successor(long from, long to, List<Integer> nodes) {
            this(0, from, to, nodes);
        }
    }

    /** Returns the number of the first successor, which no other move has. */
    public int id() {
        return successors.get(0).shard;
    }

    public @Nullable Successor successor(int shard) {
        return successors.stream().filter(each -> each.shard == shard).findAny().orElse(null);
    }

    /** Returns whether no shard can have ended or begun for this move yet. Only then may its successors be formed, or given up. */
    public boolean isForming(Catalog catalog) {
        return !isDecided && history == catalog.history();
    }

    public RangeMove decided(int recoveriesNow) {
        return new RangeMove(ending, successors, reason, true, history, recoveriesNow, List.of(), ticket);
    }

    public RangeMove done(List<Long> terms) {
        return new RangeMove(ending, successors, reason, true, history, recoveries, terms, ticket);
    }

    /** Returns whether a log that ends in a term is sure to be a part of the one from which the successors went on. */
    public boolean endedIn(int shard, long term) {
        return !endTerms.isEmpty() && endTerms.get(ending.indexOf(shard)) == term;
    }
}
