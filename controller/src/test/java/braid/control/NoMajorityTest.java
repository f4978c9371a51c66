package braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Clients never choose a leader, so being told that they asked the wrong node would mislead them. */
class NoMajorityTest {
    static Stream<Function<BraidClient, CompletableFuture<?>>> requests() {
        return Stream.of(
                client -> client.openReader(ReadOptions.feed("orders").from(Start.latest())),
                client -> client.openReader(
                        ReadOptions.feed("orders").from(Start.earliest()).untilNow()),
                client -> client.groups().list(),
                client -> client.groups().show("search"),
                client -> client.admin().createTable("other", 10));
    }

    @ParameterizedTest
    @MethodSource("requests")
    void aRequestThatNeedsAShardWithNoMajoritySaysWhatIsMissing(Function<BraidClient, CompletableFuture<?>> request) {
        TestCluster cluster = TestCluster.of(3);
        cluster.await(cluster.admin.createTable("orders", 100));
        cluster.runFor(1_000);
        cluster.kill(1, 2);
        cluster.runFor(5_000);

        BraidException refusal = cluster.refusal(request.apply(cluster.connect(0)));

        assertThat(refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(refusal).hasMessageContainingAll("on nodes", "no leader", "braid cluster status");
    }
}
