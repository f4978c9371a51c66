package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Position;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimHttp;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import braid.simulation.http.HttpCutTest;
import braid.testing.SimHost;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups whose own record cannot show that they were given nothing which a restore or a recovery has lost. */
final class StoppedGroupsTest extends Story {
    private final TwoStreamWorker http = new TwoStreamWorker(this);
    private final String inShardOne = LostGroupsTest.groupIn(1, "team");
    private final List<String> processed = new ArrayList<>();
    private SimHost machine;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkerCameAndWentAfterTheBackup(boolean backupHasTheGroup) {
        start(3, 2, 20, 2);
        if (backupHasTheGroup) {
            world.await(join(inShardOne).leave());
        }
        var backup = backUp();
        http.put(1, "lost");
        process(join(inShardOne), "lost");
        machine.crash();
        restore(backup, Duration.ZERO);

        assertStoppedUntilResumed(inShardOne);
    }

    @Test
    void aWorkerCameAndWentAfterTheSafePointOfItsGroupsShard() {
        start(6, 2, 20, 2);
        world.await(join(inShardOne).leave());
        world.await(join(http.group).leave());
        SimNode survivor = http.writeWhatWillBeLost();
        process(join(inShardOne), "lost");
        machine.crash();
        http.loseAllBut(survivor);
        http.recover();

        assertStoppedUntilResumed(inShardOne);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "&stream=1"})
    void aReaderThatIsNoWorkerCrashedBeforeItsCommit(String stream) {
        start(6, 2, 20, 2);
        String read = "GET /v1/feeds/changes/changes?until_now=true&group=" + http.group + stream;
        SimNode survivor = http.writeWhatWillBeLost();
        assertThat(valuesIn(http.call(read, ""))).containsExactly("lost");
        http.loseAllBut(survivor);
        http.recover();
        http.put(1, "newer");

        assertThat(SimHttp.errorIn(http.call(read, ""))).isEqualTo(ErrorCode.CURSOR_UNSAFE);
        resume(http.group);
        assertThat(valuesIn(http.call(read, ""))).containsExactly("newer");
    }

    @Test
    void itsSuccessorWasAlreadyWaitingForAPage() {
        start(6, 2, 20, 2);
        String read = "GET /v1/feeds/changes/changes?wait=30s&stream=1&group=" + http.group;
        SimNode survivor = http.writeWhatWillBeLost();
        assertThat(valuesIn(http.call(read, ""))).containsExactly("lost");
        http.loseAllBut(survivor);
        StringBuilder answer = HttpCutTest.ask(cluster, 0, read, "");
        pass(1);
        http.recover();
        http.put(1, "newer");

        await(() -> answer.toString().contains("}\n"));
        assertThat(answer).contains("CURSOR_UNSAFE").doesNotContain("newer");
    }

    /** To the cluster, one of the two survivors may be an old disk. */
    @ExpectedToFail
    void groupsGoOnAfterARecoveryThatLostNothing() {
        start(6, 2, 20, 2);
        String read = "GET /v1/feeds/changes/changes?until_now=true&group=" + http.group;
        http.put(1, "kept");
        http.call(read, "");
        process(join(inShardOne), "kept");
        machine.crash();
        List<SimNode> replicas = cluster.replicasOf(1);
        replicas.forEach(node -> node.host.crash());
        replicas.subList(0, 2).forEach(SimNode::restart);
        pass(5);
        http.recover();
        http.put(1, "newer");

        assertThat(stopped().contains(http.group)).isEqualTo(stopped().contains(inShardOne));
        assertThat(stopped()).as(ExpectedToFail.SYMPTOM).isEmpty();
    }

    /** Stream 1 gives everything to stream 0, which has no change of its own to lose. */
    @Test
    void aHandOffIsNotPassedOnTheWordOfALostHistory() {
        start(6, 2, 20, 2);
        GroupWorker worker = join(http.group);
        SimNode survivor = http.writeWhatWillBeLost();
        long handOff = world.await(cluster.operator
                        .admin()
                        .resize("changes", 1)
                        .thenCompose(done -> cluster.operator.describe("changes")))
                .layout()
                .since();
        worker.onReady(() -> poll(worker));
        pass(2);
        world.await(worker.leave());
        Cursor taker = cursorJustPast(handOff);
        http.loseAllBut(survivor);
        http.recover();
        http.put(1, "newer");

        assertThat(processed).containsExactly("lost");
        assertRefused(
                ErrorCode.CURSOR_UNSAFE,
                () -> read(ReadOptions.feed("changes").from(Start.after(taker)).untilNow()));
        assertThat(stopped()).containsExactly(http.group);
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> resume(http.group));
    }

    private Cursor cursorJustPast(long handOff) {
        Reader reader = world.await(cluster.operator.openReader(
                ReadOptions.feed("changes").streams(0).from(Start.earliest())));
        List<Cursor> found = new ArrayList<>();
        await(() -> {
            for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                if (batch.handOff() != null) {
                    reader.pass(0);
                } else if (batch.cursor().position().equals(Position.passed(handOff))) {
                    found.add(batch.cursor());
                }
            }
            return !found.isEmpty();
        });
        reader.close();
        return found.get(0);
    }

    private void assertStoppedUntilResumed(String group) {
        http.put(1, "newer");
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> join(group));
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> join(group));
        assertThat(stopped()).containsExactly(group);

        resume(group);
        process(join(group), "newer");
        assertThat(processed).containsExactly("lost", "newer");
    }

    private void resume(String group) {
        world.await(cluster.operator.groups().resume(group));
    }

    private List<String> stopped() {
        return world.await(cluster.operator.groups().list()).stream()
                .filter(GroupSummary::stopped)
                .map(GroupSummary::name)
                .toList();
    }

    private static List<String> valuesIn(JsonNode page) {
        return page.required("changes")
                .valueStream()
                .map(change -> change.required("value").asText())
                .toList();
    }

    private GroupWorker join(String group) {
        machine = cluster.newHost("worker");
        return world.await(cluster.client(machine)
                .joinAsync(GroupOptions.of(group, "changes").startingAt(Start.earliest())));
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
