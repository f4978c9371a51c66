package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.Choice;
import braid.protocol.GroupProtocol.Join;
import braid.protocol.GroupProtocol.JoinedAfter;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Member;
import braid.protocol.GroupProtocol.Purpose;
import braid.protocol.GroupProtocol.Sync;
import braid.simulation.SimHttp;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a group and its workers when a restore takes back changes and checkpoints together. */
final class RestoredGroupsTest extends Story {
    private static final String GROUP = "team";
    private static final String READ = "GET /v1/feeds/changes/changes?wait=1s&group=team&worker=";
    private static final String COMMIT = "POST /v1/groups/team/checkpoints";

    private final List<String> processed = new ArrayList<>();
    private BraidClient client;

    @BeforeEach
    void startCluster() {
        start(3, 3, 20, 1);
        client = cluster.client(cluster.newHost("application"));
        put("kept");
    }

    /** The worker is not polled until the coordinator has heard it, so its readers' own refusal cannot come first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkerThatHasProcessedLostChangesIsToldAndLeavesTheBackupsCheckpoints(boolean hasCommitted) {
        GroupWorker worker = join();
        process(worker, "kept");
        world.await(worker.commit());
        List<SimDisk.Image> backup = backUp();
        put("lost");
        process(worker, "lost");
        if (hasCommitted) {
            world.await(worker.commit());
        }

        restore(backup);
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> {
            world.await(worker.commit());
            process(worker, "nothing");
        });
        world.await(worker.leave().handle((left, refusal) -> true));

        resume();
        put("new");
        process(join(), "new");
        assertThat(processed).containsExactly("kept", "lost", "new");
    }

    @Test
    void aWorkerThatHasProcessedNothingThatWasLostRepeatsNothingOnceResumed() {
        GroupWorker worker = join();
        process(worker, "kept");
        world.await(worker.commit());

        restore(backUp());
        put("new");
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> process(worker, "new"));
        resume();
        process(join(), "new");
        assertThat(processed).containsExactly("kept", "new");
    }

    @Test
    void anHttpWorkerIsToldOfARestoreButNotOfARestart() {
        SimHttp http = new SimHttp(cluster, "http-worker");
        String id = joinOver(http);
        List<SimDisk.Image> backup = backUp();
        assertThat(SimHttp.errorIn(call(http, READ + id, ""))).isNull();

        restore(backup);
        assertThat(SimHttp.errorIn(call(http, READ + id, ""))).isEqualTo(ErrorCode.CURSOR_UNSAFE);
        resume();
        assertThat(SimHttp.errorIn(call(http, READ + joinOver(http), ""))).isNull();
    }

    @Test
    void anHttpWorkerCannotCommitAPageOfTheLostHistory() {
        SimHttp http = new SimHttp(cluster, "http-worker");
        String read = READ + joinOver(http);
        String kept = call(http, read, "").required("commit").toString();
        List<SimDisk.Image> backup = backUp();
        assertThat(SimHttp.errorIn(call(http, COMMIT, kept))).isNull();
        put("lost");
        String lost = call(http, read, "").required("commit").toString();

        rollBack(backup);
        assertThat(SimHttp.errorIn(call(http, COMMIT, lost))).isEqualTo(ErrorCode.CURSOR_UNSAFE);
        assertThat(call(http, read, "").required("changes").toString()).contains("kept");
    }

    @Test
    void anHttpWorkerThatJoinedAfterTheSnapshotIsToldOfARollback() {
        SimHttp http = new SimHttp(cluster, "http-worker");
        world.await(client.groups().checkpoints(GROUP, "changes", Start.earliest()));
        List<SimDisk.Image> backup = backUp();
        String id = joinOver(http);

        rollBack(backup);
        put("new");
        assertThat(SimHttp.errorIn(call(http, READ + id, ""))).isEqualTo(ErrorCode.CURSOR_UNSAFE);
        assertThat(SimHttp.errorIn(call(http, READ + joinOver(http), ""))).isNull();
    }

    @Test
    void anHttpWorkerThatTimedOutInARestartIsOnlyFenced() {
        SimHttp http = new SimHttp(cluster, "http-worker");
        String id = joinOver(http);
        String page = call(http, READ + id, "").required("commit").toString();

        backUp();
        pass(60);
        assertThat(SimHttp.errorIn(call(http, COMMIT, page))).isEqualTo(ErrorCode.FENCED);
    }

    @Test
    void anHttpWorkerThatTimedOutInARollbackIsToldByItsCommit() {
        SimHttp http = new SimHttp(cluster, "http-worker");
        String id = joinOver(http);
        List<SimDisk.Image> backup = backUp();
        put("lost");
        String page = call(http, READ + id, "").required("commit").toString();

        rollBack(backup);
        call(http, "GET /v1/groups/team", "");
        pass(60);
        assertThat(SimHttp.errorIn(call(http, COMMIT, page))).isEqualTo(ErrorCode.CURSOR_UNSAFE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theConsumerOfAGroupThatTheBackupLacksIsToldOfTheLoss(boolean isNoticed) {
        SimHttp http = new SimHttp(cluster, "http-consumer");
        String read = "GET /v1/feeds/changes/changes?wait=1s&group=team";
        Cursor kept = lastCursorOfTheWholeFeed();
        List<SimDisk.Image> backup = backUp();
        put("lost");
        Cursor lost = Cursor.parse(call(http, read, "").required("cursor").asText());

        if (isNoticed) {
            restore(backup);
        } else {
            rollBack(backup);
        }
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> commit(lost));
        assertRefused(isNoticed ? ErrorCode.CURSOR_UNSAFE : ErrorCode.NOT_FOUND, () -> commit(kept));
        assertThat(SimHttp.errorIn(call(http, read + "&from=" + lost, ""))).isEqualTo(ErrorCode.CURSOR_UNSAFE);
        assertThat(SimHttp.errorIn(call(http, read + "&from=" + kept, ""))).isEqualTo(ErrorCode.NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCursorOfAStreamThatTheBackupLacksIsUnsafe(boolean isNoticed) {
        world.await(client.groups().checkpoints(GROUP, "changes", Start.earliest()));
        List<SimDisk.Image> backup = backUp();
        world.await(client.admin().resize("changes", 2));
        ReadOptions added = ReadOptions.feed("changes").streams(1).untilNow();
        Cursor lost = world.await(client.openReader(added.from(Start.latest())))
                .start()
                .get(0);

        if (isNoticed) {
            restore(backup);
        } else {
            rollBack(backup);
        }
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> read(added.from(Start.after(lost))));
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> commit(lost));
        assertRefused(ErrorCode.NOT_FOUND, () -> read(added.from(Start.earliest())));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIdleWorkerOfAGroupThatTheBackupLacksIsToldOfTheLoss(boolean isNoticed) {
        List<SimDisk.Image> backup = backUp();
        GroupWorker idle = join();

        if (isNoticed) {
            restore(backup);
        } else {
            rollBack(backup);
        }
        pass(10);

        assertRefused(ErrorCode.CURSOR_UNSAFE, idle::poll);
    }

    @Test
    void aWorkerThatWasFencedJustBeforeARestoreIsToldOfTheLoss() {
        List<SimDisk.Image> backup = backUp();
        SimHost host = cluster.newHost("fenced");
        GroupWorker fenced = world.await(
                cluster.client(host).joinAsync(GroupOptions.of(GROUP, "changes").startingAt(Start.earliest())));
        network.isolate(host.name());
        pass(30);
        boolean[] isJoining = {false};
        network.intercept((from, to, envelope, forward) -> {
            isJoining[0] |= envelope.message() instanceof Join;
            if (!(envelope.message() instanceof Join)) {
                forward.accept(envelope, 0);
            }
        });
        network.heal();
        await(() -> isJoining[0]);

        restore(backup);
        network.intercept(null);
        pass(30);

        assertRefused(ErrorCode.CURSOR_UNSAFE, fenced::poll);
    }

    @Test
    void aSeekTakesNoCursorOfTheLostHistory() {
        world.await(client.groups().checkpoints(GROUP, "changes", Start.earliest()));
        Cursor kept = lastCursorOfTheWholeFeed();
        List<SimDisk.Image> backup = backUp();
        put("lost");
        Cursor lost = lastCursorOfTheWholeFeed();
        restore(backup);
        put("new");

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> world.await(client.groups().seek(GROUP, Start.after(lost))));
        world.await(client.groups().seek(GROUP, Start.after(kept)));
        process(join(), "new");
        assertThat(processed).containsExactly("new");
    }

    /** The grant is the first write of the group's shard after the restore. */
    @Test
    void aGrantAfterARestoreHasAHigherEpochThanAllBefore() {
        world.await(client.groups().checkpoints(GROUP, "changes", Start.earliest()));
        long first = enter(1, 5_000);
        enter(2, 600_000);
        List<SimDisk.Image> backup = backUp();
        pass(10);
        leave(2);
        long lost = enter(3, 600_000);
        assertThat(lost).isGreaterThan(first);

        rollBack(backup);
        pass(10);
        Sync sync = new Sync(GROUP, 2, Purpose.COMMIT, 0, 0, List.of(), new JoinedAfter(0, 0));
        assertThat(world.await(client.call(sync)).grants().get(0).epoch()).isGreaterThan(lost);
    }

    /** Returns the epoch of the new member's grant, or 0. */
    private long enter(long id, int sessionMillis) {
        Member member = new Member(id, "worker", Choice.AUTOMATIC, sessionMillis);
        return world
                .await(client.groups()
                        .change(GROUP, ticket -> new Join(GROUP, changes.id(), Kind.CHECKPOINTS, member, null, ticket)))
                .grants()
                .stream()
                .mapToLong(grant -> grant.epoch())
                .sum();
    }

    private void leave(long id) {
        world.await(client.call(new Sync(GROUP, id, Purpose.LEAVE, 0, 0, List.of(), new JoinedAfter(0, 0))));
    }

    private void resume() {
        assertRefused(ErrorCode.CURSOR_UNSAFE, this::join);
        world.await(client.groups().resume(GROUP));
    }

    private void commit(Cursor done) {
        world.await(client.groups().commit(GROUP, "changes", List.of(done)));
    }

    private String joinOver(SimHttp http) {
        return call(http, "POST /v1/groups/team/workers", "{\"feed\":\"changes\"}")
                .required("worker")
                .asText();
    }

    private GroupWorker join() {
        return world.await(client.joinAsync(GroupOptions.of(GROUP, "changes").startingAt(Start.earliest())));
    }

    private void process(GroupWorker worker, String last) {
        await(() -> {
            for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
                batch.changes().forEach(change -> processed.add(change.valueText()));
            }
            return processed.contains(last);
        });
    }

    private void put(String value) {
        world.await(cluster.client(cluster.newHost("writer")).writer().put("orders", "key", value));
    }

    private Cursor lastCursorOfTheWholeFeed() {
        List<Change> all = read(ReadOptions.feed("changes").untilNow());
        return all.get(all.size() - 1).cursor();
    }

    private JsonNode call(SimHttp http, String request, String body) {
        CompletableFuture<JsonNode> answer = new CompletableFuture<>();
        http.call(request, body, answer::complete);
        return world.await(answer);
    }

    /** Restores in the way that no node notices. */
    private void rollBack(List<SimDisk.Image> backup) {
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(node -> node.host.disk().restore(backup.get(node.id())));
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
    }

    private void restore(List<SimDisk.Image> backup) {
        restore(backup, Duration.ZERO);
    }
}
