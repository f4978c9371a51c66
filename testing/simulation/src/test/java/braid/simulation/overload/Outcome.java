package braid.simulation.overload;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The seconds of a {@link Trial} before, in and after its trouble, and what they add up to.
 *
 * @param eve the last before the trouble, whose last writes meet it
 */
record Outcome(List<Second> calm, Second eve, List<Second> during, List<Second> after) {
    static final long MOST_WAIT_MILLIS = 3_000;
    static final double MOST_TRAFFIC = 1.3;
    static final int MOST_SECONDS_TO_RECOVER = 5;

    /** A second is normal if its p99 is at most so many times that of the worst calm one. */
    private static final double NORMAL = 1.5;

    static double mean(List<Second> seconds, ToLongFunction<Second> figure) {
        return seconds.stream().mapToLong(figure).average().orElseThrow();
    }

    long longestWaitMillis() {
        return longestWaitMillis(troubled());
    }

    /** Returns how many times as much the clients sent, in the trouble or in the first seconds after it, whichever is more. */
    double traffic(ToLongFunction<Second> figure) {
        List<Second> recovery = after.subList(0, Math.min(after.size(), MOST_SECONDS_TO_RECOVER));
        return Math.max(mean(during, figure), mean(recovery, figure)) / mean(calm, figure);
    }

    /** Returns from how many seconds after the trouble's end all were normal. */
    int secondsToRecover() {
        int seconds = after.size();
        while (seconds > 0 && (double) after.get(seconds - 1).waitMillis(0.99) <= NORMAL * (double) calmP99Millis()) {
            seconds--;
        }
        return seconds;
    }

    /** Returns what a failover must not do. */
    List<String> breaches() {
        List<String> all = new ArrayList<>();
        if (longestWaitMillis() > MOST_WAIT_MILLIS) {
            all.add("a wait of over " + MOST_WAIT_MILLIS + " ms");
        }
        if (Math.max(traffic(second -> second.clientBytes), traffic(second -> second.clientMessages)) > MOST_TRAFFIC) {
            all.add("over " + MOST_TRAFFIC + " times the clients' traffic");
        }
        if (secondsToRecover() > MOST_SECONDS_TO_RECOVER) {
            all.add("not normal after " + MOST_SECONDS_TO_RECOVER + " s");
        }
        return all;
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "calm p99 %d ms; longest wait %d ms in the trouble, %d at its end; clients' bytes x%.2f, messages x%.2f; normal after %s s;"
                        + " %d wrong doubts, %d elections, %d dials; at most %d slow nodes",
                calmP99Millis(),
                longestWaitMillis(troubled().limit(during.size())),
                longestWaitMillis(troubled().skip(during.size())),
                traffic(second -> second.clientBytes),
                traffic(second -> second.clientMessages),
                (secondsToRecover() == after.size() ? "more than " : "") + secondsToRecover(),
                total(second -> second.wrongDoubts),
                total(second -> second.elections),
                total(second -> second.nodeDials + second.clientDials),
                troubled().mapToLong(second -> second.slowNodes).max().orElseThrow());
    }

    private static long longestWaitMillis(Stream<Second> seconds) {
        return seconds.mapToLong(second -> second.longestMillis).max().orElseThrow();
    }

    private long calmP99Millis() {
        return calm.stream().mapToLong(second -> second.waitMillis(0.99)).max().orElseThrow();
    }

    private long total(ToLongFunction<Second> figure) {
        return troubled().mapToLong(figure).sum();
    }

    private Stream<Second> troubled() {
        return Stream.of(List.of(eve), during, after).flatMap(List::stream);
    }
}
