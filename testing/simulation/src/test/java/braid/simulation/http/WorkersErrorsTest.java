package braid.simulation.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.Admin;
import braid.client.Batch;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.group.CoordinatorProtocol.FindExpired;
import braid.group.CoordinatorProtocol.ReadTrimmed;
import braid.model.ErrorCode;
import braid.simulation.ExpectedToFail;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimHttp;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import braid.simulation.check.Write;
import braid.simulation.loss.LostGroupsTest;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an HTTP worker is told about shard 1, while its group, its node and its other stream are those of shard 0. */
final class WorkersErrorsTest extends Story {
    private final TwoStreamWorker worker = new TwoStreamWorker(this);

    @ParameterizedTest
    @CsvSource({"1000, 15", "1000, 60"})
    void theFirstPageWithRoomHasTheExpiryOfAStreamThatIsSlower(int limit, int delayMillis) {
        assertThat(SimHttp.errorIn(worker.readBesideAnExpiry(limit, delayMillis)))
                .isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 30})
    void aPageThatIsFullAtOnceHasTheExpiryOfAStreamThatIsSlower(int delayMillis) {
        assertThat(SimHttp.errorIn(worker.readBesideAnExpiry(1, delayMillis))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @ExpectedToFail
    void anExpiryComesBeforeOtherStreamsPagesThoughItsShardSeemsToBeDown() {
        assertThat(SimHttp.errorIn(worker.readBesideAnExpiry(1, 110)))
                .as(ExpectedToFail.SYMPTOM)
                .isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    /** The stream's own refusal comes after each page is full, or after it has been sent. */
    @ParameterizedTest
    @CsvSource({"1, 15", "1000, 60", "1, 110", "1000, 110"})
    void anotherStreamsChangesDoNotHideAnExpiry(int limit, int delayMillis) {
        String read = worker.joinBeforeAnExpiry() + "&limit=" + limit;
        cluster.replicasOf(1).forEach(node -> network.delay(node.name(), Duration.ofMillis(delayMillis)));

        assertExpiryIsToldWithinTwoSeconds(read);
    }

    /** Changes that are much newer than the other stream's checkpoint make each page ask which stream is hindmost. */
    @ParameterizedTest
    @CsvSource({"2, 0, false", "3, 0, false", "2, 10, false", "3, 10, false", "2, 10, true", "3, 10, true"})
    void anOutageDelaysNoPageOfOtherStreams(int nodesDown, int secondsLater, boolean untilNow) {
        start(6, 2, 20, 2);
        String read = worker.join("1h") + "&limit=1&until_now=" + untilNow;
        save(keyIn(1));
        take(read, 1);
        List<SimNode> down = cluster.replicasOf(1).subList(0, nodesDown);
        down.forEach(node -> node.host.crash());
        pass(secondsLater);
        save(60, i -> keyIn(0));

        assertThat(take(read, 30)).as("slow pages").isZero();
        pass(20);
        assertThat(take(read, 30)).as("slow pages").isZero();

        down.forEach(SimNode::restart);
        awaitHealth();
        save(keyIn(1));
        take(read, 1);
    }

    @Test
    void anOutageDelaysNoPageOfOtherStreamsIfTheBacklogSpansResizes() {
        start(6, 2, 200, 8);
        String read = worker.join("1h") + "&limit=1";
        String twin = LostGroupsTest.groupIn(0, "java");
        world.await(cluster.operator.groups().checkpoints(twin, "changes", Start.earliest()));
        save(200, i -> "key" + i);
        for (int streams : List.of(5, 3)) {
            world.await(cluster.operator.admin().resize("changes", streams));
            save(200, i -> "key" + i);
            pass(6);
        }
        cluster.replicasOf(1).subList(0, 2).forEach(node -> node.host.crash());
        pass(3);

        List<Change> readable = new ArrayList<>();
        GroupWorker java = world.await(cluster.operator.joinAsync(GroupOptions.of(twin, "changes")));
        java.onReady(() -> {
            for (Batch batch = java.poll(); batch != null; batch = java.poll()) {
                readable.addAll(batch.changes());
            }
        });
        pass(3);
        assertThat(readable).hasSizeGreaterThan(50);

        for (int got = 0, pages = 0; got < readable.size(); pages++) {
            long began = world.nowMicros();
            JsonNode page = worker.call(read, "");
            assertThat(world.nowMicros() - began).isLessThan(200_000);
            assertThat(pages).as("pages, of which those at hand-offs are empty").isLessThan(readable.size() + 20);
            got += page.required("changes").size();
            assertThat(SimHttp.errorIn(worker.commit(page))).isNull();
        }
    }

    @Test
    void anOutageDelaysNoPageOfOtherStreamsIfTheCatalogIsDownToo() {
        start(6, 2, 20, 2);
        TwoStreamWorker other = new TwoStreamWorker(this, 1);
        String read = other.join("1h") + "&limit=1";
        save(10, i -> keyIn(1));
        cluster.replicasOf(0).subList(0, 2).forEach(node -> node.host.crash());
        pass(3);

        assertThat(take(other, read, 10)).as("slow pages").isZero();
    }

    @Test
    void theExpiryOfAStreamThatWasDownIsToldOnceItAnswers() {
        String read = worker.joinBeforeAnExpiry() + "&limit=1";
        List<SimNode> down = cluster.replicasOf(1);
        down.forEach(node -> node.host.crash());
        save(2, i -> keyIn(0));
        take(read, 1);
        down.forEach(SimNode::restart);
        awaitHealth();
        pass(1);
        down.forEach(node -> network.delay(node.name(), Duration.ofMillis(15)));

        assertThat(SimHttp.errorIn(worker.call(read, ""))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
        assertExpiryIsToldWithinTwoSeconds(read);
    }

    /** Here the group is in shard 1, so that its coordinator outlives the catalog's nodes. */
    @Test
    void aRecoveryOfTheCatalogDoesNotHideAnExpiryThatWasFoundBeforeIt() {
        start(new Plan(6, 2, keeping(Duration.ofSeconds(10)), SMALL), 20, 2);
        TwoStreamWorker other = new TwoStreamWorker(this, 1);
        String read = other.join("1h") + "&limit=1";
        save(keyIn(0));
        pass(25);
        Admin admin = cluster.operator.admin();
        world.await(admin.changeSettings(world.await(admin.previewSettings(Duration.ofHours(1), null, null))));
        pass(2);
        assertThat(SimHttp.errorIn(other.call(read, ""))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
        cluster.nodes.subList(1, 3).forEach(node -> node.host.crash());
        pass(4);
        world.await(ForcedRecovery.ofShard(admin, Catalog.SHARD));
        cluster.nodes.forEach(SimNode::startIfDown);
        awaitHealth();
        other.put(1, "newer");
        cluster.replicasOf(0).forEach(node -> network.delay(node.name(), Duration.ofMillis(15)));

        assertThat(SimHttp.errorIn(other.call(read, ""))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void aHandOffDoesNotHideTheExpiryOfWhatFollowsIt() {
        start(new Plan(6, 2, keeping(Duration.ofSeconds(10)), SMALL), 20, 4);
        String read = worker.join("1h");
        world.await(move(keyOfStream(2), 3));
        pass(1);
        assertThat(SimHttp.errorIn(worker.commit(worker.call(read, "")))).isNull();
        Write doomed = save(keyOfStream(3));
        pass(10);
        await(() ->
                readToEnd(reader().afterStamp(doomed.position().stamp() - 1)).failure() != null);
        pass(10);
        save(keyIn(0));
        cluster.replicasOf(1).forEach(node -> network.delay(node.name(), Duration.ofMillis(15)));

        assertExpiryIsToldWithinTwoSeconds(read + "&limit=1");
    }

    @Test
    void aStreamThatIsDownKeepsNoOtherFromAFullPage() {
        start(6, 2, 20, 2);
        String read = worker.join("1h") + "&limit=1";
        save(2, i -> keyIn(0));
        cluster.replicasOf(1).forEach(node -> node.host.crash());

        JsonNode first = worker.call(read, "");
        assertThat(SimHttp.errorIn(worker.commit(first))).isNull();
        assertThat(first.required("changes")).hasSize(1);
        assertThat(worker.call(read, "").required("changes")).hasSize(1).isNotEqualTo(first.required("changes"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkerWhoseSessionHasEndedIsToldIfItsPageWasLost(boolean isLost) {
        JsonNode page = worker.readBeforeAnOutage(isLost);
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), 1));
        pass(1);

        assertThat(SimHttp.errorIn(worker.commit(page))).isEqualTo(isLost ? ErrorCode.CURSOR_UNSAFE : ErrorCode.FENCED);
    }

    @Test
    void aLostCheckpointIsToldBeforeANewerChangeOfAnotherStream() {
        start(6, 2, 20, 2);
        String read = worker.join("1h") + "&limit=1";
        SimNode survivor = worker.writeWhatWillBeLost();
        assertThat(SimHttp.errorIn(worker.commit(worker.call(read, "")))).isNull();
        worker.loseAllBut(survivor);
        worker.recover();
        worker.put(0, "newer");
        cluster.nodes.subList(1, 6).forEach(node -> network.delay(node.name(), Duration.ofMillis(110)));

        assertThat(SimHttp.errorIn(worker.call(read, ""))).isEqualTo(ErrorCode.CURSOR_UNSAFE);
    }

    @Test
    void thousandsOfStreamsAreCheckedInAFewMessagesAndOnlyWhileAWorkerReads() {
        start(new Plan(6, 2, keeping(Duration.ofSeconds(10)), SMALL), 4_000, 2_000);
        Write trimmed = save(keyIn(1));
        pass(10);
        await(() ->
                readToEnd(reader().afterStamp(trimmed.position().stamp() - 1)).failure() != null);
        pass(10);
        String read = worker.join("1h") + "&wait=1s";
        List<Object> questions = new ArrayList<>();
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof ReadTrimmed || envelope.message() instanceof FindExpired) {
                questions.add(envelope.message());
            }
            wire.accept(envelope, 0);
        });

        for (int page = 0; page < 3; page++) {
            assertThat(SimHttp.errorIn(worker.call(read, ""))).isNull();
        }
        assertThat(questions)
                .hasSizeLessThanOrEqualTo(3 * 2 + 1)
                .filteredOn(FindExpired.class::isInstance)
                .hasSize(1);

        questions.clear();
        pass(20);
        assertThat(questions).isEmpty();
    }

    /** The other stream has a change for every page. Once the error has come, no page may follow. */
    private void assertExpiryIsToldWithinTwoSeconds(String read) {
        startLoad(i -> keyIn(0));
        pass(2);
        long deadline = world.nowMicros() + 2_000_000;
        JsonNode page;
        do {
            page = worker.call(read, "");
            assertThat(world.nowMicros()).isLessThan(deadline);
        } while (page.has("commit") && SimHttp.errorIn(worker.commit(page)) == null);

        assertThat(SimHttp.errorIn(page)).isEqualTo(ErrorCode.CURSOR_EXPIRED);
        world.runFor(deadline - world.nowMicros());
        assertThat(SimHttp.errorIn(worker.call(read, ""))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
        stopLoad();
    }

    /** Reads and commits pages of one change each, and returns how many took over 200 ms. */
    private int take(String read, int pages) {
        return take(worker, read, pages);
    }

    private int take(TwoStreamWorker worker, String read, int pages) {
        int slow = 0;
        for (int i = 0; i < pages; i++) {
            long began = world.nowMicros();
            JsonNode page = worker.call(read, "");
            slow += world.nowMicros() - began > 200_000 ? 1 : 0;
            assertThat(page.required("changes")).hasSize(1);
            assertThat(SimHttp.errorIn(worker.commit(page))).isNull();
        }
        return slow;
    }
}
