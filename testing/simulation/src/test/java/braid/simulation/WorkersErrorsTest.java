package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ErrorCode;
import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an HTTP worker is told about shard 1, while its group, its node and its other stream are those of shard 0. */
final class WorkersErrorsTest extends Story {
    private final TwoStreamWorker worker = new TwoStreamWorker(this);

    /** The refusal comes while the page has room, or after it is full. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 1})
    void anotherStreamsChangesDoNotHideAnExpiry(int limit) {
        assertThat(SimHttp.errorIn(worker.readBesideAnExpiry(limit, 15))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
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
        world.await(cluster.operator.admin().recover(1));
        pass(1);

        assertThat(SimHttp.errorIn(worker.commit(page))).isEqualTo(isLost ? ErrorCode.CURSOR_UNSAFE : ErrorCode.FENCED);
    }
}
