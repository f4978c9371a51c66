package braid.readiness;

import braid.model.Run;
import java.util.ArrayList;
import java.util.List;

/** Collects the answer to one read: whole stamps, up to a stamp or until it has enough bytes. */
public final class RunCollector {
    private final List<Run> runs = new ArrayList<>();
    private final long maxBytes;
    private long through;
    private long bytes;
    private long lastStamp;

    public RunCollector(long through, long maxBytes) {
        this.through = through;
        this.maxBytes = maxBytes;
    }

    /** Offers the next run in stream order. Returns false if neither it nor any later run is wanted. */
    public boolean add(Run run) {
        if (isFull() && run.stamp() > lastStamp) {
            endAt(run.stamp() - 1);
        }
        if (run.stamp() > through) {
            return false;
        }
        runs.add(run);
        bytes += run.changes().length();
        lastStamp = run.stamp();
        return true;
    }

    /** Says that nothing after this stamp will be offered, whether or not there is more. */
    public void endAt(long stamp) {
        through = Math.min(through, stamp);
    }

    public boolean isFull() {
        return bytes >= maxBytes && !runs.isEmpty();
    }

    public List<Run> runs() {
        return runs;
    }

    /** Returns the stamp up to which nothing is left out. */
    public long through() {
        return through;
    }
}
