package braid.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Loan;
import braid.link.Versions;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.simulation.WorkPrices;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A leader whose machine is full lends shards to its followers. Only that machine is charged for its work here. */
class LoansTest extends Story {
    private static final int SHARDS = 24;

    private SimNode leader;
    private double factor = 10;

    @Test
    void aFullLeaderSharesItsLeadingAndMergingAndGetsThemBackWhenItHasRoom() {
        SimReader reader = startAndFillALeader();
        await(() -> !loans().isEmpty());
        Loan loan = loans().get(0);
        SimNode borrower = node(loan.borrower());
        await(() -> leaderOf(loan.shard()) == borrower);
        awaitHealth();
        long merged = borrower.counter("merged_changes_total");
        pass(2);
        assertThat(borrower.counter("merged_changes_total")).isGreaterThan(merged);

        leader.host.charge(WorkPrices.USUAL, 0);
        await(() -> loans().isEmpty() && ledBy(leader) == SHARDS / 4);
        stopLoad();
        awaitCaughtUp(reader);
        awaitHealth();
    }

    @Test
    void writesAndReadsGoOnWhenABorrowerDies() {
        SimReader reader = startAndFillALeader();
        await(() -> !loans().isEmpty());
        Loan loan = loans().get(0);
        await(() -> leaderOf(loan.shard()).id() == loan.borrower());

        node(loan.borrower()).host.crash();
        leader.host.charge(WorkPrices.USUAL, 0);
        pass(2);

        stopLoad();
        awaitCaughtUp(reader);
    }

    @Test
    void nothingIsLentBeforeTheClusterHasBeenUpgraded() {
        firstRelease = new Versions(8, 8);
        startAndFillALeader();
        for (int second = 0; second < 15; second++) {
            pass(1);
            fillTheLeader();
        }

        assertThat(loans()).isEmpty();
    }

    private SimReader startAndFillALeader() {
        start(12, SHARDS, 10 * SHARDS, SHARDS);
        SimReader reader = team().fromLatest().open();
        leader = leaderOf(SHARDS - 1);
        assertThat(ledBy(leader)).isEqualTo(SHARDS / 4);
        startLoad(i -> "key" + i);
        fillTheLeader();
        return reader;
    }

    /** A full leader skips rounds, and so may become less full again. */
    private void fillTheLeader() {
        for (; leader.counter("cpu_percent") < 80; factor *= 1.2) {
            leader.host.charge(WorkPrices.USUAL, factor);
            pass(2);
            assertThat(factor).isLessThan(300);
        }
    }

    private long ledBy(SimNode node) {
        return IntStream.range(0, SHARDS)
                .filter(shard -> leaderOf(shard) == node)
                .count();
    }

    private List<Loan> loans() {
        return node(0).node().context().catalog().loans();
    }
}
