package braid.fanout;

/** Counts readers, and tells whether they are more than a merging node should send to itself. */
final class Crowd {
    private final int mostIfSmall;
    private long readers;
    private boolean large;

    Crowd(int mostIfSmall) {
        this.mostIfSmall = mostIfSmall;
    }

    /** Counts readers who have come or gone. One that moves counts twice for a moment, hence the slack. */
    void add(int more) {
        readers += more;
        large = readers > (large ? mostIfSmall : mostIfSmall + mostIfSmall / 4);
    }

    boolean isLarge() {
        return large;
    }
}
