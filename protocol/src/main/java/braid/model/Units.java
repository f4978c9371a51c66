package braid.model;

import java.util.List;

/** The units of durations and sizes, for reading and for writing. Each list has the largest first. */
public final class Units {
    /** A unit's symbol, and how many milliseconds or bytes it is. */
    public record Unit(String symbol, long amount) {}

    public static final List<Unit> OF_TIME = List.of(
            new Unit("d", 86_400_000),
            new Unit("h", 3_600_000),
            new Unit("m", 60_000),
            new Unit("s", 1_000),
            new Unit("ms", 1));

    public static final List<Unit> OF_SIZE = List.of(
            new Unit("TiB", 1L << 40),
            new Unit("TB", 1_000_000_000_000L),
            new Unit("GiB", 1L << 30),
            new Unit("GB", 1_000_000_000),
            new Unit("MiB", 1L << 20),
            new Unit("MB", 1_000_000),
            new Unit("KiB", 1L << 10),
            new Unit("kB", 1_000),
            new Unit("B", 1));

    private Units() {}

    /** Writes an amount exactly, in the largest unit that divides it. */
    public static String write(long amount, List<Unit> units) {
        Unit unit = units.stream()
                .filter(each -> amount % each.amount == 0)
                .findFirst()
                .orElseThrow();
        return amount / unit.amount + unit.symbol;
    }
}
