package braid.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.control.TestCluster;
import braid.host.Disk;
import braid.raft.Eras;
import braid.recovery.salvage.LeftOutProtocol;
import braid.recovery.salvage.LostChanges;
import braid.recovery.salvage.LostFile;
import braid.recovery.salvage.LostFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What an operator sees of the nodes that return after a forced recovery has left them out. */
public final class ReturningNodes {
    /** The keys of lost changes, by table, and the lost records of the catalog. */
    public record Salvaged(Map<String, List<String>> keys, List<String> records) {}

    private ReturningNodes() {}

    /** Reads a node's lost files, whether or not it runs. */
    public static Salvaged salvage(TestCluster cluster, int node) {
        return salvage(cluster.host(node).disk());
    }

    public static Salvaged salvage(Disk disk) {
        try {
            List<LostChanges> files = new ArrayList<>();
            for (String name : disk.list(LostFiles.PREFIX)) {
                files.add(LostFile.open(disk, name));
            }
            return read(files);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Salvaged read(List<LostChanges> sources) throws IOException {
        Salvaged found = new Salvaged(new TreeMap<>(), new ArrayList<>());
        for (LostChanges source : sources) {
            found.records.addAll(source.contents().records());
            source.read(
                    any -> true,
                    change -> found.keys
                            .computeIfAbsent(change.table().name(), first -> new ArrayList<>())
                            .add(change.content().key().text()));
        }
        return found;
    }

    /** Waits until each of these nodes has a lost file and no left-out replica. No node may have stopped. */
    public static void await(TestCluster cluster, int... nodes) {
        cluster.world.runUntil(() -> !cluster.refusals.isEmpty()
                || IntStream.of(nodes).allMatch(node -> !filesOn(cluster, node).isEmpty() && follows(cluster, node)));
        assertThat(cluster.refusals).isEmpty();
    }

    public static List<String> filesOn(TestCluster cluster, int node) {
        return cluster.host(node).disk().list(LostFiles.PREFIX);
    }

    public static void deleteFiles(TestCluster cluster, int... nodes) {
        IntStream.of(nodes)
                .forEach(node ->
                        filesOn(cluster, node).forEach(cluster.host(node).disk()::delete));
    }

    /** Keeps every left-out replica with changes set aside, and the catalog's with them, by losing the requests to compare them. */
    public static void preventComparisons(TestCluster cluster) {
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (!(envelope.message() instanceof LeftOutProtocol.ReadTermIds)) {
                forward.accept(envelope, 0);
            }
        });
    }

    private static boolean follows(TestCluster cluster, int node) {
        return cluster.node(node).shards().replicas().statuses().stream().allMatch(replica -> {
            long present = Succession.of(cluster.copy(node), replica.shard()).term();
            return replica.lastIndex() == 0 || Eras.of(replica.term()) == Eras.of(present);
        });
    }
}
