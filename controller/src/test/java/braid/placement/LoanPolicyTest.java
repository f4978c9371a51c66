package braid.placement;

import static org.assertj.core.api.Assertions.assertThat;

import braid.placement.LoanPolicy.Held;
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
        assertThat(LoanPolicy.choose(0, shards(1, 1, 1, 1, 1, 1), Map.of(0, 100, 1, 88)))
                .isEmpty();
    }

    @Test
    void aShardThatWouldFillAnyNodeStaysAndItsQuieterNeighboursGo() {
        assertThat(LoanPolicy.choose(0, shards(90, 10, 0), Map.of(0, 100, 1, 35, 2, 35)))
                .containsOnlyKeys(1);
    }

    @Test
    void aLoanEndsOnlyWhenTheLenderWouldStayFarFromFull() {
        assertThat(LoanPolicy.choose(1, shards(1, 1), Map.of(0, 50, 1, 40, 2, 40)))
                .isEmpty();
        assertThat(LoanPolicy.choose(1, shards(1, 1), Map.of(0, 20, 1, 20, 2, 20)))
                .isEqualTo(Map.of(0, 0));
    }

    @Test
    void aSlowMachineLendsItsLastShardButNotOneThatHasJustCome() {
        List<Held> held = IntStream.range(0, 6)
                .mapToObj(shard -> new Held(shard, 1, SET, shard == 0, shard == 0))
                .toList();
        Map<Integer, Integer> percents = Map.of(0, 100, 1, 55, 2, 60);

        assertThat(LoanPolicy.choose(0, held, percents)).isEqualTo(Map.of(0, 1));
        assertThat(LoanPolicy.choose(0, List.of(new Held(0, 1, SET, true, false), held.get(1)), Map.of(0, 100, 1, 0)))
                .isEmpty();
    }

    private static List<Held> shards(long... weights) {
        return IntStream.range(0, weights.length)
                .mapToObj(shard -> new Held(shard, weights[shard], SET, true, true))
                .toList();
    }
}
