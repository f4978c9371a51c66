package braid.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.simulation.Restorer;
import braid.simulation.Salvager;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The catalog's folders were copied before a table was made, and the other replica set's after it was written. */
final class UnevenBackupTest extends Story {
    private static final int GROUPS = 6;

    @BeforeEach
    void restoreFoldersOfTwoMoments() {
        start(6, 2, 20, 1);
        List<SimDisk.Image> folders = new ArrayList<>(backUp().subList(0, 3));
        cluster.nodes
                .subList(0, 3)
                .forEach(node -> assertThat(cluster.replicasOf(0)).contains(node));
        world.await(cluster.operator.admin().createTable("payroll", 20));
        for (int i = 0; i < 20; i++) {
            world.await(cluster.operator.writer().put("payroll", "key" + i, "wage"));
        }
        world.await(cluster.operator.admin().createFeed("wages", List.of("orders"), 1));
        for (int i = 0; i < GROUPS; i++) {
            world.await(cluster.operator.groups().checkpoint("team" + i, "wages", 0, Start.latest()));
        }
        folders.addAll(backUp().subList(3, 6));
        cluster.nodes.forEach(node -> node.host.kill());
        List<SimDisk.Image> named = Restorer.named(world, folders);
        cluster.nodes.forEach(node -> node.host.disk().copyIn(named.get(node.id())));
        cluster.nodes.subList(0, 3).forEach(SimNode::restart);
        pass(10);
        cluster.nodes.subList(3, 6).forEach(SimNode::restart);
        awaitHealth();
        pass(10);
        assertThat(world.await(cluster.operator.admin().status()).problems())
                .anyMatch(problem -> problem.contains("lost these tables"));
    }

    @Test
    void aNewTableHasNoneOfItsChanges() {
        world.await(cluster.operator.admin().createTable("menu", 20));

        assertThat(read(ReadOptions.feed("menu").from(Start.earliest()).untilNow()))
                .isEmpty();
    }

    @Test
    void noGroupOfALostFeedStartsAnewInSilence() {
        world.await(cluster.operator.admin().createFeed("wages", List.of("orders"), 1));

        assertThat(world.await(cluster.operator.groups().list())).isNotEmpty();
        for (int i = 0; i < GROUPS; i++) {
            var start = cluster.operator.groups().checkpoint("team" + i, "wages", 0, Start.latest());
            assertThatThrownBy(() -> world.await(start)).hasMessageMatching(".*(is stopped|belongs to another feed).*");
        }
    }

    @Test
    void itsChangesCanBeSalvaged() {
        node(5).host.kill();
        List<String> tables = new ArrayList<>();
        Salvager salvager = (table, position, change) -> tables.add(table);

        salvager.takeReplicas(node(5).host.disk());

        assertThat(tables).filteredOn(table -> !table.equals("orders")).containsOnly("#2");
    }
}
