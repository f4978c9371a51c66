package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.CursorStore;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.model.ErrorCode;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimHttp;
import braid.simulation.SimTeam;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import braid.simulation.check.Write;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A backup knows no later grant. If the clocks go back too, only the workers know how high the epochs have been. */
final class EpochsTest extends Story {
    private final TwoStreamWorker http = new TwoStreamWorker(this);
    private final List<Long> epochs = new ArrayList<>();
    private final CursorStore store = (stream, epoch) -> {
        epochs.add(epoch);
        return null;
    };

    @BeforeEach
    void startCluster() {
        start(3, 2, 20, 1);
    }

    @ExpectedToFail
    void epochsRiseAcrossSuchARestore() {
        long lost = loseAnEpoch();

        assertThat(epochOfANewWorker(options())).as(ExpectedToFail.SYMPTOM).isGreaterThan(lost);
    }

    @Test
    void theyDoOnceAWorkerNamesAMinimum() {
        long lost = loseAnEpoch();
        epochOfANewWorker(options());

        long raised = epochOfANewWorker(options().minEpoch(lost + 1));
        assertThat(raised).isGreaterThan(lost);
        assertThat(epochOfANewWorker(options())).isGreaterThan(raised);
    }

    @Test
    void raisedEpochsKeepRisingAcrossDrops() {
        long last = epochOfANewWorker(options().minEpoch(1L << 62));
        for (int drops = 0; drops < 2; drops++) {
            world.await(cluster.operator.groups().drop("team"));
            pass(5);
            long next = epochOfANewWorker(options());
            assertThat(next).isGreaterThan(last);
            last = next;
        }
    }

    @Test
    void aWorkerThatOutlivesTheRestoreNamesItsOwn() {
        epochOfANewWorker(options());
        var backup = backUp();
        pass(60);
        GroupWorker worker = join(options());
        long before = epochOfANewWorker(options().streams(0));
        pass(1); // The worker is granted the stream again. It has read nothing, so it loses nothing.

        restore(backup, Duration.ofHours(-1));
        pass(10);

        assertThat(nextEpochOf(worker)).isGreaterThan(before);
    }

    @Test
    void anHttpWorkerNamesItsMinimumWhenItJoins() {
        String join = "POST /v1/groups/team/workers";
        String body = "{\"feed\": \"changes\", \"min_epoch\": \"%d\"}";
        for (long bad : List.of(-1L, Long.MAX_VALUE)) {
            assertThat(SimHttp.errorIn(http.call(join, body.formatted(bad)))).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        }
        assertThat(world.await(cluster.operator.groups().list())).isEmpty();

        String worker =
                http.call(join, body.formatted(1L << 62)).required("worker").asText();
        JsonNode page = http.call("GET /v1/feeds/changes/changes?until_now=true&group=team&worker=" + worker, "");
        assertThat(page.at("/commit/streams/0/epoch").asLong()).isGreaterThanOrEqualTo(1L << 62);
    }

    @Test
    void ownCursorsPassHandOffsUnderRaisedEpochs() {
        SimTeam team = new SimTeam(cluster, "team", changes, true);
        team.addWorker(options -> options);
        save(50, i -> "key" + i);
        team.addWorker(options -> options.minEpoch(1L << 62));
        world.await(cluster.operator.admin().resize("changes", 3));
        List<Write> later = save(50, i -> "key" + i);

        await(team::isCaughtUp);
        assertThat(later).allMatch(team::hasProcessed);
    }

    private long loseAnEpoch() {
        var backup = backUp();
        pass(60);
        long lost = epochOfANewWorker(options());
        restore(backup, Duration.ofHours(-1));
        return lost;
    }

    private GroupOptions options() {
        return GroupOptions.of("team", "changes").startingAt(Start.earliest()).ownCursors(store);
    }

    private GroupWorker join(GroupOptions options) {
        return world.await(cluster.client(cluster.newHost("worker")).joinAsync(options));
    }

    private long epochOfANewWorker(GroupOptions options) {
        GroupWorker worker = join(options);
        long epoch = nextEpochOf(worker);
        world.await(worker.leave());
        return epoch;
    }

    private long nextEpochOf(GroupWorker worker) {
        epochs.clear();
        await(() -> worker.poll() == null && !epochs.isEmpty());
        return epochs.get(0);
    }
}
