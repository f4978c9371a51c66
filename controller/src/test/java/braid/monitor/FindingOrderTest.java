package braid.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import braid.client.Start;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FindingOrderTest {
    @Test
    void aStuckGroupThatHasWorkersComesBeforeAbandonedOnesHoweverGraveThoseAre() {
        Ward ward = new Ward(3);
        abandon(ward, "archive");
        ward.write(10);
        ward.runFor(320);
        abandon(ward, "backfill");
        ward.hire("search", "indexer", 0, 1, 2, 3);
        ward.write(10);
        ward.runFor(60);

        List<Finding> findings = ward.findings();
        assertThat(findings)
                .extracting(Finding::subject, Finding::ailment)
                .containsExactly(
                        tuple("group search", Ailment.GROUP_BEHIND),
                        tuple("group archive", Ailment.GROUP_EXPIRED),
                        tuple("group backfill", Ailment.GROUP_BEHIND));
        assertThat(findings.get(0).remedy()).contains("braid group skip search --change CURSOR");
    }

    private static void abandon(Ward ward, String group) {
        ward.world.await(ward.client.groups().checkpoints(group, "changes", Start.latest()));
    }
}
