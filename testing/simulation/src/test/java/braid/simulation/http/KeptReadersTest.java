package braid.simulation.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.ReadProtocol.Subscribe;
import braid.shard.ShardProtocol.OpenWatch;
import braid.simulation.SimHttp;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An HTTP worker's streams stay open between its pages, and yet each page starts at the checkpoints. */
final class KeptReadersTest extends Story {
    private final TwoStreamWorker worker = new TwoStreamWorker(this);
    private final List<Object> openings = new ArrayList<>();
    private String read;

    @BeforeEach
    void readAFirstPage() {
        start(6, 2, 200, 8);
        read = worker.join("1h");
        take("first");
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof OpenWatch || envelope.message() instanceof Subscribe) {
                openings.add(envelope.message());
            }
            wire.accept(envelope, 0);
        });
    }

    @Test
    void aPageThatFollowsACommitOpensNoStream() {
        take("second");
        take("third");

        assertThat(openings).isEmpty();
    }

    @Test
    void aPageThatWasNotCommittedComesAgain() {
        worker.put(1, "second");
        assertThat(worker.call(read, "").findValuesAsText("value")).containsExactly("second");
        worker.put(1, "third");

        assertThat(worker.call(read, "").findValuesAsText("value")).containsExactly("second", "third");
    }

    @Test
    void theStreamsOfAWorkerThatStaysAwayAreClosed() {
        pass(3);
        take("second");

        assertThat(openings).isNotEmpty();
    }

    private void take(String value) {
        worker.put(1, value);
        JsonNode page = worker.call(read, "");
        assertThat(page.findValuesAsText("value")).containsExactly(value);
        assertThat(SimHttp.errorIn(worker.commit(page))).isNull();
    }
}
