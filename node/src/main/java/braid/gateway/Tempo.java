package braid.gateway;

/**
 * Chooses the tick by the number of a node's clients. Each busy one costs a message or two in every tick, so a few can
 * have a short tick for next to nothing, and for a crowd those messages are most of a node's work.
 */
final class Tempo {
    private static final long SHORTEST_MICROS = 5_000;
    private static final long LONGEST_MICROS = 20_000;

    /** Below the longest tick, clients get about this many turns a second from one node. */
    private static final long TURNS_PER_SECOND = 4_000;

    private long tickMicros = SHORTEST_MICROS;

    /** Returns the tick for so many clients. It shortens only well below the number that lengthened it. */
    long tickMicros(long clients) {
        long needed = clients * 1_000_000 / TURNS_PER_SECOND;
        while (tickMicros < LONGEST_MICROS && needed > tickMicros) {
            tickMicros *= 2;
        }
        while (tickMicros > SHORTEST_MICROS && needed < tickMicros / 3) {
            tickMicros /= 2;
        }
        return tickMicros;
    }
}
