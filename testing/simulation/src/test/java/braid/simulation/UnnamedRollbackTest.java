package braid.simulation;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.model.ErrorCode;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimDisk;
import java.time.Duration;
import java.util.List;

/** Open bugs after a rollback of all disks, which the nodes cannot tell from a power cut. */
final class UnnamedRollbackTest extends Story {
    private final TwoStreamWorker http = new TwoStreamWorker(this);

    @ExpectedToFail
    void anHttpWriterFromBeforeTheSnapshotIsTold() {
        start(3, 2, 20, 1);
        String id = http.call("POST /v1/tables/orders/writers", "")
                .required("writer")
                .asText();
        String write = "POST /v1/tables/orders/changes?writer=" + id + "&number=";
        String change = "{\"key\":\"key\",\"value\":\"value\"}";
        var snapshot = backUp();
        assertThat(SimHttp.errorIn(http.call(write + 1, change))).isNull();

        rollBack(snapshot);

        assertThat(SimHttp.errorIn(http.call(write + 2, change))).as(SYMPTOM).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
    }

    @ExpectedToFail
    void soIsAnHttpWorkerThatHasCommittedEveryPage() {
        start(3, 2, 20, 1);
        String id = http.call("POST /v1/groups/team/workers", "{\"feed\":\"changes\"}")
                .required("worker")
                .asText();
        String read = "GET /v1/feeds/changes/changes?wait=1s&group=team&worker=" + id;
        var snapshot = backUp();
        put("lost");
        var page = http.call(read, "");
        assertThat(page.required("changes").toString()).contains("lost");
        assertThat(SimHttp.errorIn(http.call(
                        "POST /v1/groups/team/checkpoints",
                        page.required("commit").toString())))
                .isNull();

        rollBack(snapshot);

        assertThat(SimHttp.errorIn(http.call(read, ""))).as(SYMPTOM).isEqualTo(ErrorCode.CURSOR_UNSAFE);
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
