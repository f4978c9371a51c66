package braid.simulation.recovery;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.simulation.ExpectedToFail;
import braid.simulation.Story;
import java.util.concurrent.CompletableFuture;

/** Open bugs in which nodes have the same disks and messages as in another run, where what they do is right. */
final class LookalikesTest extends Story {
    @ExpectedToFail
    void anAbsentVoterStandsInForOneWhoseDiskHangs() {
        start(3, 2, 20, 1);
        node(2).host.kill();
        pass(15);
        assertThat(isSaved("before")).isTrue();
        node(1).host.disk().setStalled(true);

        node(2).restart();

        assertThat(isSaved("after")).as(SYMPTOM).isTrue();
    }

    private boolean isSaved(String value) {
        BraidClient client = cluster.client(cluster.newHost("writer-" + value.replace(' ', '-')));
        CompletableFuture<?> write = client.writer().put("orders", keyIn(0), value);
        pass(20);
        return write.isDone() && !write.isCompletedExceptionally();
    }
}
