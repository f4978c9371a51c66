package braid.bench.measure;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Times how long a team takes to come within a second of live, each time that it joins, returns or is let off its
 * limit: until the last late change of any stream that has not yet delivered a timely one. Not thread-safe.
 */
public final class CatchUps {
    private static final long LIVE_MICROS = 1_000_000;

    /** One chase, from {@code start} in microseconds, in which the team took so many changes. */
    public record CatchUp(int team, long start, long micros, long changes) {
        /** Joins the parts that two generators saw of one chase. */
        public CatchUp with(CatchUp part) {
            return new CatchUp(team, start, Math.max(micros, part.micros), changes + part.changes);
        }
    }

    private final int team;
    private final List<CatchUp> chases = new ArrayList<>();
    private final BitSet liveStreams = new BitSet();

    public CatchUps(int team) {
        this.team = team;
    }

    public void begin(long at) {
        chases.add(new CatchUp(team, at, 0, 0));
        liveStreams.clear();
    }

    /** Takes note of a batch, whose first and last changes were due at these times. */
    public void onBatch(int stream, int changes, long firstDue, long lastDue, long now) {
        if (chases.isEmpty() || liveStreams.get(stream)) {
            return;
        }
        if (now - firstDue > LIVE_MICROS) {
            CatchUp chase = chases.remove(chases.size() - 1);
            chases.add(new CatchUp(team, chase.start, now - chase.start, chase.changes + changes));
        }
        liveStreams.set(stream, now - lastDue <= LIVE_MICROS);
    }

    public List<CatchUp> list() {
        return List.copyOf(chases);
    }
}
