package braid.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.Kind;
import braid.control.TestCluster;
import braid.model.ErrorCode;
import braid.replication.Replicas;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EditorTest {
    record Count(int value) {}

    private static final Kind<Count> COUNT = new Kind<>("count/", Count.class);

    private final TestCluster cluster = TestCluster.of(3);

    /** A move that is decided twice has two stamps, and a group skips the moved changes that lie between them. */
    @Test
    void aChangeSeesTheOneBeforeItThoughThatWasRefusedBeforeItCommitted() {
        List.of(1, 2).forEach(node -> cluster.host(node).disk().setSyncTime(Duration.ofSeconds(2)));
        Replicas replicas = cluster.node(0).shards().replicas();
        assertThat(cluster.refusal(increment(() -> replicas.transferLeadership(Catalog.SHARD, 1)))
                        .code())
                .isEqualTo(ErrorCode.NOT_LEADER);

        cluster.world.runUntil(cluster.node(0).control().editor()::isLeading);
        assertThat(cluster.copy(0).get(COUNT, "")).isNull();

        assertThat(cluster.await(increment(() -> {}))).isEqualTo(2);
    }

    private CompletableFuture<Integer> increment(Runnable meanwhile) {
        return cluster.node(0).control().editor().decide(draft -> {
            meanwhile.run();
            Count before = cluster.copy(0).get(COUNT, "");
            Count after = new Count(before == null ? 1 : before.value + 1);
            draft.put(COUNT, "", after);
            return after.value;
        });
    }
}
