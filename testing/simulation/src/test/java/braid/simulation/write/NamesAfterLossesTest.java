package braid.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.Catalog;
import braid.client.Change;
import braid.client.NamedWriter;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.model.ErrorCode;
import braid.shard.session.WriterNameProtocol.ReleaseName;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimHttp;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change counts as saved only by a mark of the name's present life, whose changes are still there. */
class NamesAfterLossesTest extends Story {
    /** The first has its home in shard 0, and the second in shard 1. */
    private static final List<String> NAMES = IntStream.range(0, 2)
            .mapToObj(home -> IntStream.iterate(0, i -> i + 1)
                    .mapToObj(i -> "outbox" + i)
                    .filter(name -> Math.floorMod(Bytes.utf8(name).checksum(), 2) == home)
                    .findFirst()
                    .orElseThrow())
            .toList();

    private String name = NAMES.get(0);

    @ParameterizedTest(name = "home in shard {0}, and shard 1 goes back")
    @ValueSource(ints = {0, 1})
    void aRecoveryDoesNotReviveTheMarksOfADroppedName(int home) {
        startOnSixNodes(home);
        copyAndCheckpoint("old", 0, 100);
        SimNode stale = stopAReplicaOfShardOne();
        world.await(cluster.operator.namedWriters().drop(name));
        copyAndCheckpoint("new", 0, 10);
        recoverShardOneFrom(stale);

        NamedWriter again = open();
        assertThat(again.hasLostHistory()).isTrue();
        assertThat(again.lastCheckpoint().map(last -> last.state().text()).orElse("new"))
                .isEqualTo("new");
        copy(again, "new", 0, 50);

        assertThat(saved("new")).containsExactlyInAnyOrderElementsOf(numbers(0, 50));
    }

    @ParameterizedTest(name = "home in shard {0}, and shard 1 goes back")
    @ValueSource(ints = {0, 1})
    void norIfTheNameWasNotOpenedSinceItsDrop(int home) {
        startOnSixNodes(home);
        copyAndCheckpoint("old", 0, 100);
        SimNode stale = stopAReplicaOfShardOne();
        world.await(cluster.operator.namedWriters().drop(name));
        recoverShardOneFrom(stale);

        NamedWriter again = open();
        assertThat(again.lastCheckpoint()).isEmpty();
        copy(again, "new", 0, 50);

        assertThat(saved("new")).containsExactlyInAnyOrderElementsOf(numbers(0, 50));
    }

    @ParameterizedTest(name = "home in shard {0}, and shard 1 goes back")
    @ValueSource(ints = {0, 1})
    void aShardThatHasLostTheWholeNameIsNotTakenForOneThatDroppedIt(int home) {
        startOnSixNodes(home);
        SimNode stale = stopAReplicaOfShardOne();
        copyAndCheckpoint("new", 0, 30);
        recoverShardOneFrom(stale);

        copyAndCheckpoint("new", 0, 50);

        assertThat(saved("new")).containsExactlyInAnyOrderElementsOf(numbers(0, 50));
    }

    @Test
    void aDropThatWasCutShortLeavesNoMarkInForce() {
        start(3, 2, 20, 1);
        long epoch = copyAndCheckpoint("old", 0, 100).epoch();
        world.await(node(0).node().context().leaders().call(new ReleaseName(0, name, epoch, true)));

        copyAndCheckpoint("new", 0, 50);

        assertThat(saved("new")).containsExactlyInAnyOrderElementsOf(numbers(0, 50));
    }

    @ParameterizedTest(name = "with later changes: {0}")
    @ValueSource(booleans = {false, true})
    void whatAShardLostAfterItsMoveIsRefusedUntilTheLossIsAccepted(boolean withLaterChanges) {
        startOnSixNodes(0);
        copyAndCheckpoint("new", 0, 10);
        SimNode stale = stopAReplicaOfShardOne();
        copyAndCheckpoint("new", 10, 30);
        world.await(cluster.operator.admin().moveShards(List.of(1), 1, ids(cluster.replicasOf(0))));
        if (withLaterChanges) {
            copyAndCheckpoint("new", 30, 40);
            open();
        }
        recoverShardOneFrom(stale);
        List<Integer> left = saved("new");
        int firstLost =
                IntStream.range(0, 30).filter(i -> !left.contains(i)).min().orElseThrow();

        copyAndCheckpoint("new", 0, firstLost);
        assertThatThrownBy(() -> copy(open(), "new", firstLost, 50))
                .hasMessageContainingAll("\"%04d\"".formatted(firstLost), "lost with shard 1");
        String line = "{\"position\": \"%04d\", \"key\": \"key%1$d\", \"value\": \"v\"}".formatted(firstLost);
        String write = "POST /v1/tables/orders/changes?as=" + name + "&after=&epoch=" + open().epoch();
        assertThat(SimHttp.errorIn(call(write, line))).isEqualTo(ErrorCode.NOT_FOUND);

        if (withLaterChanges) {
            assertThat(SimHttp.errorIn(call("POST /v1/writers/" + name + "/open?accept_loss=true", "")))
                    .isNull();
        } else {
            world.await(cluster.operator.namedWriters().acceptLoss(name));
        }
        copyAndCheckpoint("new", 0, 50);
        assertThat(saved("new")).doesNotHaveDuplicates().containsAll(numbers(30, 50));
    }

    @ParameterizedTest(name = "name begun after the move: {0}")
    @ValueSource(booleans = {false, true})
    void aMovedShardThatLostNothingOfTheNameRefusesNothing(boolean isBegunLater) {
        startOnSixNodes(0);
        if (!isBegunLater) {
            copyAndCheckpoint("new", 0, 30);
        }
        SimNode stale = stopAReplicaOfShardOne();
        world.await(cluster.operator.admin().moveShards(List.of(1), 1, ids(cluster.replicasOf(0))));
        copyAndCheckpoint("new", 0, 40);
        recoverShardOneFrom(stale);

        copyAndCheckpoint("new", 0, 50);

        assertThat(saved("new")).containsExactlyInAnyOrderElementsOf(numbers(0, 50));
    }

    @Test
    void noCheckpointVouchesForChangesThatAnUnnamedRollbackTook() {
        start(3, 2, 20, 1);
        NamedWriter own = copyAndCheckpoint("new", 0, 10);
        List<SimDisk.Image> snapshot = backUp();
        copy(own, "new", 10, 20);
        cluster.nodes.forEach(node -> node.host.crash());
        for (SimNode node : cluster.nodes) {
            node.host.disk().restore(snapshot.get(node.id()));
            node.restart();
        }
        awaitHealth();

        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> world.await(own.checkpoint(Bytes.EMPTY)));

        assertThat(open().lastCheckpoint().orElseThrow().position()).isEqualTo(position(9));
    }

    /** The two shards have no node in common. */
    private void startOnSixNodes(int home) {
        start(new Plan(6, 2, Policy.DEFAULT, SMALL.withMoves(Moves.ON)), 20, 1);
        name = NAMES.get(home);
        assertThat(cluster.replicasOf(1))
                .doesNotContainAnyElementsOf(cluster.replicasOf(0))
                .doesNotContainAnyElementsOf(cluster.replicasOf(Catalog.SHARD));
    }

    private SimNode stopAReplicaOfShardOne() {
        pass(2);
        SimNode stale = followerOf(1);
        stale.host.kill();
        return stale;
    }

    private void recoverShardOneFrom(SimNode stale) {
        List<SimNode> lost =
                cluster.replicasOf(1).stream().filter(node -> node != stale).toList();
        for (SimNode node : lost) {
            node.host.crash();
            node.host.disk().restore(cluster.newHost("blank").disk().copy());
        }
        stale.restart();
        pass(5);
        var admin = cluster.operator.admin();
        assertThat(world.await(admin.recover(world.await(admin.previewRecovery()))))
                .isNotEmpty();
        lost.forEach(SimNode::restart);
        awaitHealth();
    }

    private static List<Integer> ids(List<SimNode> nodes) {
        return nodes.stream().map(SimNode::id).toList();
    }

    private NamedWriter open() {
        return world.await(cluster.client(cluster.newHost("copier")).openNamedWriter(name));
    }

    private NamedWriter copyAndCheckpoint(String life, int from, int to) {
        NamedWriter own = open();
        copy(own, life, from, to);
        world.await(own.checkpoint(Bytes.utf8(life)));
        return own;
    }

    private void copy(NamedWriter own, String life, int from, int to) {
        IntStream.range(from, to)
                .forEach(i -> own.put("orders", Bytes.utf8("key" + i), Bytes.utf8(life + i), position(i)));
        world.await(own.flush());
    }

    private List<Integer> saved(String life) {
        return read(ReadOptions.feed("orders").from(Start.earliest()).untilNow()).stream()
                .map(Change::valueText)
                .filter(value -> value.startsWith(life))
                .map(value -> Integer.valueOf(value.substring(life.length())))
                .toList();
    }

    private JsonNode call(String request, String body) {
        CompletableFuture<JsonNode> answer = new CompletableFuture<>();
        SimHttp http = new SimHttp(cluster, "http");
        http.host.loop().execute(() -> http.call(request, body, answer::complete));
        return world.await(answer);
    }

    private static List<Integer> numbers(int from, int to) {
        return IntStream.range(from, to).boxed().toList();
    }

    private static Bytes position(int number) {
        return Bytes.utf8("%04d".formatted(number));
    }
}
