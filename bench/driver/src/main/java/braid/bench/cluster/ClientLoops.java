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
    private static final double WRITES_EACH = 40_000;
    private static final double DELIVERIES_EACH = 800_000;
    private static final double DELIVERED_BYTES_EACH = 200e6;

    private final double start;
    private final NetworkOptions network;
    private final Consumer<Throwable> onFailure;
    private final Pool writers;
    private final Pool live;
    private final Pool behind;
    private final Pool control = new Pool("control", 1);

    /** Sizes the pools for one of so many generators. A {@code liveThreads} of 0 is chosen by the rate. */
    ClientLoops(
            Workload workload, int generators, int liveThreads, NetworkOptions network, Consumer<Throwable> onFailure) {
        this.start = -workload.warmup();
        this.network = network;
        this.onFailure = onFailure;
        int cores = Runtime.getRuntime().availableProcessors();
        double writes = workload.peakRate() / generators;
        int teams = workload.teams().stream()
                .filter(this::isLive)
                .mapToInt(TeamSet::count)
                .sum();
        writers = new Pool("writers", Math.min(cores, (int) (writes / WRITES_EACH) + 1));
        double bytes = workload.peakValueBytes() / generators;
        int busy = (int) (teams * Math.max(writes / DELIVERIES_EACH, bytes / DELIVERED_BYTES_EACH));
        live = new Pool("live", liveThreads > 0 ? liveThreads : Math.min(cores, busy + 1));
        behind = new Pool("behind", cores / 4 + 1);
    }

    NettyLoop control() {
        return control.loopOf(0);
    }

    NettyLoop ofWriter(int writer) {
        return writers.loopOf(writer);
    }

    /** Keeps a team's workers together, so that they never wait for the team's lock. */
    NettyLoop of(Assignment worker) {
        return (isLive(worker.set()) ? live : behind).loopOf(worker.team());
    }

    @Override
    public void close() {
        for (Pool pool : new Pool[] {writers, live, behind, control}) {
            pool.close();
        }
    }

    private boolean isLive(TeamSet set) {
        return set.join() <= start && set.maxRate() == 0 && set.reconnectEvery() == 0;
    }

    private final class Pool {
        private final String name;
        private final int size;
        private final Map<Integer, Integer> places = new HashMap<>();
        private final Map<Integer, NettyLoop> loops = new HashMap<>();

        Pool(String name, int size) {
            this.name = name;
            this.size = size;
        }

        synchronized NettyLoop loopOf(int user) {
            int place = places.computeIfAbsent(user, key -> places.size() % size);
            return loops.computeIfAbsent(place, key -> new NettyLoop("bench-" + name, network, onFailure));
        }

        synchronized void close() {
            loops.values().forEach(NettyLoop::close);
        }
    }
}
