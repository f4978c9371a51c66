package braid.journal;

import static org.assertj.core.api.Assertions.assertThat;

import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailedSyncTest {
    private final World world = new World(1);
    private final SimHost host = world.host("node");
    private final List<String> replayed = new ArrayList<>();

    /** The smaller segment is left by the commit that fails. */
    @ParameterizedTest
    @ValueSource(ints = {32 << 10, 256 << 10})
    void whatARestartFindsAfterAFailedSyncSurvivesAPowerCut(int segmentBytes) throws IOException {
        host.onFailure(cause -> {});
        Journal journal = start(segmentBytes);
        journal.append(List.of(Bytes.utf8("synced")));
        world.await(journal.sync());
        journal.append(List.of(Bytes.utf8("a".repeat(20_000))));
        journal.append(List.of(Bytes.utf8("b".repeat(20_000))));
        host.disk().failNextSync();
        var unused = journal.sync();
        world.runUntil(() -> !host.isUp());

        start(segmentBytes);
        List<String> vouchedFor = List.copyOf(replayed);
        host.crash();
        start(segmentBytes);

        assertThat(replayed).contains("synced").isEqualTo(vouchedFor);
    }

    private Journal start(int segmentBytes) throws IOException {
        host.restart();
        replayed.clear();
        Journal journal = Journal.open(host, segmentBytes, (record, segment) -> replayed.add(record.text()));
        world.runFor(Duration.ofSeconds(1));
        return journal;
    }
}
