package braid.bench.system;

import braid.bench.workload.Workload.TeamSet;
import java.util.Map;

/**
 * What one worker is to read.
 *
 * @param team the team's number among all the workload's teams
 * @param cursors by stream; a stream that has none is read from before the first write
 */
public record Assignment(TeamSet set, int team, int worker, Map<Integer, byte[]> cursors) {
    public boolean includes(int stream) {
        return stream % set.workers() == worker;
    }
}
