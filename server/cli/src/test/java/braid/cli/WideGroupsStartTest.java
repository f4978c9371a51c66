package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Start;
import braid.model.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A resize takes groups far beyond what could be made, to nearly the third of the heap that they may have. */
final class WideGroupsStartTest extends SmallHeapFixture {
    private static final int GROUPS = 290;

    @Test
    void nodesWithHundredsOfTheWidestGroupsStartAgainAndCanDropThem() throws Exception {
        client.await(client.admin().createTable("many", 10_000));
        client.await(client.admin().createFeed("grown", List.of("many"), 1));
        askEachGroup(1);
        client.await(client.admin().resize("grown", Limits.STREAMS));
        askEachGroup(Limits.STREAMS);

        restartAll();

        listEverything();
        assertThat(client.await(client.groups().list())).hasSize(GROUPS);
        assertThat(client.await(client.groups().show("g0")).streams()).hasSize(Limits.STREAMS);
        client.await(client.groups().drop("g1"));
    }

    private void askEachGroup(int streams) {
        for (int group = 0; group < GROUPS; group++) {
            assertThat(client.await(client.groups().checkpoints("g" + group, "grown", Start.earliest())))
                    .hasSize(streams);
        }
    }
}
