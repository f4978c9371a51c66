package braid.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Disk;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CopyFileTest {
    private final World world = new World(1);
    private final SimHost host = world.host("node");
    private final Map<String, Fact> facts = new TreeMap<>();
    private CopyFile file = open();
    private long stamp;

    @BeforeEach
    void saveALargeCopy() {
        set("large", "a".repeat(200_000));
    }

    @Test
    void changesAreAppendedUntilTheFileHasDoubled() throws IOException {
        long before = host.disk().bytesWritten();
        for (int i = 0; i < 300; i++) {
            set("small" + i % 3, "b".repeat(100));
            assertThat(open().load()).containsExactlyElementsOf(facts.values());
            assertThat(size()).isLessThan(401_000);
        }
        assertThat(host.disk().bytesWritten() - before).isLessThan(300 * 10_000);
    }

    @Test
    void aTornEndLosesOnlyTheLastChangeAndHidesNoLaterOne() throws IOException {
        set("first", "kept");
        List<Fact> kept = List.copyOf(facts.values());
        long sound = size();
        set("second", "torn");
        long full = size();
        for (long end = size() - 1; end > sound; end -= end > full - 50 ? 1 : 1_000) {
            try (Disk.File stored = host.disk().open(CopyFile.NAME)) {
                stored.truncate(end);
            }
            assertThat(open().load()).isEqualTo(kept);
        }

        file = open();
        set("third", "after the restart");
        assertThat(open().load()).containsExactlyElementsOf(facts.values());
    }

    @Test
    void anErasedFactStaysGone() throws IOException {
        set("small", "erased");
        facts.remove("small");
        var unused = file.save();
        set("other", "value");

        assertThat(open().load()).containsExactlyElementsOf(facts.values());
    }

    private void set(String key, String value) {
        Fact fact = new Fact(key, ++stamp, Bytes.utf8(value));
        facts.put(key, fact);
        file.append(List.of(fact));
        world.runFor(Duration.ofSeconds(1));
    }

    private long size() throws IOException {
        try (Disk.File stored = host.disk().open(CopyFile.NAME)) {
            return stored.size();
        }
    }

    private CopyFile open() {
        return new CopyFile(host, 0, () -> List.copyOf(facts.values()), () -> HistoryName.FIRST);
    }
}
