package braid.simulation;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.model.ErrorCode;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimDisk;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What follows a rollback of all disks, which the nodes cannot tell from a power cut. */
final class UnnamedRollbackTest extends Story {
    private final TwoStreamWorker http = new TwoStreamWorker(this);

    @Test
    void anHttpWriterFromBeforeTheSnapshotIsTold() {
        start(3, 2, 20, 1);
        String id = writerIn(write(newWriter(), 1, 1));
        var snapshot = backUp();
        id = writerIn(write(id, 2, 1));
        id = writerIn(write(id, 3, 0));

        rollBack(snapshot);

        assertThat(SimHttp.errorIn(write(id, 4, 1))).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
        assertThat(SimHttp.errorIn(write(id, 5, 0))).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
    }

    @ExpectedToFail
    void anHttpWriterThatKeepsItsFirstIdIsTold() {
        start(3, 2, 20, 1);
        String id = newWriter();
        var snapshot = backUp();
        assertThat(SimHttp.errorIn(write(id, 1, 1))).isNull();

        rollBack(snapshot);

        assertThat(SimHttp.errorIn(write(id, 2, 1))).as(SYMPTOM).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
    }

    @Test
    void anHttpWriterThatLostNothingGoesOn() {
        start(3, 2, 20, 1);
        String id = writerIn(write(newWriter(), 1, 1));

        rollBack(backUp());

        assertThat(SimHttp.errorIn(write(id, 2, 1))).isNull();
    }

    @Test
    void anHttpWorkerThatHasCommittedEveryPageIsTold() {
        start(3, 2, 20, 1);
        String id = newWorker();
        var snapshot = backUp();
        id = processAChange(id);

        rollBack(snapshot);

        assertThat(SimHttp.errorIn(readAs(id))).isEqualTo(ErrorCode.CURSOR_UNSAFE);
    }

    @Test
    void anHttpWorkerThatLostNothingGoesOn() {
        start(3, 2, 20, 1);
        String id = processAChange(newWorker());

        rollBack(backUp());

        assertThat(SimHttp.errorIn(readAs(id))).isNull();
    }

    @ExpectedToFail
    void aRetentionThatWasRaisedSinceTrimsNothing() {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(30)), SMALL), 20, 1);
        put("kept");
        var snapshot = backUp();
        var admin = cluster.operator.admin();
        world.await(admin.previewSettings(Duration.ofDays(7), null, null).thenCompose(admin::changeSettings));

        rollBack(snapshot);
        pass(60);

        assertThat(read(ReadOptions.feed("orders").untilNow())).as(SYMPTOM).hasSize(1);
    }

    @ExpectedToFail
    void aTeamIsToldThoughTheWorkerThatProcessedALostChangeIsSilent() {
        start(3, 2, 20, 1);
        String silent = http.call("POST /v1/groups/team/workers", "{\"feed\":\"changes\",\"session\":\"2s\"}")
                .required("worker")
                .asText();
        var snapshot =
                cluster.nodes.stream().map(node -> node.host.disk().copy()).toList();
        processAChange(silent);
        rollBack(snapshot);
        put("newer");
        pass(10);

        JsonNode page = readAs(newWorker());

        assertThat(page.path("changes")).as(SYMPTOM).isEmpty();
    }

    private String newWriter() {
        return writerIn(http.call("POST /v1/tables/orders/writers", ""));
    }

    private JsonNode write(String writer, int number, int shard) {
        return http.call(
                "POST /v1/tables/orders/changes?writer=" + writer + "&number=" + number,
                "{\"key\":\"" + keyIn(shard) + "\",\"value\":\"value\"}");
    }

    private static String writerIn(JsonNode answer) {
        return answer.required("writer").asText();
    }

    private String newWorker() {
        return http.call("POST /v1/groups/team/workers", "{\"feed\":\"changes\"}")
                .required("worker")
                .asText();
    }

    private JsonNode readAs(String worker) {
        return http.call("GET /v1/feeds/changes/changes?wait=1s&group=team&worker=" + worker, "");
    }

    /** Returns the worker's renewed id. */
    private String processAChange(String worker) {
        put("processed");
        JsonNode page = readAs(worker);
        assertThat(page.required("changes")).hasSize(1);
        return http.call(
                        "POST /v1/groups/team/checkpoints",
                        page.required("commit").toString())
                .required("worker")
                .asText();
    }

    private void put(String value) {
        world.await(cluster.client(cluster.newHost("application")).writer().put("orders", "key", value));
    }

    private void rollBack(List<SimDisk.Image> snapshot) {
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(node -> node.host.disk().restore(snapshot.get(node.id())));
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
    }
}
