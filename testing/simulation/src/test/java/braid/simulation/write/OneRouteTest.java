package braid.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import braid.peer.RoundMeter;
import braid.protocol.WriteProtocol;
import braid.protocol.WriteProtocol.Batch;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a fault adds to a busy writer's messages and copies. Nodes 0 to 2, 3 to 5 and so on are the replica sets. */
final class OneRouteTest extends Story {
    private static final int SHARDS = 8;

    private record Sent(String to, List<Batch> batches) {}

    private record Name(long session, long number) {}

    private final List<Sent> sent = new ArrayList<>();

    @Test
    void theWriterOfAShardThatIsDownSendsOneCopyAtATimeAndKeepsItsProxyForTheOthers() {
        startUnderLoad();
        SimNode proxy = proxy();
        int shard = shardAwayFrom(proxy);
        List<SimNode> down = replicasOf(shard).subList(0, 2);
        down.forEach(node -> node.host.pause());
        pass(1);
        sent.clear();
        pass(8);

        for (Sent each : sent) {
            assertThat(each.batches.stream().filter(batch -> batch.shard() == shard))
                    .hasSizeLessThanOrEqualTo(1);
            if (each.batches.stream()
                    .anyMatch(batch -> !replicasOf(batch.shard()).containsAll(down))) {
                assertThat(each.to).isEqualTo(proxy.name());
            }
        }
        down.forEach(node -> node.host.resume());
        assertAllAreSavedWithin(Duration.ofSeconds(2));
    }

    @Test
    void aProxyThatIsCutFromAShardMakesTheDetourAndTheWriterStays() {
        startUnderLoad();
        SimNode proxy = proxy();
        replicasOf(shardAwayFrom(proxy)).forEach(node -> network.cut(proxy.name(), node.name()));
        pass(2);

        assertAllAreSavedWithin(Duration.ofMillis(200));
        assertThat(sent).allMatch(each -> each.to.equals(proxy.name()));
        network.heal();
    }

    @Test
    void aWriterThatReachesBothSidesOfASplitClusterWritesToAllShards() {
        startUnderLoad();
        for (SimNode one : cluster.nodes.subList(0, 6)) {
            cluster.nodes.subList(6, 12).forEach(other -> network.cut(one.name(), other.name()));
        }
        for (int turn = 0; turn < 12; turn++) {
            pass(1);
            assertAllAreSavedWithin(Duration.ofMillis(turn == 0 ? 1_500 : 500));
        }
        network.heal();
    }

    @Test
    void aWriterReturnsToItsProxyWithoutSendingAnythingTwice() {
        startUnderLoad();
        SimNode proxy = proxy();
        network.cut(writer.host.name(), proxy.name());
        pass(2);
        network.heal();
        network.delay(writer.host.name(), Duration.ofMillis(20));
        pass(2);
        assertThat(proxy()).isNotSameAs(proxy);
        sent.clear();
        pass(6);

        assertThat(proxy()).isSameAs(proxy);
        Map<Name, Integer> copies = new HashMap<>();
        sent.forEach(each -> each.batches.forEach(
                batch -> copies.merge(new Name(batch.session(), batch.number()), 1, Integer::sum)));
        assertThat(Set.copyOf(copies.values())).containsOnly(1);
    }

    @Test
    void copiesAreNoLoadThatAsksForMoreProxies() {
        startUnderLoad();
        RoundMeter meter = proxy().node().context().rounds();
        long usual = meter.load().proxyMicros();
        network.intercept((from, to, envelope, wire) -> {
            boolean repeats = envelope.message() instanceof WriteProtocol.Write && from.equals(writer.host.name());
            IntStream.range(0, repeats ? 10 : 1).forEach(copy -> wire.accept(envelope, 0));
        });
        pass(2);

        assertThat(meter.load().proxyMicros()).isPositive().isLessThan(2 * usual);
        network.intercept(null);
    }

    @Test
    void aProxyThatIsElectedGivesWayToTheOtherFollower() {
        startUnderLoad(24);
        SimNode proxy = proxy();
        int shard = IntStream.range(0, SHARDS)
                .filter(each -> replicasOf(each).contains(proxy))
                .findFirst()
                .orElseThrow();
        List<SimNode> replicas = replicasOf(shard);
        replicas.get(0).host.kill();
        pass(2);
        leaderOf(shard).node().shards().replicas().transferLeadership(shard, proxy.id());
        await(() -> proxy.node().shards().all().stream()
                .anyMatch(each -> each.replica().isLeader()));
        pass(1);

        assertThat(leaderOf(shard)).isSameAs(replicas.get(1));
        replicas.get(0).restart();
    }

    private void startUnderLoad() {
        startUnderLoad(12);
    }

    private void startUnderLoad(int nodes) {
        start(nodes, SHARDS, 400, 2);
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof WriteProtocol.Write write && from.equals(writer.host.name())) {
                sent.add(new Sent(to, write.batches()));
            }
            wire.accept(envelope, 0);
        });
        startLoad(i -> "key" + i);
        pass(10);
        sent.subList(0, sent.size() - 1).clear();
    }

    private SimNode proxy() {
        String name = sent.get(sent.size() - 1).to;
        return cluster.nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private List<SimNode> replicasOf(int shard) {
        return node(0).node().context().catalog().replicasOf(shard).stream()
                .map(this::node)
                .toList();
    }

    /** Returns a shard whose nodes hold neither the catalog nor this node. */
    private int shardAwayFrom(SimNode node) {
        return IntStream.range(0, SHARDS)
                .filter(shard ->
                        !replicasOf(shard).contains(node) && !replicasOf(shard).contains(node(0)))
                .findFirst()
                .orElseThrow();
    }

    private void assertAllAreSavedWithin(Duration limit) {
        List<Write> writes = IntStream.range(0, SHARDS)
                .mapToObj(shard -> writer.write(orders, keyIn(shard), "value"))
                .toList();
        assertThat(await(() -> writes.stream().allMatch(Write::isAcknowledged))).isLessThan(limit);
    }
}
