package braid.placement;

import java.util.HashMap;
import java.util.Map;

/** Knows since when each of some things has been so in every reading. */
final class Streaks<T> {
    /** {@code sum} is some rate's integral over the streak, by seconds. */
    record Streak(long micros, double sum) {}

    private Map<T, Streak> before = Map.of();
    private Map<T, Streak> present = new HashMap<>();
    private long readAt;
    private long step;

    void nextReading(long micros) {
        before = present;
        present = new HashMap<>();
        step = micros - readAt;
        readAt = micros;
    }

    /** Notes that it is so now, and returns for how many microseconds it has been. */
    long note(T thing) {
        return note(thing, 0).micros;
    }

    /** Returns the sums of the streaks that this reading has not continued, together. */
    double sumOfEnded() {
        return before.entrySet().stream()
                .filter(each -> !present.containsKey(each.getKey()))
                .mapToDouble(each -> each.getValue().sum)
                .sum();
    }

    Streak note(T thing, double rate) {
        Streak last = before.get(thing);
        return present.computeIfAbsent(
                thing,
                first ->
                        last == null ? new Streak(0, 0) : new Streak(last.micros + step, last.sum + rate * step / 1e6));
    }
}
