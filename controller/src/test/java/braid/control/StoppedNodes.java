package braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ChangeFormat;
import braid.recovery.LeftOutFolder;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What an operator does with the nodes that stop after a forced recovery has left them out. */
public final class StoppedNodes {
    /** The keys of a folder's missing changes, by table, and the missing records of its catalog. */
    public record Salvaged(Map<String, List<String>> keys, List<String> records) {}

    private StoppedNodes() {}

    public static Salvaged salvage(TestCluster cluster, int node) {
        cluster.host(node).restart();
        try {
            LeftOutFolder folder = new LeftOutFolder(cluster.host(node).disk(), shard -> true);
            Map<String, List<String>> keys = new TreeMap<>();
            folder.count()
                    .forEach(shard -> shard.tables().keySet().forEach(table -> keys.put(table, new ArrayList<>())));
            ChangeFormat change = new ChangeFormat();
            for (Map.Entry<String, List<String>> table : keys.entrySet()) {
                folder.read(table.getKey(), run -> {
                    for (ByteReader in = run.changes().reader(); in.hasRemaining(); ) {
                        change.read(in);
                        table.getValue().add(change.key().text());
                    }
                });
            }
            return new Salvaged(keys, folder.missingRecords());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            cluster.kill(node);
        }
    }

    /** Waits until just these nodes have stopped. */
    public static void await(TestCluster cluster, int... nodes) {
        List<String> names = IntStream.of(nodes).mapToObj(node -> "db" + node).toList();
        cluster.world.runUntil(() -> cluster.refusals.keySet().containsAll(names));
        assertThat(cluster.refusals).containsOnlyKeys(names);
        assertThat(cluster.refusals.values())
                .allSatisfy(why -> assertThat(why).hasMessageContaining("accept-recovery"));
    }

    /** Does the same, and starts them with a consent. */
    public static void giveUp(TestCluster cluster, int... nodes) {
        await(cluster, nodes);
        cluster.refusals.clear();
        for (int node : nodes) {
            cluster.host(node).restart();
            cluster.writeFile(node, "accept-recovery", Bytes.EMPTY);
            cluster.start(node);
        }
    }
}
