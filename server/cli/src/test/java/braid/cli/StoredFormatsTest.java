package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Kind;
import braid.wire.Message;
import braid.wire.Records;
import braid.wire.StoredVersion;
import braid.wire.Tag;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A record's fields in their order, a choice's tags and an enum's names are the stored format. This lists them, a line
 * each, and lets nobody take away a line that a release had, or add one under that release's {@link StoredVersion}. After a
 * release, copy {@code target/stored-formats.txt} to {@code src/test/releases}. If you only rename a class or a field, rename it there too.
 */
final class StoredFormatsTest {
    private static final String LIST = "stored-formats.txt";
    private static final Path RELEASED = Path.of("src/test/releases", LIST);
    private static final String VERSION_LINE = "version " + StoredVersion.CURRENT;

    /** These are encoded only on their way between processes. */
    private static final String NEVER_STORED = "(RaftMessage|MonitorProtocol|LeaderTime)\\b.*";

    private final Set<String> lines = new TreeSet<>();
    private final Set<Class<?>> seen = new HashSet<>();

    @Test
    void whatAReleaseCouldStoreIsOnlyAddedToAndUnderANewVersion() throws IOException {
        new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS).importPackages("braid").stream()
                        .filter(StoredFormatsTest::encodesRecords)
                        .flatMap(encoder -> encoder.getReferencedClassObjects().stream())
                        .map(literal -> literal.getValue().reflect())
                        .filter(type -> !Message.class.isAssignableFrom(type))
                        .forEach(this::describe);
        lines.removeIf(line -> line.matches(NEVER_STORED));
        lines.add(VERSION_LINE);
        Files.write(Path.of("target", LIST), lines);

        List<String> released = Files.readAllLines(RELEASED);
        assertThat(released)
                .anyMatch(line -> line.startsWith("version "))
                .filteredOn(line -> !line.startsWith("version ") && !lines.contains(line))
                .isEmpty();
        if (isVersionReleased()) {
            assertThat(lines)
                    .as("The last release would skip what is new. Raise StoredVersion.CURRENT.")
                    .isSubsetOf(released);
        }
    }

    static boolean isVersionReleased() throws IOException {
        return Files.readAllLines(RELEASED).contains(VERSION_LINE);
    }

    private static boolean encodesRecords(JavaClass type) {
        return type.getCodeUnitCallsFromSelf().stream()
                .anyMatch(call -> call.getTargetOwner().isEquivalentTo(Records.class)
                        || call.getTargetOwner().isEquivalentTo(Kind.class));
    }

    /** Lists a type and all that it contains, and returns its name. */
    private String describe(Type generic) {
        if (generic instanceof ParameterizedType list) {
            return "List<" + describe(list.getActualTypeArguments()[0]) + ">";
        }
        Class<?> type = (Class<?>) generic;
        String name = type.getCanonicalName().replace(type.getPackageName() + ".", "");
        if (!seen.add(type)) {
            return name;
        }
        if (type.isEnum()) {
            for (Object constant : type.getEnumConstants()) {
                lines.add(name + " = " + ((Enum<?>) constant).name());
            }
        } else if (type.isSealed()) {
            for (Class<?> choice : type.getPermittedSubclasses()) {
                lines.add("%s tag %d: %s"
                        .formatted(name, choice.getAnnotation(Tag.class).value(), describe(choice)));
            }
        } else if (type.isRecord()) {
            int place = 0;
            for (RecordComponent field : type.getRecordComponents()) {
                String optional = field.getAnnotatedType().isAnnotationPresent(Nullable.class) ? "?" : "";
                lines.add("%s field %02d: %s%s %s"
                        .formatted(name, place++, describe(field.getGenericType()), optional, field.getName()));
            }
        }
        return name;
    }
}
