package braid.simulation.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.ReadProtocol.Subscribe;
import braid.simulation.SimHttp;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An HTTP worker is behind, and one of its streams does not open although its shard answers. */
final class UnopenedStreamTest extends Story {
    @Test
    void noPageOfTheOtherStreamWaitsForIt() {
        start(6, 2, 20, 2);
        TwoStreamWorker worker = new TwoStreamWorker(this);
        String read = worker.join("1h") + "&limit=1";
        pass(10);
        save(5, i -> keyIn(0));
        List<String> far = cluster.replicasOf(1).stream().map(SimNode::name).toList();
        network.intercept((from, to, envelope, wire) -> {
            if (!(envelope.message() instanceof Subscribe && far.contains(to))) {
                wire.accept(envelope, 0);
            }
        });

        for (int i = 0; i < 5; i++) {
            long began = world.nowMicros();
            JsonNode page = worker.call(read, "");
            assertThat(page.required("changes")).hasSize(1);
            assertThat(world.nowMicros() - began).isLessThan(500_000);
            assertThat(SimHttp.errorIn(worker.commit(page))).isNull();
        }
    }
}
