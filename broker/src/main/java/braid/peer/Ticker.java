package braid.peer;

import braid.host.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Ticks each of many members about once a period, a few at a time, so that thousands of them do not hold up the loop. A member's first
 * tick may come at once. Without members it has no timer.
 */
public final class Ticker<T> {
    private static final int AT_ONCE = 32;

    /** Periods differ by up to this part, so that cohorts which a pause has brought together drift apart again. */
    private static final int SPREAD_PART = 16;

    private final Loop loop;
    private final long periodMicros;
    private final Predicate<T> tick;
    private final Map<T, Cohort> cohorts = new HashMap<>();
    private final Set<Cohort> withRoom = new LinkedHashSet<>();

    /** The members that share a timer. */
    private final class Cohort {
        final List<T> members = new ArrayList<>();
        Loop.Timer timer;

        Cohort() {
            timer = cohorts.isEmpty()
                    ? loop.every(periodMicros, this::tickAll)
                    : loop.schedule(loop.random().nextLong(periodMicros), this::tickAndDrift);
        }

        private void tickAndDrift() {
            timer = loop.schedule(
                    periodMicros + loop.random().nextLong(periodMicros / SPREAD_PART), this::tickAndDrift);
            tickAll();
        }

        private void tickAll() {
            for (T member : List.copyOf(members)) {
                if (equals(cohorts.get(member)) && !tick.test(member)) {
                    remove(member);
                }
            }
        }
    }

    /** {@code tick} returns whether its member stays. */
    public Ticker(Loop loop, long periodMicros, Predicate<T> tick) {
        this.loop = loop;
        this.periodMicros = periodMicros;
        this.tick = tick;
    }

    /** Does nothing for one that is a member already. */
    public void add(T member) {
        if (cohorts.containsKey(member)) {
            return;
        }
        if (withRoom.isEmpty()) {
            withRoom.add(new Cohort());
        }
        Cohort cohort = withRoom.iterator().next();
        cohorts.put(member, cohort);
        cohort.members.add(member);
        if (cohort.members.size() == AT_ONCE) {
            withRoom.remove(cohort);
        }
    }

    public void remove(T member) {
        Cohort cohort = cohorts.remove(member);
        if (cohort != null) {
            cohort.members.remove(member);
            withRoom.add(cohort);
            if (cohort.members.isEmpty()) {
                withRoom.remove(cohort);
                cohort.timer.cancel();
            }
        }
    }
}
