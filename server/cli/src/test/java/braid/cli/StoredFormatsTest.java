package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.wire.StoredVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A record's fields in their order, a choice's tags and an enum's names are the stored format. The releases up to 0.6.1 stored those
 * in {@code src/test/releases/stored-formats.txt}, and none may go. If you only rename a class or a field, rename it there too.
 * {@link PinnedFormatsTest} does the same for later releases.
 */
final class StoredFormatsTest {
    private static final Path RELEASED = Path.of("src/test/releases/stored-formats.txt");

    @Test
    void whatEarlyReleasesCouldStoreIsOnlyAddedToAndUnderANewVersion() throws IOException {
        requireKeptIn(FormatList.ofThisRelease());

        assertThat(StoredVersion.CURRENT)
                .as("Those releases would skip what is new, unless they refuse the folder")
                .isGreaterThan(FormatChanges.versionOf(Files.readAllLines(RELEASED)));
    }

    static void requireKeptIn(Collection<String> present) throws IOException {
        List<String> lost = FormatChanges.lost(Files.readAllLines(RELEASED), present);
        assertThat(lost).as("changed or gone since %s", RELEASED).isEmpty();
    }
}
