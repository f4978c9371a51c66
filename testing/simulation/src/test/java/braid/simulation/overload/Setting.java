package braid.simulation.overload;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** The cluster, the load and the trouble of one {@link Trial}, from words such as {@code nodes=144}. */
final class Setting {
    static final String USAGE = """
            Usage: testing/overload [NAME=VALUE]...
              trouble=cut   cut: a zone is cut off. slow: some hosts slow down. surge: the load rises.
                            kill or pause: the busiest node. none: the control.
              for=15        The seconds that it lasts. A surge lasts 4.
              after=8       The seconds of load after it. A surge has 12.
              nodes=36      In three zones. The defaults of writers, rate and readers follow from it.
              seed=1
              factor=10     By which every node's prices are multiplied, give or take a tenth. Over 96 nodes it is 7, over 480 8.
              tick=50       In ms, or 0 to leave it to the cluster.
              writers=N     rate=N (writes a second)     workers=N (of each of two teams)
              withheld=0    How many hosts lack 10 to 40% of their core all the time, as shared machines do.
              stuck=0       How many writers stay cut off from the zone after its return.
              slow=3        How many hosts slow down.
              by=8          How many times slower they get, or how many times the load rises.
              types=true    Also prints each second's most frequent messages, and how busy each node was.
            """;

    enum Trouble {
        NONE,
        CUT,
        SLOW,
        SURGE,
        KILL,
        PAUSE
    }

    final Trouble trouble;
    final int troubleSeconds;
    final int secondsAfter;
    final int nodes;
    final long seed;
    final double factor;
    final long tickMicros;
    final int writers;
    final int rate;
    final int workers;
    final int slowHosts;
    final int withheldHosts;
    final int stuckWriters;
    final double by;
    final boolean printsTypes;

    private final Map<String, String> given = new LinkedHashMap<>();
    private final Map<String, String> used = new LinkedHashMap<>();

    Setting(String... words) {
        for (String word : words) {
            String[] parts = word.split("=", 2);
            if (parts.length != 2) {
                throw new IllegalArgumentException(word + " is not NAME=VALUE.");
            }
            given.put(parts[0], parts[1]);
        }
        trouble = Trouble.valueOf(take("trouble", "cut").toUpperCase(Locale.ROOT));
        troubleSeconds = number("for", trouble == Trouble.SURGE ? 4 : 15);
        secondsAfter = number("after", trouble == Trouble.SURGE ? 12 : 8);
        nodes = number("nodes", 36);
        seed = number("seed", 1);
        factor = Double.parseDouble(take("factor", !isWide() ? 10 : nodes <= 480 ? 7 : 8));
        tickMicros = 1000L * number("tick", 50);
        writers = number("writers", Math.min(nodes * 4 / 3, 192));
        rate = number("rate", Math.min(200 * nodes, 28_800));
        workers = number("workers", Math.max(1, Math.min(nodes / 9, 48)));
        slowHosts = number("slow", Math.max(1, nodes / 12));
        withheldHosts = number("withheld", 0);
        stuckWriters = number("stuck", 0);
        by = Double.parseDouble(take("by", 8));
        printsTypes = Boolean.parseBoolean(take("types", false));
        if (!given.isEmpty()) {
            throw new IllegalArgumentException("There is no setting " + given.keySet() + ".");
        }
    }

    /** Returns whether there are two levels of proxies. */
    boolean isWide() {
        return nodes > 96;
    }

    @Override
    public String toString() {
        return used.toString().replaceAll("[{},]", "");
    }

    private int number(String name, int usual) {
        return Integer.parseInt(take(name, usual));
    }

    private String take(String name, Object usual) {
        String value = given.remove(name);
        return used.computeIfAbsent(name, unused -> value != null ? value : usual.toString());
    }
}
