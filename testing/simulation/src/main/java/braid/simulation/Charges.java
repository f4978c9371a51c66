package braid.simulation;

import braid.testing.SimHost;
import java.util.List;
import java.util.SplittableRandom;

/** Decides what the machines of a seeded run pay for their work. It takes nothing from the run's own random numbers. */
final class Charges {
    /**
     * Unless it is true, work is free. Charged runs have overload, but are slower and give a seed another course. Turn it on after a
     * change to doubts, routes or ticks. See journal/priced-simulation.md.
     */
    static final String PROPERTY = "braid.charged";

    private static final int[] FACTORS_OF_A_RUN = {1, 3, 10};
    private static final int MOST_TIMES_SLOWER = 8;

    private final boolean areOn = Boolean.getBoolean(PROPERTY);
    private final SplittableRandom random;
    private final int factor;

    Charges(long seed) {
        random = new SplittableRandom(seed).split();
        factor = FACTORS_OF_A_RUN[random.nextInt(FACTORS_OF_A_RUN.length)];
    }

    SimHost applyTo(SimHost host) {
        if (areOn) {
            host.charge(WorkPrices.USUAL, factor);
        }
        return host;
    }

    /** Slows some node down for as long as a fault lasts, and returns what ends both. */
    Runnable slowDownUntil(Runnable remedy, List<SimNode> nodes) {
        if (!areOn) {
            return remedy;
        }
        SimHost host = nodes.get(random.nextInt(nodes.size())).host;
        host.charge(WorkPrices.USUAL, factor * random.nextDouble(1, MOST_TIMES_SLOWER));
        return () -> {
            applyTo(host);
            remedy.run();
        };
    }
}
