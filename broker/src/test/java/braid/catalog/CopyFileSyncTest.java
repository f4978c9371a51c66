package braid.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CopyFileSyncTest {
    private static final List<Fact> OLD = List.of(new Fact("key", 1, Bytes.utf8("a".repeat(20_000))));
    private static final List<Fact> NEW = List.of(new Fact("key", 2, Bytes.utf8("b".repeat(20_000))));

    private final World world = new World(1);
    private final SimHost host = world.host("node");

    @Test
    void aCopyWhoseSyncFailedIsNotLoadedAndItsPagesAreNotReliedOn() throws IOException {
        host.onFailure(cause -> {});
        world.await(fileOf(OLD).save());
        host.disk().failNextSync();
        var unused = fileOf(NEW).save();
        world.runUntil(() -> !host.isUp());

        host.restart();
        assertThat(fileOf(NEW).load()).isEqualTo(OLD);

        world.await(fileOf(NEW).save());
        host.restart();
        assertThat(fileOf(NEW).load()).isEqualTo(NEW);
    }

    private CopyFile fileOf(List<Fact> facts) {
        return new CopyFile(host, 0, () -> facts, () -> HistoryName.FIRST);
    }
}
