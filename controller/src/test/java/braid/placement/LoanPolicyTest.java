package braid.placement;

import static org.assertj.core.api.Assertions.assertThat;

import braid.placement.LoanPolicy.Led;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoanPolicyTest {
    private static final List<Integer> SET = List.of(0, 1, 2);

    @Test
    void aFullLeaderGivesEachIdleFollowerOneOfItsBusiestShards() {
        assertThat(LoanPolicy.choose(0, shards(10, 12, 10, 11, 10, 10), Map.of(0, 95, 1, 40, 2, 30)))
                .isEqualTo(Map.of(1, 2, 3, 1));
    }

    @Test
    void aLeaderWithRoomLendsNothing() {
        assertThat(LoanPolicy.choose(0, shards(1, 1, 1, 1, 1, 1), Map.of(0, 70, 1, 5, 2, 5)))
                .isEmpty();
    }

    @Test
    void nothingIsLentToNodesThatAreNearlyAsFullOrSilent() {
        assertThat(LoanPolicy.choose(0, shards(1, 1, 1, 1, 1, 1), Map.of(0, 100, 1, 85)))
                .isEmpty();
    }

    @Test
    void aShardThatWouldFillAnyNodeStaysAndItsQuieterNeighboursGo() {
        assertThat(LoanPolicy.choose(0, shards(90, 10, 0), Map.of(0, 100, 1, 30, 2, 30)))
                .containsOnlyKeys(1);
    }

    @Test
    void aLoanEndsOnlyWhenTheLenderWouldStayFarFromFull() {
        assertThat(LoanPolicy.choose(1, shards(1, 1), Map.of(0, 50, 1, 40, 2, 40)))
                .isEmpty();
        assertThat(LoanPolicy.choose(1, shards(1, 1), Map.of(0, 20, 1, 20, 2, 20)))
                .isEqualTo(Map.of(0, 0));
    }

    private static List<Led> shards(long... weights) {
        return IntStream.range(0, weights.length)
                .mapToObj(shard -> new Led(shard, weights[shard], SET))
                .toList();
    }
}
