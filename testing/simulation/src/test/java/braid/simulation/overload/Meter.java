package braid.simulation.overload;

import static java.util.stream.Collectors.joining;

import braid.simulation.SimCluster;
import braid.simulation.SimNode;
import braid.testing.SimHost;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Reads the counters of all machines at the end of each second. */
final class Meter {
    /** A node that passes on fewer batches in a second does not count as a proxy. */
    private static final int BATCHES_OF_A_PROXY = 10;

    private final SimCluster cluster;
    private final List<SimHost> clients;
    private final Map<String, long[]> before = new HashMap<>();
    private final Map<String, Long> types = new TreeMap<>();

    Meter(SimCluster cluster, List<SimHost> clients, boolean countsTypes) {
        this.cluster = cluster;
        this.clients = clients;
        if (countsTypes) {
            cluster.world.network().intercept((from, to, envelope, wire) -> {
                String type = envelope.message().getClass().getSimpleName();
                types.merge(from.startsWith("node") ? type : "client's " + type, 1L, Long::sum);
                wire.accept(envelope, 0);
            });
        }
    }

    void fill(Second second) {
        List<SimNode> nodes = cluster.nodes;
        second.clientMessages =
                sum(rise("client messages", clients, host -> host.sent().messages()));
        second.clientBytes =
                sum(rise("client bytes", clients, host -> host.sent().bytes()));
        second.clientDials =
                sum(rise("client dials", clients, host -> host.sent().dials()));
        second.nodeMessages =
                sum(rise("messages", nodes, node -> node.host.sent().messages()));
        second.nodeDials = sum(rise("dials", nodes, node -> node.host.sent().dials()));
        second.wrongDoubts = sum(rise("wrong_doubts_total"));
        second.elections = sum(rise("elections_total"));

        long[] batches = rise("gateway_batches_total");
        second.batches = sum(batches);
        second.proxies = Arrays.stream(batches)
                .filter(count -> count >= BATCHES_OF_A_PROXY)
                .count();

        long[] links = nodes.stream()
                .mapToLong(node -> counter(node, "links_to_nodes"))
                .sorted()
                .toArray();
        second.medianLinks = links[links.length / 2];
        second.mostLinks = links[links.length - 1];
        second.slowNodes = nodes.stream()
                .filter(node ->
                        node.isRunning() && node.node().context().catalog().isAvoided(node.id()))
                .count();

        long[] busy = Arrays.stream(
                        rise("cpu", nodes, node -> node.host.cpuTime().loopMicros()))
                .map(micros -> micros / 10_000)
                .toArray();
        List<Integer> byLoad = IntStream.range(0, busy.length)
                .boxed()
                .sorted(Comparator.comparingLong(id -> -busy[id]))
                .toList();
        second.medianBusyPercent = busy[byLoad.get(busy.length / 2)];
        second.mostBusyPercent = busy[byLoad.get(0)];
        second.fullNodes = Arrays.stream(busy).filter(percent -> percent > 90).count();
        second.busiest = byLoad.stream()
                .limit(3)
                .map(id -> id + (leads(nodes.get(id)) ? "L" : "") + (batches[id] >= BATCHES_OF_A_PROXY ? "P" : "") + ":"
                        + busy[id])
                .collect(joining(" "));
        if (!types.isEmpty()) {
            second.note += "\n         busy: " + Arrays.toString(busy);
            second.note += types.entrySet().stream()
                    .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                    .limit(12)
                    .map(type -> type.getValue() + " " + type.getKey())
                    .collect(joining(", ", "\n         ", ""));
            types.clear();
        }
    }

    private static boolean leads(SimNode node) {
        return node.isRunning()
                && node.node().shards().all().stream()
                        .anyMatch(shard -> shard.replica().isLeader());
    }

    private long[] rise(String counter) {
        return rise(counter, cluster.nodes, node -> counter(node, counter));
    }

    /** A restart sets a counter back, which is no rise. */
    private <T> long[] rise(String name, List<T> machines, ToLongFunction<T> figure) {
        long[] now = machines.stream().mapToLong(figure).toArray();
        long[] last = before.getOrDefault(name, now);
        before.put(name, now);
        return IntStream.range(0, now.length)
                .mapToLong(i -> Math.max(0, now[i] - last[i]))
                .toArray();
    }

    private static long counter(SimNode node, String name) {
        return node.isRunning() ? node.counter(name) : 0;
    }

    private static long sum(long[] figures) {
        return Arrays.stream(figures).sum();
    }
}
