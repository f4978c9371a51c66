package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.recovery.salvage.LostChanges;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two parts of a cluster are each recovered by force, and their catalogs give one id to different tables. */
final class SalvagedNamesTest extends Story {
    @Test
    void aNodeWithoutTheCatalogNamesOnlyTheTablesThatBothHistoriesShare() {
        start(9, 3, 30, 3);
        Map<String, Set<String>> namesByTrueName = new TreeMap<>();
        fill(connect(0), "orders");
        pass(2);

        List.of(0, 3, 4, 6, 7).forEach(id -> node(id).host.crash());
        pass(3);
        world.await(connect(1).admin().createTable("letters", 30));

        runOnly(List.of(0, 3, 4, 6, 7));
        world.await(ForcedRecovery.ofAll(connect(0).admin()));
        world.await(connect(0).admin().createTable("payments", 30));
        fill(connect(0), "payments");
        fill(connect(0), "orders");

        runOnly(List.of(1, 2, 5, 8));
        world.await(ForcedRecovery.ofAll(connect(1).admin()));
        cluster.nodes.forEach(SimNode::startIfDown);
        pass(30);
        Salvager salvager = (table, position, change) -> namesByTrueName
                .computeIfAbsent(change.key().text().split("/", -1)[0], first -> new TreeSet<>())
                .add(table);
        cluster.nodes.forEach(node -> salvager.takeLostFiles(node.host.disk()));

        assertThat(namesByTrueName.get("orders")).containsExactly("orders");
        assertThat(namesByTrueName.get("payments")).containsExactly(LostChanges.UNNAMED + 2, "payments");
    }

    private void runOnly(List<Integer> ids) {
        cluster.nodes.forEach(node -> node.host.crash());
        ids.forEach(id -> node(id).restart());
        pass(5);
    }

    private void fill(BraidClient client, String table) {
        IntStream.range(0, 30).forEach(i -> world.await(client.writer().put(table, table + "/" + i, "value")));
    }

    private BraidClient connect(int id) {
        var host = cluster.newHost("operator");
        return BraidClient.builder()
                .servers(List.of(node(id).address()))
                .loop(host.loop(), host.network())
                .build();
    }
}
