package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Stamps;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stamps never fall, so a time from the future must not get into one. */
class WrongClocksTest extends Story {
    private static final Duration YEAR = Duration.ofDays(365);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeapOfTheLeadersClockMisdatesNothingEvenIfAFollowersLeapsToo(boolean twoClocks) {
        start(3, 2, 20, 1);
        List<SimNode> wrong = twoClocks ? List.of(leaderOf(0), followerOf(0)) : List.of(leaderOf(0));
        wrong.forEach(node -> node.setClockOffset(YEAR));
        assertDatedAhead(Duration.ZERO);
        pass(5);
        assertDatedAhead(Duration.ZERO);

        wrong.forEach(node -> node.setClockOffset(Duration.ZERO));
        assertDatedAhead(Duration.ZERO);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void norDoesALeaderThatStartsBesideAWrongClockOrWithOne(int direction) {
        start(3, 2, 20, 1);
        SimNode preferred = leaderOf(0);
        SimNode wrong = direction > 0 ? preferred : followerOf(0);
        wrong.setClockOffset(YEAR.multipliedBy(direction));
        preferred.restart();
        pass(10);
        await(() -> leaderOf(0) == preferred);

        assertDatedAhead(Duration.ZERO);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aStepOfEveryClockIsFollowed(int nodes) {
        start(nodes, 2, 20, 1);
        cluster.nodes.forEach(node -> node.setClockOffset(YEAR));
        pass(1);

        assertDatedAhead(YEAR);
    }

    @Test
    void soIsOneOfEveryClockThatIsLeft() {
        start(3, 2, 20, 1);
        followerOf(0).host.crash();
        cluster.nodes.forEach(node -> node.setClockOffset(YEAR));
        pass(4);

        assertDatedAhead(YEAR);
    }

    private void assertDatedAhead(Duration offset) {
        long saved = Stamps.toMillis(save(keyIn(0)).position().stamp());
        long expected = cluster.operatorHost.loop().wallMicros() / 1000 + offset.toMillis();
        assertThat(saved).isBetween(expected - 1_000, expected + 1_000);
    }
}
