package braid.proxy;

/** What a node is to a batch, in the order in which a batch meets them. It may skip stops, but never goes back. */
enum Stop {
    /** Hears from writers. */
    ENTRANCE(90),
    /** Hears from entrances, for the districts of its province. */
    JUNCTION(70),
    /** Sends to leaders. */
    PROXY(50);

    /** When in a tick answers leave: each stop's in time for the one before, and writers' just before their next batches. */
    final int answersAtPercent;

    Stop(int answersAtPercent) {
        this.answersAtPercent = answersAtPercent;
    }
}
