package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Start;
import braid.protocol.GroupProtocol.GroupList;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.MonitorProtocol.GetOverview;
import braid.protocol.MonitorProtocol.Overview;
import braid.simulation.Story;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyGroupsTest extends Story {
    @Test
    void aListOfOverFourMegabytesComesWholeInSmallerReplies() {
        start(1, 20, 20, 1);
        List<String> names = IntStream.range(0, 6_000)
                .mapToObj(i -> "%05d".formatted(i) + "\u8a9e".repeat(250))
                .toList();
        names.forEach(name -> world.await(cluster.operator.groups().checkpoints(name, "changes", Start.earliest())));
        List<Integer> replyBytes = new ArrayList<>();
        network.intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof GroupList list) {
                replyBytes.add(Records.encode(GroupList.class, list).length());
            }
            forward.accept(envelope, 0);
        });

        assertThat(world.await(cluster.operator.groups().list()))
                .extracting(GroupSummary::name)
                .isEqualTo(names);
        assertThat(replyBytes).isNotEmpty().allMatch(bytes -> bytes < 3 << 20);
    }

    @Test
    void monitoringMeasuresAllOfTooManyGroupsAndSaysWhatItLeavesOut() {
        start(3, 20, 20, 1);
        IntStream.range(0, 9_000)
                .mapToObj(i -> "%05d".formatted(i) + "\u8a9e".repeat(250))
                .forEach(name -> world.await(cluster.operator.groups().checkpoints(name, "changes", Start.earliest())));

        Overview overview;
        do {
            overview = world.await(cluster.operator.call(new GetOverview()));
        } while (overview.groups() == null);

        int leftOut = 9_000 - overview.groups().size();
        assertThat(Records.encode(Overview.class, overview).length()).isLessThan(6 << 20);
        assertThat(overview.findings())
                .anyMatch(finding -> finding.cause().contains("leave out " + leftOut + " groups"));
    }
}
