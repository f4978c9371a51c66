package braid.replication;

import static braid.replication.Cluster.A;
import static org.assertj.core.api.Assertions.assertThat;

import braid.link.RequestBoundary;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A request's boundary must not let a node go on whose replica may be half changed. */
class BugUnderARequestTest {
    private final Cluster cluster = Cluster.of(3, 3);
    private final RuntimeException bug = new IllegalStateException("A bug");

    private final List<Integer> votersThatFailInRaft = new AbstractList<>() {
        @Override
        public Integer get(int index) {
            if (StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getClassName().startsWith("braid.raft.")))) {
                throw bug;
            }
            return index;
        }

        @Override
        public int size() {
            return 2;
        }
    };

    @Test
    void oneInACommandStopsTheNode() {
        assertStops(replicas -> replicas.changeMembers(0, votersThatFailInRaft));
    }

    @Test
    void oneInAForcedRecoveryStopsTheNode() {
        assertStops(replicas -> replicas.forceRecover(0, votersThatFailInRaft, 0));
    }

    private void assertStops(Consumer<Replicas> handler) {
        List<Throwable> stops = new ArrayList<>();
        cluster.host(A).onFailure(stops::add);
        cluster.host(A).onInternalError(counted -> {});

        RequestBoundary.run(
                cluster.host(A).loop(),
                () -> CompletableFuture.completedFuture(cluster.replicas(A)).thenAccept(handler),
                done -> {},
                refusal -> {});

        assertThat(stops).contains(bug);
    }
}
