package braid.simulation;

import braid.host.MemoryUse;
import braid.host.NodeMemory;
import braid.host.real.AdmissionQueue;
import java.util.ArrayList;
import java.util.List;

/** Takes all of some nodes' memory budget, so that the work of their Kafka and HTTP clients queues for it. */
final class MemoryShortage {
    /** What work reserves, and must give back however it ends. */
    private static final List<MemoryUse> OF_WORK =
            List.of(MemoryUse.REQUESTS, MemoryUse.WRITES, MemoryUse.QUEUED_WRITES, MemoryUse.LARGE_ENTRIES);

    private MemoryShortage() {}

    /** Returns what ends it. */
    static Runnable begin(List<SimNode> nodes) {
        List<Runnable> remedies = new ArrayList<>();
        for (SimNode node : nodes.stream().filter(SimNode::isRunning).toList()) {
            NodeMemory memory = node.host.memory();
            for (AdmissionQueue queue :
                    List.of(node.budget().requests(), node.budget().writes())) {
                for (int account = 0; account < 8; account++) {
                    remedies.add(queue.reserve("flood" + account, memory.budget() / 64)::close);
                }
            }
            NodeMemory.Pool ballast = memory.pool(MemoryUse.CACHES);
            ballast.add(memory.budget());
            remedies.add(0, () -> ballast.add(-memory.budget()));
        }
        return () -> remedies.forEach(Runnable::run);
    }

    static List<String> reservedIn(SimCluster cluster) {
        return cluster.nodes.stream()
                .filter(SimNode::isRunning)
                .flatMap(node -> OF_WORK.stream()
                        .filter(use -> node.host.memory().pool(use).used() != 0)
                        .map(use -> node.name() + " has "
                                + node.host.memory().pool(use).used() + " bytes of " + use))
                .toList();
    }
}
