package braid.client;

import static braid.client.ScriptedCluster.CHANGES;
import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Cursor;
import braid.model.HandOff;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.PageReader;
import braid.model.Position;
import braid.protocol.GroupProtocol.Grant;
import braid.protocol.GroupProtocol.LogEnd;
import braid.protocol.GroupProtocol.Synced;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeldStreamsTest {
    @Test
    void aStreamReportsItsArrivalWhileItWaitsSoThatACycleCannotDeadlock() {
        HeldStreams holdings = new HeldStreams(2);
        holdings.apply(
                new Synced(1, List.of(grant(0)), 2, false, true, new LogEnd(1, 1), 0, 2_000, List.of(), 0, List.of()));
        holdings.onOpened(holdings.nextChore().holding(), null, grant(0).start(), false);
        Page page = Page.of(new HandOff(1, 7, List.of(1), 2, false), Lineage.NONE);

        assertThat(holdings.onDelivered(
                        new Batch(new Scan(CHANGES, false, new PageReader()), 0, 1, Position.endOf(7), page, false)))
                .isTrue();
        assertThat(holdings.reports()).singleElement().satisfies(report -> {
            assertThat(report.waitingAt()).isEqualTo(page.handOff());
            assertThat(report.done().position()).isEqualTo(Position.endOf(7));
        });
    }

    private static Grant grant(int stream) {
        return new Grant(1, new Cursor(CHANGES.identity(), stream, Position.START, 0), false, 0, false);
    }
}
