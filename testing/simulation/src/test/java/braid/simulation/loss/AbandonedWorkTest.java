package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.Sync;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Finding;
import braid.simulation.SimHttp;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers drop out of a group of shard 0 without a last commit, and shard 1 is recovered by force. */
final class AbandonedWorkTest extends Story {
    private final TwoStreamWorker http = new TwoStreamWorker(this);
    private final List<String> processed = new ArrayList<>();
    private SimHost machine;

    @Test
    void anHttpWorkerThatJoinedAnewBeforeTheRecoveryIsToldOfItsLostPageUntilItIsResumed() {
        assertThat(SimHttp.errorIn(http.commit(http.readBeforeAnOutage(true)))).isEqualTo(ErrorCode.FENCED);
        String read = http.join("1h") + "&until_now=true";
        http.recover();

        assertThat(SimHttp.errorIn(http.call(read, ""))).isEqualTo(ErrorCode.CURSOR_UNSAFE);
        leaderOf(0).restart();
        pass(5);
        JsonNode refusal = http.call("POST /v1/groups/" + http.group + "/workers", "{\"feed\": \"changes\"}");
        assertThat(SimHttp.errorIn(refusal)).isEqualTo(ErrorCode.CURSOR_UNSAFE);
        assertThat(world.await(cluster.operator.call(new Diagnose())).findings())
                .map(Finding::ailment)
                .contains(Ailment.GROUP_UNSAFE);

        world.await(cluster.operator.groups().resume(http.group));
        assertThat(http.call(http.join("1h") + "&until_now=true", "").required("changes"))
                .map(change -> change.required("value").asText())
                .containsExactly("kept");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupStopsWhoseHttpWorkerLeftOrWouldAskAgainWithALostPageInHand(boolean leaves) {
        start(6, 2, 20, 2);
        String join = http.join("1h");
        SimNode survivor = http.writeWhatWillBeLost();
        assertThat(http.call(join + "&until_now=true", "").required("changes")).hasSize(1);
        if (leaves) {
            http.call("DELETE /v1/groups/" + http.group + "/workers?" + join.substring(join.indexOf("worker=")), "");
        }
        http.loseAllBut(survivor);
        http.recover();
        http.put(1, "newer");

        assertThat(SimHttp.errorIn(http.call(join + "&until_now=true", ""))).isEqualTo(ErrorCode.CURSOR_UNSAFE);
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> join(options(2)));
    }

    /** Its cursors cannot be checked for longer than its session. */
    @Test
    void aWorkerKeepsItsStreamsUntilItsCursorsAreCheckedAfterARollback() {
        start(6, 2, 20, 2);
        GroupWorker worker = join(GroupOptions.of(http.group, "changes")
                .startingAt(Start.earliest())
                .sessionTimeout(Duration.ofSeconds(2)));
        var backup = backUp();
        http.put(1, "lost");
        process(worker, "lost");
        List<SimNode> late = cluster.replicasOf(1);
        rollBack(backup);
        late.forEach(node -> node.host.crash());
        GroupWorker successor = join(options(2));
        pass(10);
        poll(successor);

        assertThat(successor.streams()).isEmpty();
        late.forEach(SimNode::restart);
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> process(worker, "newer"));
    }

    @Test
    void aStreamOfAResizeThatWasRolledBackIsRefusedAsLostThoughItWasNeverRead() {
        start(3, 2, 20, 2);
        var backup = backUp();
        world.await(cluster.operator.admin().resize("changes", 4));
        GroupWorker worker = join(options(3_600).streams(3));
        network.intercept((from, to, envelope, wire) -> {
            if (!(envelope.message() instanceof Sync)) {
                wire.accept(envelope, 0);
            }
        });
        rollBack(backup);

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> process(worker, "newer"));
    }

    /** The session ends before the recovery, or after it. */
    @ParameterizedTest
    @ValueSource(ints = {2, 20})
    void theSuccessorOfACrashedWorkerIsTold(int sessionSeconds) {
        start(6, 2, 20, 2);
        GroupWorker worker = join(options(sessionSeconds));
        SimNode survivor = processWhatWillBeLost(worker);
        machine.crash();
        http.loseAllBut(survivor);
        GroupWorker successor = join(options(2));

        assertToldBeforeANewerChange(successor);
    }

    @Test
    void aSuccessorThatHasChosenACrashedWorkersStreamsIsTold() {
        start(6, 2, 20, 2);
        SimNode survivor = processWhatWillBeLost(join(options(20)));
        machine.crash();
        http.loseAllBut(survivor);

        assertToldBeforeANewerChange(join(options(2).share(0, 1)));
    }

    @Test
    void theSuccessorOfAWorkerThatClosedWithABatchInHandIsTold() {
        start(6, 2, 20, 2);
        GroupWorker worker = join(options(2));
        http.loseAllBut(processWhatWillBeLost(worker));
        world.await(worker.leave());

        assertToldBeforeANewerChange(join(options(2)));
    }

    /** The refusal of a leave is only logged. */
    @Test
    void theSuccessorOfAWorkerThatClosedJustAfterARestoreIsTold() {
        start(3, 2, 20, 2);
        GroupWorker worker = join(GroupOptions.of(http.group, "changes").startingAt(Start.earliest()));
        var backup = backUp();
        http.put(1, "lost");
        process(worker, "lost");
        restore(backup, Duration.ZERO);
        world.await(worker.leave().handle((left, refusal) -> true));
        http.put(1, "newer");

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> process(join(options(2)), "newer"));
    }

    @Test
    void aCrashBeforeTheLostChangesWereWrittenStopsNobody() {
        start(6, 2, 20, 2);
        GroupWorker worker = join(options(2));
        http.put(1, "kept");
        process(worker, "kept");
        machine.crash();
        pass(5);
        http.loseAllBut(http.writeWhatWillBeLost());
        http.recover();

        assertTheGroupGoesOn();
    }

    /** After a restart, a replica does not know that its last entry was committed. */
    @Test
    void anEarlierCrashStopsNobodyIfTheShardWasIdleSinceAndItsSurvivorHasRestarted() {
        start(6, 2, 20, 2);
        join(options(2));
        machine.crash();
        pass(10);
        SimNode survivor = followerOf(1);
        http.loseAllBut(survivor);
        survivor.host.crash();
        survivor.restart();
        pass(5);
        http.recover();

        assertTheGroupGoesOn();
    }

    @Test
    void aWorkerThatLeftDuringTheOutageWithAllDoneStopsNobody() {
        start(6, 2, 20, 2);
        GroupWorker worker = join(GroupOptions.of(http.group, "changes").startingAt(Start.earliest()));
        http.put(1, "kept");
        process(worker, "kept");
        pass(1);
        http.loseAllBut(followerOf(1));
        world.await(worker.leave());
        http.recover();

        assertTheGroupGoesOn();
    }

    @Test
    void theCrashOfAnIdleWorkerThatHadOutlivedTheRecoveryStopsNobody() {
        start(6, 2, 20, 2);
        GroupWorker worker = join(options(2));
        worker.onReady(() -> poll(worker));
        pass(1);
        http.loseAllBut(followerOf(1));
        http.recover();
        pass(10);
        machine.crash();
        leaderOf(0).restart();
        pass(10);

        assertTheGroupGoesOn();
    }

    @Test
    void aWorkerWhoseSessionEndsAfterItsGroupWasResumedStopsNobody() {
        start(6, 2, 20, 2);
        String group = LostGroupsTest.groupIn(1, "team");
        String join = "POST /v1/groups/" + group + "/workers";
        String body = "{\"feed\": \"changes\", \"session\": \"40s\"}";
        String read = "GET /v1/feeds/changes/changes?until_now=true&group=" + group + "&worker=";
        String first = http.call(join, body).required("worker").asText();
        pass(1);
        http.loseAllBut(followerOf(1));
        http.recover();

        CompletableFuture<JsonNode> refusal = new CompletableFuture<>();
        new SimHttp(cluster, "worker").call(read + first, "", refusal::complete);
        assertThat(SimHttp.errorIn(world.await(refusal))).isEqualTo(ErrorCode.CURSOR_UNSAFE);
        world.await(cluster.operator.groups().resume(group));
        pass(45);
        String second = http.call(join, body).required("worker").asText();
        assertThat(http.call(read + second, "").required("finished").asBoolean())
                .isTrue();
    }

    private void assertToldBeforeANewerChange(GroupWorker successor) {
        poll(successor);
        http.recover();
        http.put(1, "newer");

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> process(successor, "newer"));
        assertThat(processed).doesNotContain("newer");
    }

    private void rollBack(List<SimDisk.Image> backup) {
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(node -> node.host.disk().restore(backup.get(node.id())));
        cluster.nodes.forEach(SimNode::restart);
    }

    private void assertTheGroupGoesOn() {
        http.put(1, "newer");
        process(join(options(2)), "newer");
        assertThat(processed).doesNotContain("lost");
    }

    private SimNode processWhatWillBeLost(GroupWorker worker) {
        SimNode survivor = http.writeWhatWillBeLost();
        process(worker, "lost");
        return survivor;
    }

    /** Such a worker never says that a change is done. */
    private GroupOptions options(int sessionSeconds) {
        return GroupOptions.of(http.group, "changes")
                .startingAt(Start.earliest())
                .manualProgress()
                .sessionTimeout(Duration.ofSeconds(sessionSeconds));
    }

    private GroupWorker join(GroupOptions options) {
        machine = cluster.newHost("worker");
        return world.await(cluster.client(machine).joinAsync(options));
    }

    private void process(GroupWorker worker, String value) {
        await(() -> {
            poll(worker);
            return processed.contains(value);
        });
    }

    private void poll(GroupWorker worker) {
        for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
            batch.forEach(change -> processed.add(change.valueText()));
        }
    }
}
