package braid.retention;

import java.util.ArrayDeque;

/** When this process saw a shard's stamps. That bounds the age of changes whose files are gone, whatever the clocks show. */
final class StampAges {
    private static final int SIGHTINGS_PER_RETENTION = 100;

    private record Sighting(long stamp, long atMillis) {}

    private final ArrayDeque<Sighting> young = new ArrayDeque<>();
    private Sighting lastOld = new Sighting(0, 0);

    void note(long stamp, long nowMillis, long retentionMillis) {
        while (!young.isEmpty() && nowMillis - young.getFirst().atMillis >= retentionMillis) {
            lastOld = young.removeFirst();
        }
        if (young.isEmpty() || nowMillis - young.getLast().atMillis > retentionMillis / SIGHTINGS_PER_RETENTION) {
            young.add(new Sighting(stamp, nowMillis));
        }
    }

    /** Returns a stamp up to which all changes are past the retention, which may have been raised, or 0. */
    long oldThrough(long nowMillis, long retentionMillis) {
        return nowMillis - lastOld.atMillis >= retentionMillis ? lastOld.stamp : 0;
    }
}
