package braid.kafka;

import braid.kafka.StockClient.Kind;
import braid.protocol.AdminProtocol.Shape;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StockClientsTest {
    private static final List<Shape> SHAPES =
            List.of(new Shape.Share(0, 50, 5), new Shape.Resize(3), new Shape.Resize(10));

    @Test
    void everyClientWritesAndReadsEachChangeOnceThroughKilledNodesAndReshuffles(@TempDir Path folder) throws Exception {
        List<StockClient> clients = new ArrayList<>();
        try (TestCluster cluster = new TestCluster(folder)) {
            for (Kind kind : Kind.values()) {
                clients.add(new StockClient(kind, cluster, folder));
            }
            clients.forEach(StockClient::awaitProgress);
            // Each in turn, so that every client loses its broker, its coordinator and every intake.
            for (int node = 0; node < 3; node++) {
                cluster.nodes.kill(node);
                for (StockClient client : clients) {
                    cluster.braid.await(cluster.braid.admin().reshape(client.feed, SHAPES.get(node)));
                }
                clients.forEach(StockClient::awaitProgress);
                cluster.nodes.start(node);
                cluster.braid.await(cluster.braid.admin().awaitReady());
            }
            for (StockClient client : clients) {
                client.finish();
            }
        } finally {
            clients.forEach(StockClient::close);
        }
    }
}
