package braid.peer;

import braid.config.NodeConfig.Tuning;

/**
 * Chooses the tick. Each shard and each busy client costs a message or two in every tick, so a few can have a short tick
 * for next to nothing, and for a crowd those messages are most of a node's work.
 *
 * <p>The node at the head of the beat counts its clients, and the others follow what it asks for.
 */
public final class BatchInterval {
    private static final long SHORTEST_MICROS = 5_000;
    private static final long LONGEST_MICROS = 20_000;

    /** Below the longest tick, clients get about this many turns a second from one node. */
    private static final long TURNS_PER_SECOND = 4_000;

    /** A leader pays for each of its shards in every tick. With four times the usual number, that is most of a core. */
    private static final int MOST_SHARDS_A_NODE = 8;

    private long askedMicros = SHORTEST_MICROS;

    /** Returns a node's tick: the one it is set to, or else the longer of what the shards and the beat ask for. */
    static long tickMicros(Tuning tuning, int shards, int nodes, long askedByBeat) {
        if (tuning.tickMicros() > 0) {
            return tuning.tickMicros();
        }
        if (shards > NodeContext.MOST_SHARDS_IF_SMALL && shards > MOST_SHARDS_A_NODE * nodes) {
            return 2 * LONGEST_MICROS;
        }
        long forShards = shards <= 12 ? SHORTEST_MICROS : shards <= 48 ? 2 * SHORTEST_MICROS : LONGEST_MICROS;
        return Math.max(forShards, askedByBeat);
    }

    /** Returns the tick to ask for with so many clients. It shortens only well below the number that lengthened it. */
    public long forClients(long clients) {
        long needed = clients * 1_000_000 / TURNS_PER_SECOND;
        while (askedMicros < LONGEST_MICROS && needed > askedMicros) {
            askedMicros *= 2;
        }
        while (askedMicros > SHORTEST_MICROS && needed < askedMicros / 3) {
            askedMicros /= 2;
        }
        return askedMicros;
    }
}
