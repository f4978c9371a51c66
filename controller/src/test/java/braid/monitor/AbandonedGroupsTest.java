package braid.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Start;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.GetOverview;
import braid.protocol.MonitorProtocol.GroupLag;
import braid.protocol.MonitorProtocol.Overview;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A team beside so many abandoned groups that a round over all of them comes only every 80 s. */
final class AbandonedGroupsTest {
    private static final int ABANDONED = 42;

    private final Ward ward = new Ward(3);

    @BeforeEach
    void abandonGroupsAndLetATeamCatchUp() {
        ward.world.await(ward.client.admin().createFeed("wide", List.of("orders"), 256));
        IntStream.range(0, ABANDONED)
                .forEach(i -> ward.world.await(ward.client.groups().checkpoints("a" + i, "wide", Start.earliest())));
        ward.write(100);
        var worker = ward.work(ward.hire("billing", "till", 0, 1, 2, 3));
        ward.runFor(5);
        ward.world.await(worker.leave());
        assertThat(lagOf("billing", watchFor(5)).changes()).isZero();
    }

    @Test
    void aTeamThatFallsBehindShowsWithinSeconds() {
        ward.write(500);
        GroupLag lag = lagOf("billing", watchFor(15));
        assertThat(lag.changes()).isEqualTo(500);
        assertThat(lag.problem()).isEmpty();
    }

    @Test
    void anOldMeasurementSaysItsAgeAndDoesNotCountAsKnown() {
        ward.write(500);
        Overview overview = watchFor(55);
        assertThat(overview.groups())
                .filteredOn(lag -> lag.group().name().startsWith("a") && lag.changes() < 600)
                .isNotEmpty()
                .allSatisfy(lag -> {
                    assertThat(lag.ageMillis()).isGreaterThan(55_000);
                    assertThat(lag.problem()).contains("last measured");
                });
        assertThat(overview.findings()).anyMatch(finding -> finding.ailment() == Ailment.LAG_UNKNOWN);
    }

    @Test
    void aDroppedGroupLeavesTheReportBeforeTheNextWholeRound() {
        ward.world.await(ward.client.groups().drop("a40"));
        assertThat(watchFor(15).groups()).hasSize(ABANDONED);
    }

    private Overview watchFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            ward.ask(new GetOverview());
            ward.runFor(1);
        }
        return ward.ask(new GetOverview());
    }

    private static GroupLag lagOf(String group, Overview overview) {
        return overview.groups().stream()
                .filter(lag -> lag.group().name().equals(group))
                .findFirst()
                .orElseThrow();
    }
}
