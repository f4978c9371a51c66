package braid.compaction;

import braid.latest.Horizon;
import braid.model.CompactionRules;
import braid.model.Stamps;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How long a compacted table's changes have been among its values, and for how long they have been there only. Both are sums of
 * the time that its shard's leaders have run, so a wrong clock removes nothing early.
 */
public record ValueAges(Marks sinceFlush, Marks sinceTrim) {
    static final ValueAges NONE = new ValueAges(new Marks(List.of()), new Marks(List.of()));

    /** A head start for a consumer that has just been told where to begin, and more than a node's cache keeps a batch. */
    static final long GRACE_MILLIS = 15_000;

    /** A step that is late counts for at most so much more. */
    static final long LATENESS_MILLIS = 2_000;

    private static final int MARKS_PER_LIMIT = 8;
    private static final long SHORTEST_STEP_MILLIS = 1_000;
    private static final long LONGEST_STEP_MILLIS = 300_000;

    /** All changes up to a stamp are at least so old. */
    public record Mark(long stamp, long ageMillis) {}

    /** The oldest first. */
    public record Marks(List<Mark> all) {
        /** Returns the stamp up to which all changes have reached an age, or 0. */
        long reaching(long ageMillis) {
            return all.stream()
                    .filter(mark -> mark.ageMillis >= ageMillis)
                    .mapToLong(Mark::stamp)
                    .max()
                    .orElse(Stamps.NONE);
        }

        /** Lets time pass, and begins to count for the changes up to a stamp, unless the last mark is young beside the limit. */
        Marks after(long millis, long stamp, long limitMillis) {
            List<Mark> marks = new ArrayList<>();
            all.forEach(mark -> marks.add(new Mark(mark.stamp, mark.ageMillis + millis)));
            while (marks.size() > 1 && marks.get(1).ageMillis >= limitMillis) {
                marks.remove(0);
            }
            if (stamp != Stamps.NONE
                    && marks.stream()
                            .allMatch(mark -> mark.stamp < stamp && mark.ageMillis >= limitMillis / MARKS_PER_LIMIT)) {
                marks.add(new Mark(stamp, 0));
            }
            return new Marks(marks);
        }

        Marks commonWith(Marks other) {
            SortedMap<Long, Long> ages = new TreeMap<>();
            Stream.concat(all.stream(), other.all.stream())
                    .map(Mark::ageMillis)
                    .forEach(age -> ages.merge(Math.min(reaching(age), other.reaching(age)), age, Math::max));
            ages.remove(Stamps.NONE);
            return new Marks(ages.entrySet().stream()
                    .map(each -> new Mark(each.getKey(), each.getValue()))
                    .toList());
        }
    }

    /** Returns how often the ages are brought up to date. */
    static long stepMillis(CompactionRules rules) {
        long shortest = Math.min(rules.tombstoneMillis(), rules.valueMillis());
        return Math.max(SHORTEST_STEP_MILLIS, Math.min(shortest / MARKS_PER_LIMIT, LONGEST_STEP_MILLIS));
    }

    ValueAges after(long millis, long flushedThrough, long trimmedThrough, CompactionRules rules) {
        return new ValueAges(
                sinceFlush.after(millis, flushedThrough, valueLimit(rules)),
                sinceTrim.after(millis, trimmedThrough, rules.tombstoneMillis() + GRACE_MILLIS));
    }

    Horizon horizon(CompactionRules rules) {
        return new Horizon(
                sinceTrim.reaching(rules.tombstoneMillis() + GRACE_MILLIS),
                sinceFlush.reaching(valueLimit(rules)),
                true,
                0);
    }

    /** Returns the stamp up to which the values are past their retention. New consumers begin there. */
    long lapsedThrough(CompactionRules rules) {
        return sinceFlush.reaching(rules.valueMillis());
    }

    /** Returns what holds for the changes of two shards together. */
    ValueAges commonWith(ValueAges other) {
        return new ValueAges(sinceFlush.commonWith(other.sinceFlush), sinceTrim.commonWith(other.sinceTrim));
    }

    /** Returns what this says of the changes up to a stamp. */
    ValueAges through(long stamp) {
        Marks ageless = new Marks(List.of(new Mark(stamp, Long.MAX_VALUE)));
        return commonWith(new ValueAges(ageless, ageless));
    }

    private static long valueLimit(CompactionRules rules) {
        return rules.valueMillis() + stepMillis(rules) + GRACE_MILLIS;
    }
}
