package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.ErrorCode;
import braid.model.View;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupCommandTest {
    @Test
    void anOperatorShowsSeeksAndDropsAGroup(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1));
                BraidClient client = BraidClient.connect(cluster.servers())) {
            Shell shell = new Shell(cluster.servers());
            client.admin().createTable("orders", 16).join();
            shell.run("put", "orders", "before", "1").succeeded();
            assertThat(shell.run("group", "list").succeeded()).contains("no groups");

            GroupWorker worker = client.join(GroupOptions.of("search", "orders")
                    .startingAt(Start.latest())
                    .workerName("indexer"));
            shell.run("put", "orders", "after", "2").succeeded();
            assertThat(shell.run("group", "list").succeeded()).containsPattern("search +orders +checkpoints +1");
            assertThat(shell.run("group", "show", "search").succeeded())
                    .contains("Lag: 1 change,")
                    .contains("indexer");
            shell.run("group", "seek", "search", "--to", "earliest")
                    .failedWith(ErrorCode.CONFLICT, "active", "indexer");
            shell.run("group", "drop", "search", "--force").failedWith(ErrorCode.CONFLICT, "active");
            worker.close();

            assertThat(shell.run("group", "seek", "search", "--to", "earliest").succeeded())
                    .containsPattern("all +1 +2")
                    .contains("--force");
            assertThat(lag(shell)).isEqualTo(1);
            shell.run("group", "seek", "search", "--to", "earliest", "--force").succeeded();
            assertThat(shell.run("group", "drop", "search").succeeded()).contains("--force");
            assertThat(lag(shell)).isEqualTo(2);

            shell.run("group", "drop", "search", "--force").succeeded();
            shell.run("group", "show", "search").failedWith(ErrorCode.NOT_FOUND, "search");
        }
    }

    @Test
    void aSeekOfAGroupOfTheWholeFeedPrintsOneRow(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1));
                BraidClient client = BraidClient.connect(cluster.servers())) {
            Shell shell = new Shell(cluster.servers());
            client.admin().createTable("orders", 16).join();
            shell.run("put", "orders", "before", "1").succeeded();
            client.groups()
                    .checkpoint("search", "orders", View.WHOLE_FEED, Start.latest())
                    .join();

            assertThat(shell.run("group", "seek", "search", "--to", "earliest")
                            .succeeded()
                            .lines())
                    .filteredOn(line -> line.startsWith("all"))
                    .singleElement()
                    .asString()
                    .matches("all +0 +1 *");
        }
    }

    @Test
    void anOperatorSaysWhereKafkaConsumersStart(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1))) {
            Shell shell = new Shell(cluster.servers());
            shell.run("table", "create", "orders").succeeded();
            shell.run("put", "orders", "before", "1").succeeded();

            shell.run("group", "declare", "billing", "--feed", "orders", "--start", "latest")
                    .succeeded();
            shell.run("put", "orders", "after", "2").succeeded();
            assertThat(shell.run("group", "show", "billing").succeeded()).contains("Lag: 1 change,");
            shell.run("group", "declare", "billing", "--feed", "orders", "--start", "latest")
                    .failedWith(ErrorCode.ALREADY_EXISTS, "group seek");
            shell.run("group", "declare", "audit", "--start", "latest").failedWith(ErrorCode.INVALID_ARGUMENT, "feed");
            shell.run("group", "declare", "dashboard", "--start", "client").succeeded();

            shell.run("feed", "set", "orders", "--earliest", "whole").succeeded();
            assertThat(shell.run("feed", "show", "orders").succeeded()).contains("whole");
            shell.run("feed", "set", "orders", "--earliest", "all").failedWith(ErrorCode.INVALID_ARGUMENT, "kept");
            shell.run("feed", "set", "order", "--earliest", "kept").failedWith(ErrorCode.NOT_FOUND, "order");
        }
    }

    @Test
    void anOperatorAcceptsNewGroupsAfterARestore(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1))) {
            Shell shell = new Shell(cluster.servers());
            assertThat(shell.run("group", "accept-new").succeeded()).contains("No group is in doubt");
            shell.run("cluster", "recover", "--restored", "--force").succeeded();

            assertThat(shell.run("group", "accept-new").succeeded()).contains("may have lost groups", "--force");
            assertThat(shell.run("group", "accept-new", "--force").succeeded()).contains("now count as new");
            assertThat(shell.run("group", "accept-new").succeeded()).contains("No group is in doubt");
        }
    }

    @Test
    void anOperatorResumesTheGroupsThatARestoreHasStopped(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1))) {
            Shell shell = new Shell(cluster.servers());
            shell.run("cluster", "recover", "--restored", "--force").succeeded();
            shell.run("table", "create", "orders").succeeded();
            for (String group : List.of("billing", "search", "stock")) {
                shell.run("tail", "orders", "--group", group, "--join", "--from", "earliest", "--until-now");
            }

            assertThat(shell.run("group", "resume").succeeded()).contains("billing", "search", "stock", "--force");
            assertThat(shell.run("group", "resume", "search", "--force").succeeded())
                    .contains("Resumed 1 group.");
            assertThat(shell.run("group", "resume", "--force").succeeded()).contains("Resumed 2 groups.");
            assertThat(shell.run("group", "resume").succeeded()).contains("No group is stopped.");
        }
    }

    private static long lag(Shell shell) {
        return shell.run("group", "show", "search", "--json")
                .jsonLines()
                .get(0)
                .get("lag_changes")
                .asLong();
    }
}
