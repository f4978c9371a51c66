package braid.placement;

import braid.host.Host.CpuTime;
import braid.link.Link;
import braid.metadata.ControlProtocol.Delay;
import braid.metadata.ControlProtocol.Delays;
import braid.metadata.ControlProtocol.Echoes;
import braid.peer.NodeContext;
import braid.replication.Replicas;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Keeps how long this node's echoes and syncs have taken in its last ten looks. It sends nothing of its own. */
final class DelayMeter {
    static final long LOOK_MICROS = 250_000;

    /** On a node this busy, work queues up, and would on any other node too. */
    private static final double BUSY_SHARE = 0.6;

    /** A process that has just started compiles its code and catches up. */
    private static final int WARM_UP_LOOKS = 40;

    private static final class Looks {
        private final long[] slowest = new long[10];
        private int next;

        void add(long micros) {
            slowest[next] = micros;
            next = (next + 1) % slowest.length;
        }

        Delay read() {
            long[] sorted = slowest.clone();
            Arrays.sort(sorted);
            return new Delay(sorted[sorted.length - 1], sorted[sorted.length - 3]);
        }
    }

    private final NodeContext context;
    private final Replicas replicas;
    private final Map<Integer, Looks> echoes = new TreeMap<>();
    private final Looks syncs = new Looks();
    private final Looks work = new Looks();
    private CpuTime used;
    private long looks;

    DelayMeter(NodeContext context, Replicas replicas) {
        this.replicas = replicas;
        this.context = context;
        this.used = context.host().cpuTime();
    }

    void look(Set<Integer> neighbours) {
        looks++;
        echoes.keySet().retainAll(neighbours);
        for (int node : neighbours) {
            Link link = context.peers().to(node);
            echoes.computeIfAbsent(node, key -> new Looks()).add(link == null ? 0 : link.takeSlowestEchoMicros());
        }
        syncs.add(replicas.takeSlowestSyncMicros());
        CpuTime before = used;
        used = context.host().cpuTime();
        work.add(Math.max(used.loopMicros() - before.loopMicros(), used.perCoreMicros() - before.perCoreMicros()));
    }

    Delays read() {
        return new Delays(
                context.self(),
                echoes.entrySet().stream()
                        .map(each -> new Echoes(each.getKey(), each.getValue().read()))
                        .toList(),
                syncs.read(),
                excusedMicros());
    }

    /** A burst of work, or of collecting or compiling, holds up an answer for as long as it lasts. */
    private long excusedMicros() {
        long busiest = work.read().recurringMicros();
        return looks < WARM_UP_LOOKS || busiest > BUSY_SHARE * LOOK_MICROS ? Long.MAX_VALUE : busiest;
    }
}
