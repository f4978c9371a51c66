package braid.simulation;

import static braid.model.Invariants.check;

import braid.model.Dates;
import braid.model.Stamps;
import braid.simulation.check.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Checks the times that clients are shown: each change has one, and a start by time passes over none that is due. */
public final class Times {
    /** After a loss, a write may be saved again. That can be at the same stamp, since stamps only count while the clocks are behind. */
    private record Saving(Write write, long stamp, boolean underALostShift) {}

    private record Start(long millis, long afterStamp, long lowestClockMillis, Predicate<Write> isRead) {}

    private static final long DOUBT_MICROS = 5_000_000;

    /** Times stand still after a step back of under 10 s, and a stamp may be at the end of its tick. */
    private static final long MOST_AHEAD_MILLIS = 11_000;

    private final List<SimNode> nodes;
    private final Map<Saving, Long> shown = new LinkedHashMap<>();
    private final Map<Write, Long> inReceipts = new HashMap<>();
    private final Map<Write, Long> inKafkaRecords = new LinkedHashMap<>();
    private final List<Start> starts = new ArrayList<>();
    private final List<Long> lowestClockAfterSteps = new ArrayList<>();

    private List<Dates.Shift> lostShifts = List.of();
    private long calmAtMicros;

    public Times(List<SimNode> nodes) {
        this.nodes = nodes;
    }

    public void onShown(Write write, long stamp, long millis) {
        long first = shown.computeIfAbsent(savingOf(write, stamp, millis), unseen -> millis);
        check(first == millis, "A change has two times", write, first, millis);
    }

    /** A restore has given up these shifts, and with them every change that they dated. */
    public void onShiftsLost(List<Dates.Shift> shifts) {
        lostShifts = shifts;
        Map<Saving, Long> before = new LinkedHashMap<>(shown);
        shown.clear();
        before.forEach((saving, millis) -> shown.put(savingOf(saving.write, saving.stamp, millis), millis));
    }

    /** Is for the library's writes, which have no timestamp of a producer. */
    void onReceipt(Write write, long stamp, long millis) {
        onShown(write, stamp, millis);
        inReceipts.put(write, millis);
    }

    /** However far the clocks have gone back, and whatever is down, times follow them within moments. */
    void requireTimely(Write write, long millis, long sentAtMicros) {
        long latest = nodes.stream()
                .mapToLong(node -> node.highestClockMillisSince(sentAtMicros - DOUBT_MICROS))
                .max()
                .orElseThrow();
        check(millis <= latest + MOST_AHEAD_MILLIS, "A change is dated ahead of every clock", write, millis - latest);
    }

    void onKafkaRecord(Write write, long timestamp) {
        long first = inKafkaRecords.computeIfAbsent(write, unseen -> timestamp);
        check(first == timestamp, "A Kafka record has two timestamps", write, first, timestamp);
    }

    void onStart(long millis, long afterStamp, long lowestClockMillis, Predicate<Write> isRead) {
        starts.add(new Start(millis, afterStamp, lowestClockMillis, isRead));
    }

    /**
     * Returns what gives a time that all clocks but one had passed at this call. There is none if a clock was set just before or since, as nodes
     * take a moment to compare them.
     */
    LongSupplier watchPast(long nowMicros) {
        long[] clocks = clocksMillis().sorted().toArray();
        long passed = clocks[Math.min(1, clocks.length - 1)];
        return () -> nowMicros < calmAtMicros ? 0 : passed;
    }

    void onClockStepped(long nowMicros) {
        calmAtMicros = nowMicros + DOUBT_MICROS;
        lowestClockAfterSteps.add(lowestClockMillis());
    }

    /** Returns what gives the earliest time that any node's clock has shown since this call. */
    LongSupplier watchClocks() {
        long present = lowestClockMillis();
        int steps = lowestClockAfterSteps.size();
        return () -> lowestClockAfterSteps.stream().skip(steps).reduce(present, Math::min);
    }

    /** Is for a run without a loss, since neither a Kafka record nor a start says which history it is of. */
    void verify() {
        inKafkaRecords.forEach((write, timestamp) -> check(
                inReceipts.getOrDefault(write, timestamp).equals(timestamp),
                "A Kafka record has another time than its receipt",
                write));
        for (Start start : starts) {
            shown.forEach((saving, millis) -> check(
                    saving.stamp > start.afterStamp
                            || millis < start.millis
                            || millis > start.lowestClockMillis
                            || !start.isRead.test(saving.write),
                    "A start by time has passed over a change that is dated neither before it nor in the future",
                    start,
                    saving));
        }
    }

    private Saving savingOf(Write write, long stamp, long millis) {
        long lead = Stamps.toMillis(stamp) - millis;
        return new Saving(
                write, stamp, lostShifts.stream().anyMatch(lost -> stamp > lost.after() && lead == lost.leadMillis()));
    }

    private long lowestClockMillis() {
        return clocksMillis().min().orElseThrow();
    }

    private LongStream clocksMillis() {
        return nodes.stream().mapToLong(node -> node.host.loop().wallMicros() / 1000);
    }
}
