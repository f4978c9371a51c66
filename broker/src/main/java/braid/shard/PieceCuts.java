package braid.shard;

import braid.peer.Peers;
import braid.replication.Replica;
import braid.shard.ShardProtocol.CutAt;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Where a shard's leader cuts its blocks: at the bounds of the shares that mergers read from any replica. A merger then takes whole
 * pieces. Followers tell the leader their bounds. If it misses that, mergers only have to divide some pieces themselves.
 */
final class PieceCuts {
    /** While thousands of readers come, their bounds are put together anew only after one entry for so many of them. */
    private static final int BOUNDS_AN_ENTRY = 256;

    private final Replica replica;
    private final Supplier<long[]> watched;
    private final Peers peers;
    private final Map<Integer, long[]> byFollower = new HashMap<>();
    private long[] own = {};
    private long[] all = {};
    private boolean wasTold;
    private long entriesSinceUnion;
    private long[] told = {};
    private long toldInTerm;

    /** {@code watched} gives the same array for as long as this replica's bounds are unchanged. */
    PieceCuts(Replica replica, Supplier<long[]> watched, Peers peers) {
        this.replica = replica;
        this.watched = watched;
        this.peers = peers;
    }

    /** Returns the rising partition ids that no piece should span. */
    long[] all() {
        if (++entriesSinceUnion > all.length / BOUNDS_AN_ENTRY) {
            if (wasTold || !Arrays.equals(own, watched.get())) {
                byFollower.keySet().retainAll(replica.members().all());
                all = byFollower.values().stream().reduce(watched.get(), PieceCuts::union);
                wasTold = false;
                entriesSinceUnion = 0;
            }
            own = watched.get();
        }
        return all;
    }

    private static long[] union(long[] some, long[] others) {
        long[] both = new long[some.length + others.length];
        int count = 0;
        for (int i = 0, j = 0; i < some.length || j < others.length; count++) {
            both[count] = j == others.length || (i < some.length && some[i] < others[j]) ? some[i] : others[j];
            i += i < some.length && some[i] == both[count] ? 1 : 0;
            j += j < others.length && others[j] == both[count] ? 1 : 0;
        }
        return Arrays.copyOf(both, count);
    }

    void onTold(int follower, long[] bounds) {
        byFollower.put(follower, bounds);
        wasTold = true;
    }

    /** Sends nothing unless the bounds or the leader have changed. */
    void tellLeader() {
        long[] bounds = watched.get();
        boolean known = Arrays.equals(bounds, told) && (bounds.length == 0 || toldInTerm == replica.term());
        if (!known && !replica.isLeader() && replica.leader() != Replica.NO_LEADER) {
            told = bounds;
            toldInTerm = replica.term();
            peers.send(replica.leader(), new CutAt(replica.shard(), bounds));
        }
    }
}
