package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.ExpectedToFail;
import braid.simulation.SimNode;
import braid.simulation.SimWriter;
import braid.simulation.Story;
import braid.simulation.check.Write;
import org.junit.jupiter.api.Test;

/** Two nodes are up, but cannot show that they have all that was committed. The shard waits for the third, and loses nothing. */
final class TwoFailuresTest extends Story {
    @Test
    void aNodeThatCrashesRightAfterAnothersDeathMayHaveAnOldDisk() {
        Write before = crashRightAfterADeath();

        assertWritesWaitFor(node(2), before);
    }

    @Test
    void aNodeThatWasAbsentCannotStandInForOneThatHasJustFailed() {
        Write before = failBeforeAnAbsentNodeCatchesUp();

        assertWritesWaitFor(node(1), before);
    }

    @ExpectedToFail
    void aMajorityServesThoughOneOfItCrashedRightAfterADeath() {
        crashRightAfterADeath();

        assertThat(writeAndWait().isAcknowledged()).as(ExpectedToFail.SYMPTOM).isTrue();
    }

    @ExpectedToFail
    void aMajorityServesThoughOneOfItWasAbsent() {
        failBeforeAnAbsentNodeCatchesUp();

        assertThat(writeAndWait().isAcknowledged()).as(ExpectedToFail.SYMPTOM).isTrue();
    }

    private Write crashRightAfterADeath() {
        start(3, 2, 20, 1);
        Write before = save(keyIn(0));
        node(2).host.crash();
        node(1).host.crash();
        node(1).restart();
        return before;
    }

    private Write failBeforeAnAbsentNodeCatchesUp() {
        start(3, 2, 20, 1);
        node(2).host.crash();
        pass(11);
        Write before = save(keyIn(0));
        node(1).host.crash();
        node(2).restart();
        return before;
    }

    private Write writeAndWait() {
        Write waiting = new SimWriter(cluster).write(orders, keyIn(0), "later");
        pass(20);
        return waiting;
    }

    private void assertWritesWaitFor(SimNode third, Write before) {
        Write waiting = writeAndWait();
        assertThat(waiting.isAcknowledged()).isFalse();

        third.restart();
        await(waiting::isAcknowledged);
        assertThat(readToEnd(reader(0)).changes).containsExactly(before, waiting);
    }
}
