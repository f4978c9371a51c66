package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.link.Dispatcher;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.Write;
import braid.protocol.WriteProtocol.Written;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import braid.testing.SimHost;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The journal's files are written in advance, so it is the last to notice that a disk is full. */
class FullDisksTest extends Story {
    @BeforeEach
    void startWithRoomInTheJournal() {
        start(new Plan(3, 3, Policy.DEFAULT, tuning(64 << 10, 4, 1_024, 64 << 10)), 20, 1);
        save(20, i -> "key" + i);
    }

    @Test
    void aFullNodeIsNotReadyAndLeadsNothingUntilItHasRoom() {
        SimNode full = leaderOf(0);
        full.host.disk().fill(0);
        pass(1);

        assertThat(reasonsNotReady(full)).containsExactly("The disk is full.");
        assertThat(IntStream.range(-1, 3).mapToObj(this::leaderOf)).doesNotContain(full);
        for (int i = 0; i < 300; i++) {
            long sentAt = world.nowMicros();
            writer.write(orders, keyIn(0), world.noise(1_000));
            world.runUntil(writer::isDone);
            assertThat(world.nowMicros() - sentAt).isLessThan(100_000);
            world.runFor(Duration.ofMillis(20));
        }

        full.host.disk().makeRoom();
        pass(5);
        assertThat(reasonsNotReady(full)).isEmpty();
        assertThat(leaderOf(0)).isSameAs(full);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShardWithoutRoomOnAMajorityRefusesWritesAtOnce(boolean leaderIsFull) {
        SimNode leader = leaderOf(0);
        List<SimNode> full = cluster.nodes.stream()
                .filter(node -> leaderIsFull || node != leader)
                .toList();
        full.forEach(node -> node.host.disk().fill(0));
        pass(1);

        for (int i = 0; i < 60; i++) {
            assertThat(answerToAWrite()).isEqualTo(ErrorCode.DISK_FULL);
            world.runFor(Duration.ofMillis(100));
        }
        assertThat(full).allSatisfy(node -> assertThat(reasonsNotReady(node)).contains("The disk is full."));

        writer.write(orders, keyIn(0), "waits");
        pass(1);
        assertThat(writer.isDone()).isFalse();
        full.forEach(node -> node.host.disk().makeRoom());
        assertThat(await(writer::isDone)).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void readsOfThePresentTakeNoRoomOnFullDisks() {
        var groups = cluster.operator.groups();
        world.await(groups.checkpoints("team", "changes", Start.earliest()));
        cluster.nodes.forEach(node -> node.host.disk().fill(0));
        pass(2);
        List<Long> logEnds = new ArrayList<>();

        for (int poll = 0; poll < 20; poll++) {
            assertThat(readToEnd(reader(0)).changes).hasSize(20);
            assertThat(read(ReadOptions.feed("orders").from(Start.latest()).untilNow()))
                    .isEmpty();
            assertThat(world.await(groups.show("team")).streams().get(0).lag().changes())
                    .isEqualTo(20);
            logEnds.add(IntStream.range(0, 3)
                    .mapToLong(shard -> leaderOf(shard)
                            .node()
                            .shards()
                            .replicas()
                            .status(shard)
                            .lastIndex())
                    .sum());
        }

        assertThat(logEnds.subList(2, 20)).containsOnly(logEnds.get(1));
    }

    @Test
    void aFullLeaderThatIsCutOffDoesNotTellThePresent() {
        cluster.nodes.forEach(node -> node.host.disk().fill(0));
        pass(2);
        SimNode leader = leaderOf(0);
        cutFromPeers(leader);

        assertRefused(
                ErrorCode.NOT_LEADER,
                () -> world.await(SimCluster.shardOn(leader, 0).close(0)));
    }

    @Test
    void pagesWithoutAWaitGoOnAndMissNoLaterWrite() {
        cluster.nodes.forEach(node -> node.host.disk().fill(0));
        pass(2);
        var http = new TwoStreamWorker(this);
        String poll = "GET /v1/tables/orders/changes?wait=0s&from=";
        String cursor = "latest";

        for (int i = 0; i < 20; i++) {
            cursor = http.call(poll + cursor, "").required("cursor").asText();
        }
        assertThat(http.call(poll + cursor + "&until_now=true", "")
                        .required("finished")
                        .asBoolean())
                .isTrue();

        cluster.nodes.forEach(node -> node.host.disk().makeRoom());
        save(20, i -> "key" + i);
        assertThat(http.call(poll + cursor, "").required("changes")).hasSize(20);
    }

    private List<String> reasonsNotReady(SimNode node) {
        return world.await(node.node().monitor().readiness()).reasons();
    }

    /** Sends a batch as the client library would, which itself tries again for ever. */
    private ErrorCode answerToAWrite() {
        CompletableFuture<Ack> answer = new CompletableFuture<>();
        Dispatcher dispatcher = new Dispatcher();
        dispatcher.on(
                Written.class, (link, written) -> answer.complete(written.acks().get(0)));
        SimHost host = cluster.newHost("writer");
        Links links = new Links(host.loop(), host.network(), dispatcher, () -> Hello.of(0, LinkProtocol.CLIENT, ""));
        Bytes key = Bytes.utf8(keyIn(0));
        ByteWriter changes = new ByteWriter();
        changes.writeVarint(PartitionIds.of(orders.id(), orders.partitionOf(key)));
        ChangeFormat.write(changes, key, key, List.of());
        links.dial(node(0).address()).send(new Write(List.of(new Batch(0, 1, 0, 1, 0, changes.view(), false))));
        Failure failure = world.await(answer).failure();
        links.close();
        assertThat(failure).isNotNull();
        return failure.toException().code();
    }
}
