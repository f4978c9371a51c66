package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.Groups;
import braid.client.Start;
import braid.group.GroupRouter;
import braid.link.Request;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.Advance;
import braid.protocol.GroupProtocol.DropGroup;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.Join;
import braid.protocol.GroupProtocol.SeekGroup;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.shard.Registers.Put;
import braid.simulation.SimCluster;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.SimSocket;
import braid.simulation.Story;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that is held up somewhere must not undo what was done to a group once its sender had gone on. */
final class LateGroupRequestsTest extends Story {
    private static final String GROUP = "billing";
    private static final int CHANGES = 20;

    private final List<Request<?>> sent = new ArrayList<>();
    private Groups groups;
    private SimKafkaClient kafka;
    private int coordinator;

    @BeforeEach
    void startCluster() {
        start(3, 3, 30, 1);
        save(CHANGES, i -> "key" + i);
        groups = cluster.operator.groups();
        kafka = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        var find = new FindCoordinatorRequestData().setKey(GROUP);
        coordinator = world.await(kafka.call(SimNode.kafkaAddressOf(0), find, 3, FindCoordinatorResponseData.class))
                .nodeId();
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof Request<?> request) {
                sent.add(request);
            }
            wire.accept(envelope, 0L);
        });
    }

    @Test
    void aLateDropLeavesTheNewGroupOfThatName() {
        make();
        world.await(groups.drop(GROUP));
        make();

        repeatAll(DropGroup.class);
        assertThat(lag()).isEqualTo(CHANGES);
    }

    @Test
    void aDropThatIsSentTwiceSucceeds() {
        make();
        BraidClient other = cluster.client(cluster.newHost("first-copy"));
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof DropGroup drop && !drop.preview()) {
                network.intercept(null);
                var unused = other.call(drop);
                wire.accept(envelope, 200_000);
            } else {
                wire.accept(envelope, 0);
            }
        });

        assertThat(world.await(groups.drop(GROUP)).group().name()).isEqualTo(GROUP);
        assertRefused(ErrorCode.NOT_FOUND, () -> world.await(groups.drop(GROUP)));
    }

    @Test
    void aLateSeekDoesNotUndoALaterOne() {
        make();
        world.await(groups.seek(GROUP, Start.latest()));
        List<Request<?>> first = all(SeekGroup.class);
        world.await(groups.seek(GROUP, Start.earliest()));

        first.forEach(this::repeat);
        assertThat(lag()).isEqualTo(CHANGES);
    }

    @Test
    void aSeekWhoseAnswerWasLostSucceedsWhenItIsRepeated() {
        make();
        world.await(groups.seek(GROUP, Start.latest()));

        world.await(cluster.operator.call(all(SeekGroup.class).get(0)));
        assertThat(lag()).isZero();
    }

    /** The coordinator writes once more after such a leave, to note where the unfinished work ends. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupCanBeMovedOrDroppedJustAfterAWorkerHasLeftWithABatchInHand(boolean drops) {
        var worker = world.await(
                cluster.operator.joinAsync(GroupOptions.of(GROUP, "changes").startingAt(Start.earliest())));
        await(() -> {
            var batch = worker.poll();
            return batch != null && !batch.isEmpty();
        });
        world.await(worker.leave());
        GroupTicket ticket = world.await(cluster.operator.call(new GetGroupTicket(GROUP)));
        world.await(groups.previewSeek(GROUP, Start.latest()));
        pass(2);
        assertThat(world.await(cluster.operator.call(new GetGroupTicket(GROUP))).revision())
                .isGreaterThan(ticket.revision());

        SeekGroup planned = (SeekGroup) all(SeekGroup.class).get(0);
        world.await(cluster.operator.call(
                drops
                        ? new DropGroup(GROUP, false, ticket)
                        : new SeekGroup(
                                GROUP,
                                planned.feedIdentity(),
                                planned.all(),
                                List.of(),
                                List.of(),
                                List.of(),
                                false,
                                ticket)));

        assertThat(drops ? world.await(groups.list()).size() : lag()).isZero();
    }

    @Test
    void aLateCommitDoesNotUndoARewind() {
        make();
        world.await(groups.commit(GROUP, "changes", end()));
        world.await(groups.seek(GROUP, Start.earliest()));

        repeatAll(Advance.class);
        assertThat(lag()).isEqualTo(CHANGES);
    }

    /** The rewind is in the leader's log, and is committed only after the commit has reached the group's next coordinator. */
    @Test
    void aRewindThatOutlastsACalledOffHandoverDoesNotUndoACommit() {
        make();
        int id = GroupRouter.shardOf(GROUP, 3);
        SimNode leader = leaderOf(id);
        int successor = followerOf(id).id();
        var shard = SimCluster.shardOn(leader, id);
        var rewound = shard.registers().get("group/" + GROUP);
        List<Cursor> end = end();
        world.await(groups.commit(GROUP, "changes", end));
        Request<?> commit = all(Advance.class).get(all(Advance.class).size() - 1);
        pass(1);

        cluster.nodes.forEach(node -> node.host.disk().setStalled(true));
        leader.node().shards().replicas().transferLeadership(id, successor);
        var rewind = shard.update(List.of(new Put(rewound.key(), Put.ANY, rewound.value())));
        world.runUntil(
                () -> rewind.isCompletedExceptionally() && shard.replica().isLeader());
        var acknowledged = cluster.operator.call(commit).handle((answer, refusal) -> refusal == null);
        world.runFor(20_000);
        cluster.nodes.forEach(node -> node.host.disk().setStalled(false));
        if (!world.await(acknowledged)) {
            world.await(groups.commit(GROUP, "changes", end));
        }

        assertThat(lag()).isZero();
    }

    @Test
    void aLateJoinBringsBackNeitherItsMemberNorItsGroup() {
        world.await(world.await(cluster.operator.joinAsync(
                        GroupOptions.of(GROUP, "changes").startingAt(Start.latest())))
                .leave());
        repeatAll(Join.class);
        assertThat(world.await(groups.show(GROUP)).group().workers()).isEmpty();

        world.await(groups.drop(GROUP));
        repeatAll(Join.class);
        assertThat(world.await(groups.list())).isEmpty();
    }

    @Test
    void lateWritesOfADroppedKafkaGroupNeitherBringItBackNorMoveItsSuccessor() {
        world.await(commit(5));
        world.await(commit(CHANGES));
        List<Request<?>> old = all(WriteKafkaGroup.class);
        world.await(groups.drop(GROUP));
        old.forEach(this::repeat);
        assertThat(world.await(groups.list())).isEmpty();

        world.await(commit(0));
        old.forEach(this::repeat);
        assertThat(lag()).isEqualTo(CHANGES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatWakesChangesNoGroupForAKafkaClientThatHasGone(boolean deletes) {
        world.await(commit(5));
        node(coordinator).host.pause();
        var delete = new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP));
        var unused = deletes
                ? kafka.call(SimNode.kafkaAddressOf(coordinator), delete, 2, DeleteGroupsResponseData.class)
                : commit(CHANGES);
        world.runFor(100_000);
        kafka.close();

        rewindAndResume(coordinator);
    }

    @Test
    void aNodeThatWakesCommitsNothingForAnHttpClientThatHasGone() {
        make();
        String body = "{\"feed\": \"changes\", \"cursor\": \"%s\"}".formatted(end().get(0));
        SimSocket socket = SimSocket.dial(cluster.newHost("client"), SimNode.httpAddressOf(2), bytes -> {}, why -> {});
        pass(1);
        node(2).host.pause();
        socket.send(
                Bytes.utf8("POST /v1/groups/%s/checkpoints HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(GROUP, body.length(), body)));
        world.runFor(100_000);
        socket.close();

        rewindAndResume(2);
    }

    /** The pause is too short for the node to send all its clients away. */
    private void rewindAndResume(int paused) {
        CompletableFuture<?> rewind = groups.seek(GROUP, Start.earliest());
        pass(1);
        node(paused).host.resume();
        world.await(rewind);
        pass(3);
        assertThat(lag()).isEqualTo(CHANGES);
    }

    private CompletableFuture<Void> commit(long offset) {
        var request = new OffsetCommitRequestData()
                .setGroupId(GROUP)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName("changes")
                        .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset)))));
        return kafka.call(SimNode.kafkaAddressOf(coordinator), request, 8, OffsetCommitResponseData.class)
                .thenAccept(reply -> assertThat(
                                reply.topics().get(0).partitions().get(0).errorCode())
                        .isZero());
    }

    private void make() {
        world.await(groups.checkpoints(GROUP, "changes", Start.earliest()));
    }

    private List<Cursor> end() {
        return world.await(groups.checkpoints("other", "changes", Start.latest()));
    }

    private long lag() {
        return world.await(groups.show(GROUP)).streams().get(0).lag().changes();
    }

    private List<Request<?>> all(Class<?> type) {
        List<Request<?>> copies = sent.stream().filter(type::isInstance).toList();
        assertThat(copies).isNotEmpty();
        return copies;
    }

    private void repeatAll(Class<?> type) {
        all(type).forEach(this::repeat);
    }

    private void repeat(Request<?> request) {
        world.await(cluster.operator.call(request).handle((answer, refusal) -> true));
    }
}
