package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.link.LinkProtocol;
import braid.link.Versions;
import braid.wire.Since;
import braid.wire.Tag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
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
    private static final SortedSet<String> PRESENT = FormatList.ofThisRelease();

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
    void theListOfThisReleaseIsCurrent() throws IOException {
        Path own = LISTS.resolve(release() + ".txt");
        if (Boolean.getBoolean("pin")) {
            assertThat(Files.readAllLines(Path.of("../../CHANGELOG.md")))
                    .withFailMessage("%s is released, so its list stays. Begin the next release in pom.xml.", release())
                    .contains("## " + release() + " (unreleased)");
            Files.write(own, PRESENT);
        }
        Set<String> listed = Set.copyOf(Files.readAllLines(own));

        assertThat(Stream.concat(
                        listed.stream().filter(line -> !PRESENT.contains(line)).map("- "::concat),
                        PRESENT.stream().filter(line -> !listed.contains(line)).map("+ "::concat)))
                .as("Formats have changed. If you meant that, run testing/pin-formats and commit the list")
                .isEmpty();
    }

    @Test
    void aVersionGuardsEveryChangeSinceEachRelease() throws IOException {
        Path own = LISTS.resolve(release() + ".txt");
        try (Stream<Path> files = Files.list(LISTS)) {
            assertThat(files.filter(file -> !file.equals(own))).isNotEmpty().allSatisfy(file -> {
                List<String> released = Files.readAllLines(file);
                int version = FormatList.versionOf(released);
                assertThat(FormatList.lost(released, PRESENT))
                        .as("changed or gone since %s", file)
                        .isEmpty();
                if (version >= Versions.FIRST) {
                    assertThat(FormatList.unguarded(released, PRESENT))
                            .as("new since %s, without @Since", file)
                            .isEmpty();
                }
            });
        }
        assertThat(LinkProtocol.OLDEST_VERSION)
                .as("a release runs beside the previous one")
                .isLessThanOrEqualTo(Math.max(Versions.FIRST, LinkProtocol.VERSION - 1));
    }

    @Test
    void additionsPassOnlyWithAVersionThatIsNewAndSpoken() {
        Collection<String> before = listOf(6, Before.class);

        assertThat(FormatList.lost(before, listOf(7, Guarded.class))).isEmpty();
        assertThat(FormatList.unguarded(before, listOf(7, Guarded.class))).isEmpty();
        assertThat(FormatList.unguarded(before, listOf(6, Guarded.class))).hasSize(3);
    }

    @Test
    void otherChangesAreFound() {
        Collection<String> before = listOf(6, Before.class);
        Collection<String> after = listOf(7, Careless.class);

        assertThat(FormatList.lost(before, after)).containsExactly("Paint field 00: int wall");
        assertThat(FormatList.unguarded(before, after))
                .containsExactly(
                        "Color = BLUE since 6",
                        "Paint field 00: long wall",
                        "Rest field 00: int minutes",
                        "message 0003: Wash");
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
