package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ErrorCode;
import braid.simulation.SimCluster.Plan;
import braid.simulation.check.Write;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an HTTP worker is told about shard 1, while its group, its node and its other stream are those of shard 0. */
final class WorkersErrorsTest extends Story {
    private final TwoStreamWorker worker = new TwoStreamWorker(this);

    /** The refusal comes while the page has room, after it is full, and after it would have been sent. */
    @ParameterizedTest
    @CsvSource({"1000, 15", "1, 15", "1000, 60"})
    void anotherStreamsChangesDoNotHideAnExpiry(int limit, int delayMillis) {
        assertThat(SimHttp.errorIn(worker.readBesideAnExpiry(limit, delayMillis)))
                .isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    /** Changes that are much newer than the other stream's checkpoint make each page ask which stream is hindmost. */
    @ParameterizedTest
    @CsvSource({"2, 0", "3, 0", "2, 10", "3, 10"})
    void anOutageDelaysOnlyTheFirstPagesOfOtherStreams(int nodesDown, int secondsLater) {
        start(6, 2, 20, 2);
        String read = worker.join("1h") + "&limit=1";
        save(keyIn(1));
        take(read, 1);
        List<SimNode> down = cluster.replicasOf(1).subList(0, nodesDown);
        down.forEach(node -> node.host.crash());
        pass(secondsLater);
        save(60, i -> keyIn(0));

        assertThat(take(read, 30)).as("slow pages").isLessThanOrEqualTo(2);
        pass(20);
        assertThat(take(read, 30)).as("slow pages").isZero();

        down.forEach(SimNode::restart);
        awaitHealth();
        save(keyIn(1));
        take(read, 1);
    }

    @Test
    void aStreamThatWasDownIsWaitedForOnceItAnswers() {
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

        assertThat(SimHttp.errorIn(worker.call(read + "&limit=1", ""))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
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

    /** Reads and commits pages of one change each, and returns how many took over 200 ms. */
    private int take(String read, int pages) {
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
