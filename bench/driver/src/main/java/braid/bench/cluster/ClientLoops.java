package braid.bench.cluster;

import braid.bench.system.Assignment;
import braid.bench.workload.Workload;
import braid.bench.workload.Workload.TeamSet;
import braid.host.real.NettyLoop;
import braid.host.real.NetworkOptions;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The few threads that this generator's clients share. Writers, live teams and teams that fall behind have separate
 * ones, so that one kind's bursts do not show up in another's waits.
 */
final class ClientLoops implements AutoCloseable {
    /** Writers all send at the same moment, and queue on a shared thread. So the first few threads come cheaply. */
    private static final int FIRST_WRITER_THREADS = 4;

    private static final double WRITES_EACH_AT_FIRST = 40_000;
    private static final double WRITES_EACH = 400_000;
    private static final double DELIVERIES_EACH = 800_000;
    private static final double DELIVERED_BYTES_EACH = 200e6;

    private final double start;
    private final NetworkOptions network;
    private final Consumer<Throwable> onFailure;
    private final Pool writers;
    private final Pool live;
    private final Pool behind;
    private final Pool control = new Pool("control", 1, 1);

    /** Sizes the pools for one of so many generators. A {@code liveThreads} of 0 is chosen by the rate. */
    ClientLoops(
            Workload workload, int generators, int liveThreads, NetworkOptions network, Consumer<Throwable> onFailure) {
        this.start = -workload.warmup();
        this.network = network;
        this.onFailure = onFailure;
        int cores = Runtime.getRuntime().availableProcessors();
        double writes = workload.peakRate() / generators;
        int teams = countTeams(workload, true);
        double writing =
                Math.max(Math.min(writes / WRITES_EACH_AT_FIRST, FIRST_WRITER_THREADS - 1), writes / WRITES_EACH);
        writers = new Pool("writers", Math.min(cores, (int) writing + 1), workload.writers());
        double bytes = workload.peakValueBytes() / generators;
        int busy = (int) (teams * Math.max(writes / DELIVERIES_EACH, bytes / DELIVERED_BYTES_EACH));
        live = new Pool("live", liveThreads > 0 ? liveThreads : Math.min(cores, busy + 1), teams);
        behind = new Pool("behind", cores / 4 + 1, countTeams(workload, false));
    }

    NettyLoop control() {
        return control.loopOf(0, 0);
    }

    NettyLoop ofWriter(int writer) {
        return writers.loopOf(writer, 0);
    }

    /** Spreads a team's workers only over threads that would otherwise be idle, since they meet at the team's lock. */
    NettyLoop of(Assignment worker) {
        return (isLive(worker.set()) ? live : behind).loopOf(worker.team(), worker.worker());
    }

    @Override
    public void close() {
        for (Pool pool : new Pool[] {writers, live, behind, control}) {
            pool.close();
        }
    }

    private int countTeams(Workload workload, boolean areLive) {
        return workload.teams().stream()
                .filter(set -> isLive(set) == areLive)
                .mapToInt(TeamSet::count)
                .sum();
    }

    private boolean isLive(TeamSet set) {
        return set.join() <= start && set.maxRate() == 0 && set.reconnectEvery() == 0;
    }

    private final class Pool {
        private final String name;
        private final int size;
        private final int threadsOfUser;
        private final Map<Integer, Integer> places = new HashMap<>();
        private final Map<Integer, NettyLoop> loops = new HashMap<>();

        Pool(String name, int size, int users) {
            this.name = name;
            this.size = size;
            this.threadsOfUser = Math.max(1, size / Math.max(1, users));
        }

        synchronized NettyLoop loopOf(int user, int client) {
            int first = places.computeIfAbsent(user, key -> places.size() * threadsOfUser);
            int place = (first + client % threadsOfUser) % size;
            return loops.computeIfAbsent(place, key -> new NettyLoop("bench-" + name, network, onFailure));
        }

        synchronized void close() {
            loops.values().forEach(NettyLoop::close);
        }
    }
}
