package braid.retention;

import static java.util.Objects.requireNonNull;

import braid.catalog.RetentionRules;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How long ago a shard's stamps were seen, by stopwatches alone. That bounds the age of changes whose files are gone, whatever
 * the clocks show. The leader logs the ages, and a replica that starts counts on from those, so an age can only be too low.
 */
final class StampAges {
    private static final String KEY = "stamp-ages";
    private static final int SIGHTINGS_PER_RETENTION = 100;

    /** The changes up to a stamp are at least so old. */
    private record Age(long stamp, long millis) {}

    private record Logged(List<Age> ages) {}

    /** The stamps by when they were seen. Both rise, and only the first can be past every retention. */
    private final NavigableMap<Long, Long> sightings = new TreeMap<>();

    private long lastReadStamp;
    private long loggedAtMillis;
    private long loggedOldThrough;

    /** Notes the shard's last stamp. */
    void watch(Shard shard, long nowMillis, RetentionRules rules) {
        Register logged = shard.registers().get(KEY);
        if (logged != null && logged.stamp() != lastReadStamp) {
            lastReadStamp = logged.stamp();
            Records.decode(Logged.class, requireNonNull(logged.value()))
                    .ages
                    .forEach(age -> add(age.stamp, nowMillis - age.millis));
        }
        if (sightings.isEmpty()) {
            loggedAtMillis = nowMillis;
        }
        if (sightings.isEmpty() || nowMillis - sightings.lastKey() > rules.shortestMillis() / SIGHTINGS_PER_RETENTION) {
            add(
                    Math.max(
                            shard.logs().lastStamp(),
                            shard.logs().history().latest().openStart()),
                    nowMillis);
        }
        if (sightings.size() > 2 * SIGHTINGS_PER_RETENTION) {
            thinOut(nowMillis, rules.shortestMillis());
        }
        Long lastOld = sightings.floorKey(nowMillis - rules.longestMillis());
        if (lastOld != null) {
            sightings.headMap(lastOld).clear();
        }
    }

    /** On the leader: logs the ages now and then, until the log has all stamps as past retention. */
    void log(Shard shard, long nowMillis, RetentionRules rules) {
        long retentionMillis = rules.cluster().retentionMillis();
        if (sightings.isEmpty()
                || sightings.lastEntry().getValue() <= loggedOldThrough
                || nowMillis - loggedAtMillis <= retentionMillis / SIGHTINGS_PER_RETENTION
                || shard.loggedRegisters(KEY).size() > 1) {
            return;
        }
        loggedAtMillis = nowMillis;
        loggedOldThrough = oldThrough(nowMillis, retentionMillis);
        List<Age> ages = new ArrayList<>();
        sightings.forEach((seenAt, stamp) -> ages.add(new Age(stamp, nowMillis - seenAt)));
        var unused = shard.update(List.of(new Put(KEY, Put.ANY, Records.encode(Logged.class, new Logged(ages)))));
    }

    /** Returns a stamp up to which all changes are past the retention, which may have been raised, or 0. */
    long oldThrough(long nowMillis, long retentionMillis) {
        var lastOld = sightings.floorEntry(nowMillis - retentionMillis);
        return lastOld == null ? 0 : lastOld.getValue();
    }

    /** Beyond the shortest retention, sightings need to be no closer than a part of their age. */
    private void thinOut(long nowMillis, long shortestMillis) {
        long kept = Long.MAX_VALUE;
        for (Iterator<Long> older = sightings
                        .headMap(nowMillis - shortestMillis, true)
                        .descendingKeySet()
                        .iterator();
                older.hasNext(); ) {
            long seenAt = older.next();
            if (older.hasNext() && seenAt > kept - (nowMillis - seenAt) / SIGHTINGS_PER_RETENTION) {
                older.remove();
            } else {
                kept = seenAt;
            }
        }
    }

    private void add(long stamp, long seenAtMillis) {
        var earlier = sightings.floorEntry(seenAtMillis);
        if (earlier == null || earlier.getValue() < stamp) {
            sightings.tailMap(seenAtMillis).values().removeIf(later -> later <= stamp);
            sightings.put(seenAtMillis, stamp);
        }
    }
}
