package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.ImmediateEventExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MemoryBudgetTest {
    private static final long MIB = 1 << 20;

    private long nanos;
    private final MemoryBudget budget = new MemoryBudget(100 * MIB, () -> nanos);
    private final List<String> evicted = new ArrayList<>();

    @Test
    void theShareThatHasHeldTheMostForLongestIsEvicted() {
        holding("small and old", 1);
        MemoryBudget.Share taking = holding("taking its reply", 31);
        holding("stalled", 30);
        pass(5);
        taking.set(30 * MIB);
        pass(1);
        holding("new", 39);
        assertThat(evicted).isEmpty();

        holding("next", 10);
        assertThat(evicted).containsExactly("stalled");
        assertThat(budget.used()).isEqualTo(80 * MIB);
    }

    @Test
    void aTrickleOfBytesDoesNotHideAStall() {
        MemoryBudget.Share trickling = holding("trickling", 40);
        pass(5);
        holding("slow", 50);
        pass(1);
        trickling.add(1);
        holding("new", 20);
        assertThat(evicted).containsExactly("trickling");
    }

    /** A kept-alive HTTP connection holds room for two heads, which a token and some cookies make large. */
    @ParameterizedTest
    @ValueSource(ints = {500, 10_000})
    void theTimeThatAConnectionWasIdleDoesNotCountForItsNextBody(int idleBytes) {
        MemoryBudget.Share keptAlive = holding("kept alive", 0);
        keptAlive.set(idleBytes);
        pass(20);
        holding("stalled", 90);
        pass(1);
        keptAlive.add(16 * MIB);
        assertThat(evicted).containsExactly("stalled");
    }

    @Test
    void aClientIsEvictedBeforeANode() {
        holding("node", 60).belongToNode();
        pass(5);
        holding("client", 30);
        pass(1);
        holding("new", 20);
        assertThat(evicted).containsExactly("client");
    }

    @Test
    void aShareThatIsEmptyOrClosedTakesNothingAndIsNotEvicted() {
        holding("idle", 0);
        MemoryBudget.Share done = holding("done", 90);
        done.close();
        done.set(90 * MIB);
        holding("large", 90);
        pass(1);
        holding("next", 20);
        assertThat(evicted).containsExactly("large");
    }

    @Test
    void crowdingEvictsOnlyThoseThatHaveStalledForHalfAMinute() {
        holding("early", 10);
        pass(20);
        holding("late", 60);
        budget.sweep();
        assertThat(evicted).isEmpty();

        pass(10);
        budget.sweep();
        assertThat(evicted).containsExactly("early");
        assertThat(budget.isCrowded()).isTrue();
    }

    /** Its producer would send the writes again. */
    @Test
    void oneThatWaitsForTheClusterIsEvictedOnlyIfItsRoomIsNeeded() {
        holding("stuck", 70).waitingForTheCluster();
        pass(60);
        budget.sweep();
        assertThat(evicted).isEmpty();

        holding("next", 40);
        assertThat(evicted).containsExactly("stuck");
    }

    @Test
    void workMakesLargeRequestsWaitFirstAndStalledClientsMakeNoneWait() {
        holding("stalled", 99);
        assertThat(budget.admits(MIB)).isTrue();

        budget.addWork(25 * MIB);
        assertThat(budget.admits(MIB)).isFalse();
        assertThat(budget.admits(100)).isTrue();

        budget.addWork(25 * MIB);
        assertThat(budget.admits(100)).isFalse();
    }

    private void pass(int seconds) {
        nanos += Duration.ofSeconds(seconds).toNanos();
    }

    private MemoryBudget.Share holding(String name, long mebibytes) {
        MemoryBudget.Share share = budget.newShare(ImmediateEventExecutor.INSTANCE, () -> evicted.add(name));
        share.set(mebibytes * MIB);
        return share;
    }
}
