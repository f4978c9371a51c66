package braid.bench.run;

/** How many changes a slow worker may take: it earns them at a rate, and can save up a tenth of a second's worth. */
final class Allowance {
    private final double perMicro;
    private final double most;
    private double saved;
    private long since;

    Allowance(double perSecond, long now) {
        perMicro = perSecond / 1e6;
        most = Math.max(1, perSecond / 10); // A worker slower than ten a second must still be able to take one.
        since = now;
    }

    int available(long now) {
        saved = Math.min(most, saved + Math.max(0, now - since) * perMicro);
        since = now;
        return (int) saved;
    }

    void spend(int changes) {
        saved -= changes;
    }
}
