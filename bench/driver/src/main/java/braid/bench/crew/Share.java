package braid.bench.crew;

import braid.bench.workload.Workload;
import java.util.List;
import java.util.stream.IntStream;

/** The part of a workload that falls to generator {@code index} of {@code count}. Generator 0 also runs the events. */
public record Share(int index, int count) {
    public static final Share ALL = new Share(0, 1);

    public boolean isLeader() {
        return index == 0;
    }

    public boolean hasWriter(int writer) {
        return writer % count == index;
    }

    /** Returns the servers whose counters this generator samples. */
    public List<String> of(List<String> servers) {
        return IntStream.range(0, servers.size())
                .filter(server -> server % count == index)
                .mapToObj(servers::get)
                .toList();
    }

    /**
     * Returns whether a worker is here. Each generator takes a stretch of the list of all workers, so a team too fast
     * for one process is split. But only one process can tell in which order two workers handled a partition that moved
     * between them, so in a workload with moves a team goes wherever its first worker does.
     */
    public boolean hasWorker(Workload workload, int team, int worker) {
        long before = 0;
        long total = 0;
        int teamsBefore = team;
        for (Workload.TeamSet set : workload.teams()) {
            before += (long) Math.max(0, Math.min(teamsBefore, set.count())) * set.workers();
            total += (long) set.count() * set.workers();
            teamsBefore -= set.count();
        }
        return (before + (workload.reshuffles() ? 0 : worker)) * count / total == index;
    }
}
