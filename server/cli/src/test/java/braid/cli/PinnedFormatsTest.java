package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.link.LinkProtocol;
import braid.wire.Since;
import braid.wire.Tag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Each release has a {@link FormatList} in {@code src/test/formats}. {@code testing/pin-formats} rewrites only that of the release in the
 * making, and the code is held to the earlier ones whatever that says. If you only rename something, rename it in those too.
 */
@SuppressWarnings({"SameNameButDifferent", "UnusedNestedClass"}) // Three editions of one protocol, read by reflection.
final class PinnedFormatsTest {
    private static final Path LISTS = Path.of("src/test/formats");

    private interface Before {
        enum Color {
            RED
        }

        @Tag(1)
        record Paint(int wall, Color color) {}

        @Tag(2)
        record Rest() {}
    }

    private interface Guarded {
        enum Color {
            RED,
            @Since(7)
            BLUE
        }

        record Brush(int width) {}

        @Tag(1)
        record Paint(int wall, Color color, @Since(7) List<Brush> brushes) {}

        @Tag(2)
        record Rest() {}

        @Tag(3)
        @Since(7)
        record Wash(Brush brush) {}
    }

    private interface Careless {
        enum Color {
            RED,
            @Since(6)
            BLUE
        }

        @Tag(1)
        record Paint(long wall, Color color) {}

        @Tag(2)
        record Rest(int minutes) {}

        @Tag(3)
        record Wash() {}
    }

    @Test
    void theListOfThisReleaseIsCurrentAndAVersionGuardsEveryChangeSinceEachEarlierOne() throws IOException {
        SortedSet<String> present = FormatList.ofThisRelease();
        StoredFormatsTest.requireKeptIn(present);
        for (Path file : earlierLists()) {
            requireRunsBeside(file, present);
        }
        if (Boolean.getBoolean("pin") && isUnreleased()) {
            Files.write(ownList(), present);
        }
        List<String> listed = Files.readAllLines(ownList());

        assertThat(Stream.concat(
                        listed.stream().filter(line -> !present.contains(line)).map("- "::concat),
                        present.stream().filter(line -> !listed.contains(line)).map("+ "::concat)))
                .as(
                        isUnreleased()
                                ? "Formats have changed. If you meant that, run testing/pin-formats and commit the list"
                                : "This release is out, so its formats stay. Begin the next in pom.xml and the changelog")
                .isEmpty();
    }

    @Test
    void additionsPassOnlyWithAVersionThatIsNewAndSpoken() {
        Collection<String> before = listOf(6, Before.class);

        assertThat(FormatChanges.lost(before, listOf(7, Guarded.class))).isEmpty();
        assertThat(FormatChanges.unguarded(before, listOf(7, Guarded.class))).isEmpty();
        assertThat(FormatChanges.unguarded(before, listOf(6, Guarded.class))).hasSize(3);
    }

    @Test
    void otherChangesAreFound() {
        Collection<String> before = listOf(6, Before.class);
        Collection<String> after = listOf(7, Careless.class);

        assertThat(FormatChanges.lost(before, after)).containsExactly("Paint field 00: int wall");
        assertThat(FormatChanges.unguarded(before, after))
                .containsExactlyInAnyOrder(
                        "Color = BLUE since 6",
                        "Paint field 00: long wall",
                        "Rest field 00: int minutes",
                        "message 0003: Wash");
    }

    /** Returns whether this release speaks a version that no earlier one does. */
    static boolean isVersionNew() throws IOException {
        for (Path file : earlierLists()) {
            if (FormatChanges.versionOf(Files.readAllLines(file)) == LinkProtocol.VERSION) {
                return false;
            }
        }
        return true;
    }

    private static void requireRunsBeside(Path earlier, Collection<String> present) throws IOException {
        List<String> released = Files.readAllLines(earlier);
        assertThat(FormatChanges.lost(released, present))
                .as("changed or gone since %s", earlier)
                .isEmpty();
        assertThat(FormatChanges.unguarded(released, present))
                .as("new since %s, without @Since", earlier)
                .isEmpty();
        assertThat(LinkProtocol.OLDEST_VERSION)
                .as("a release runs beside the previous one")
                .isLessThanOrEqualTo(Math.max(FormatChanges.versionOf(released), LinkProtocol.VERSION - 1));
    }

    private static List<Path> earlierLists() throws IOException {
        Path own = ownList();
        try (Stream<Path> files = Files.list(LISTS)) {
            return files.filter(file -> !file.equals(own)).toList();
        }
    }

    private static Path ownList() throws IOException {
        return LISTS.resolve(release() + ".txt");
    }

    private static boolean isUnreleased() throws IOException {
        return Files.readAllLines(Path.of("../../CHANGELOG.md")).contains("## " + release() + " (unreleased)");
    }

    private static Collection<String> listOf(int version, Class<?> protocol) {
        Class<?>[] messages = Stream.of(protocol.getDeclaredClasses())
                .filter(type -> type.isAnnotationPresent(Tag.class))
                .toArray(Class<?>[]::new);
        return FormatList.ofMessages(version, messages).stream()
                .map(line -> line.replace("PinnedFormatsTest." + protocol.getSimpleName() + ".", ""))
                .toList();
    }

    private static String release() throws IOException {
        return Pattern.compile("<version>(.+)</version>")
                .matcher(Files.readString(Path.of("../../pom.xml")))
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }
}
