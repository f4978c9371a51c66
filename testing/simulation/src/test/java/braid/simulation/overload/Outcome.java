package braid.simulation.overload;

import braid.simulation.overload.Setting.Trouble;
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
record Outcome(Trouble trouble, List<Second> calm, Second eve, List<Second> during, List<Second> after) {
    private static final long MOST_WAIT_MILLIS = 3_000;
    static final String LONG_WAIT = "a wait of over " + MOST_WAIT_MILLIS + " ms";
    private static final double MOST_TRAFFIC = 1.3;
    private static final int MOST_SECONDS_TO_RECOVER = 5;

    /** A cluster that is offered three times the usual load carries it, so it must not carry less when it is offered more. */
    private static final double LEAST_THROUGHPUT_IN_A_SURGE = 3;

    /** At that throughput, the backlog of the usual surge takes so long. */
    private static final int MOST_SECONDS_AFTER_A_SURGE = 10;

    /** A second is normal if its p99 is at most so many times that of the worst calm one. */
    private static final double NORMAL = 1.5;

    /** Returns the limits that the run has passed. */
    List<String> breaches() {
        List<String> all = new ArrayList<>();
        boolean surge = trouble == Trouble.SURGE;
        if (!surge && longestWaitMillis(troubled()) > MOST_WAIT_MILLIS) {
            all.add(LONG_WAIT);
        }
        if (surge && throughput() < LEAST_THROUGHPUT_IN_A_SURGE) {
            all.add("under " + LEAST_THROUGHPUT_IN_A_SURGE + " times the usual throughput");
        }
        if (Math.max(bytes(), traffic(second -> second.clientMessages)) > MOST_TRAFFIC) {
            all.add("over " + MOST_TRAFFIC + " times the clients' traffic");
        }
        if (secondsToRecover()
                > Math.min(after.size() - 1, surge ? MOST_SECONDS_AFTER_A_SURGE : MOST_SECONDS_TO_RECOVER)) {
            all.add("not normal again in time");
        }
        return all;
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "Calm p99 %d ms; longest wait %d ms in the trouble, %d at its end; throughput x%.2f; clients' bytes x%.2f, messages x%.2f;"
                        + " normal after %s s; %d wrong doubts, %d elections, %d dials, %d slow nodes",
                calmP99Millis(),
                longestInTroubleMillis(),
                longestAtEndMillis(),
                throughput(),
                bytes(),
                traffic(second -> second.clientMessages),
                (secondsToRecover() == after.size() ? "over " : "") + secondsToRecover(),
                total(second -> second.wrongDoubts),
                total(second -> second.elections),
                total(second -> second.nodeDials + second.clientDials),
                troubled().mapToLong(second -> second.slowNodes).max().orElseThrow());
    }

    long longestInTroubleMillis() {
        return longestWaitMillis(troubled().limit(during.size()));
    }

    long longestAtEndMillis() {
        return longestWaitMillis(troubled().skip(during.size()));
    }

    private double throughput() {
        return mean(during, second -> second.finished) / mean(calm, second -> second.finished);
    }

    /** A surge's writes may be sent after its end, so there the bytes of the whole run are set against its writes. */
    private double bytes() {
        if (trouble != Trouble.SURGE) {
            return traffic(second -> second.clientBytes);
        }
        double ofACalmWrite = mean(calm, second -> second.clientBytes) / mean(calm, second -> second.made);
        return (double) total(second -> second.clientBytes) / (double) total(second -> second.made) / ofACalmWrite;
    }

    /** Returns how many times as much the clients sent, in the trouble or in the first seconds after it, whichever is more. */
    private double traffic(ToLongFunction<Second> figure) {
        List<Second> recovery = after.subList(0, Math.min(after.size(), MOST_SECONDS_TO_RECOVER));
        return Math.max(mean(during, figure), mean(recovery, figure)) / mean(calm, figure);
    }

    /** Returns from how many seconds after the trouble's end all were normal. */
    private int secondsToRecover() {
        int seconds = after.size();
        while (seconds > 0 && (double) after.get(seconds - 1).waitMillis(0.99) <= NORMAL * (double) calmP99Millis()) {
            seconds--;
        }
        return seconds;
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

    private static long longestWaitMillis(Stream<Second> seconds) {
        return seconds.mapToLong(second -> second.longestMillis).max().orElseThrow();
    }

    private static double mean(List<Second> seconds, ToLongFunction<Second> figure) {
        return seconds.stream().mapToLong(figure).average().orElseThrow();
    }
}
