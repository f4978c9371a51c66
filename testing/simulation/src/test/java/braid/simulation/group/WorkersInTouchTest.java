package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.model.ErrorCode;
import braid.simulation.SimHttp;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import braid.testing.SimHost;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker that does its part stays in its group, or hears why it cannot. */
final class WorkersInTouchTest extends Story {
    private final List<String> keys = new ArrayList<>();

    @Test
    void aWorkerThatCommitsOftenLeavesANodeInAMinority() {
        start(5, 1, 10, 1);
        GroupWorker worker = join(newClient(), options().via(SimNode.addressOf(4), SimNode.addressOf(0)));
        for (SimNode replica : cluster.replicasOf(0)) {
            network.cut(replica.name(), node(3).name());
            network.cut(replica.name(), node(4).name());
        }

        commitEachSecond(worker, 20);
        save("late");
        commitEachSecond(worker, 5);

        assertThat(keys).contains("late");
    }

    @Test
    void aCommitTimesOutThoughLaterOnesFollowIt() {
        start(5, 1, 10, 1);
        GroupWorker worker = join(newClient(), options().via(SimNode.addressOf(4)));
        cluster.replicasOf(0).subList(0, 2).forEach(node -> node.host.crash());

        CompletableFuture<Void> first = worker.commit();
        commitEachSecond(worker, 80);

        assertThat(first).isCompletedExceptionally();
        assertThat(worker.obstacle()).isNotNull();
    }

    @Test
    void aSpareWorkerOutlivesTheOnlyNodeThatItNamed() {
        start(3, 1, 10, 1);
        GroupWorker first = join(newClient(), options());
        SimHost spare = cluster.newHost("spare");
        join(
                BraidClient.builder()
                        .servers(List.of(SimNode.addressOf(0)))
                        .loop(spare.loop(), spare.network())
                        .build(),
                options());
        node(0).host.crash();
        pass(15);

        world.await(first.leave());
        save("late");
        pass(3);

        assertThat(keys).contains("late");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4, 5})
    void anHttpWorkerHasItsWholeSessionAfterAPageThatWaited(int waitSeconds) {
        start(3, 1, 10, 1);
        TwoStreamWorker worker = new TwoStreamWorker(this);
        JsonNode page = worker.call(worker.join("10s") + "&wait=" + waitSeconds + "s", "");

        world.runFor(9_700_000);

        assertThat(SimHttp.errorIn(worker.commit(page))).isNull();
    }

    @Test
    void aFullGroupCanBeReadAndLeftAfterAResize() {
        start(3, 1, 1_000, 1);
        TwoStreamWorker worker = new TwoStreamWorker(this);
        String read = worker.join("1h");
        String workers = "/v1/groups/" + worker.group + "/workers";
        String body = "{\"feed\": \"changes\", \"session\": \"1h\", \"name\": \"" + "\\u20ac".repeat(255) + "\"}";
        JsonNode joined;
        do {
            joined = worker.call("POST " + workers, body);
        } while (joined.has("worker"));
        assertThat(SimHttp.errorIn(joined)).isEqualTo(ErrorCode.TOO_LARGE);

        world.await(cluster.operator.admin().resize("changes", 256));
        pass(1);

        JsonNode page = worker.call(read + "&wait=1s", "");
        assertThat(SimHttp.errorIn(page)).isNull();
        assertThat(SimHttp.errorIn(worker.commit(page))).isNull();
        String id = read.substring(read.indexOf("worker="));
        assertThat(SimHttp.errorIn(worker.call("DELETE " + workers + "?" + id, "")))
                .isNull();
        assertThat(SimHttp.errorIn(worker.call("POST " + workers, body))).isEqualTo(ErrorCode.TOO_LARGE);
    }

    private void commitEachSecond(GroupWorker worker, int seconds) {
        for (int i = 0; i < seconds; i++) {
            var unused = worker.commit();
            pass(1);
        }
    }

    private BraidClient newClient() {
        return cluster.client(cluster.newHost("worker"));
    }

    private static GroupOptions options() {
        return GroupOptions.of("team", "changes").startingAt(Start.earliest());
    }

    private GroupWorker join(BraidClient client, GroupOptions options) {
        GroupWorker worker = world.await(client.joinAsync(options));
        worker.onReady(() -> {
            for (Batch batch; (batch = worker.poll()) != null; ) {
                batch.forEach(change -> keys.add(change.keyText()));
            }
        });
        pass(1);
        return worker;
    }
}
