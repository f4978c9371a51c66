package braid.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.recovery.salvage.CatalogLines;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds each package to the "May use:" line of its {@code package-info.java}. Names are without {@code braid.}. */
final class ArchitectureTest {
    private static final JavaClasses BRAID = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("braid");

    /** What "protocol" stands for: the packages of that module, which depend on each other in this order. */
    private static final List<String> PROTOCOL = List.of("wire", "host", "model", "link", "protocol");

    private static final Pattern WALL_CLOCK =
            Pattern.compile("\\.(wallMicros|currentTimeMillis)\\(|^java\\.time\\.\\w+\\.(now|system\\w*)\\(");
    private static final String KEY_FORMAT = "\"[^\"\\s]*%[\\d.,]*[df][^\"\\s]*\"";
    private static final Pattern IN_DEFAULT_LOCALE = Pattern.compile(
            KEY_FORMAT + "\\s*\\.formatted|format\\(\\s*" + KEY_FORMAT + "|\\.to(Lower|Upper)Case\\(\\)");
    private static final Pattern MODULE = Pattern.compile("<module>(.+)</module>");
    private static final Pattern MAY_USE = Pattern.compile("<p>May use: ([a-z.,\\s*]+)\\.\\s+\\*/");
    private static final Pattern IMPORT = Pattern.compile("(?m)^import (?:static )?braid\\.([a-z.]+)\\.[A-Z]");

    /** The source folder of every package, also in modules that the command does not contain. */
    private static final Map<String, Path> PACKAGES = new TreeMap<>();

    static {
        Path root = Path.of("../..");
        MODULE.matcher(read(root.resolve("pom.xml")))
                .results()
                .forEach(
                        module -> findPackages("", root.resolve(module.group(1)).resolve("src/main/java/braid")));
    }

    @Test
    void everyPackageSaysWhatItIsForAndIsCheckedForNulls() {
        assertThat(PACKAGES).containsKeys("wire", "shard", "bench.run", "examples");
        assertThat(PACKAGES.keySet())
                .allSatisfy(name -> assertThat(infoOf(name))
                        .containsPattern("^/\\*\\*\\s+\\* [A-Z]")
                        .contains("@NullMarked"));
    }

    @Test
    void everyPackageUsesOnlyWhatItSaysItMay() {
        assertThat(usedBy("shard")).contains("replication", "wire");
        assertThat(PACKAGES.keySet()).allSatisfy(name -> {
            assertThat(mayUse(name)).as("what %s may use", name).isSubsetOf(PACKAGES.keySet());
            assertThat(usedBy(name)).as("what %s uses", name).isSubsetOf(mayUse(name));
        });
    }

    @Test
    void packagesDependOneWay() {
        slices().assignedFrom(new Layers()).should().beFreeOfCycles().check(BRAID);
        for (String name : PROTOCOL) {
            assertThat(mayUse(name)).as(name).isSubsetOf(PROTOCOL.subList(0, PROTOCOL.indexOf(name)));
        }
    }

    @Test
    void whatTheSimulationRunsHasNoClockThreadOrSocketOfItsOwn() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        withAllBelow("node").map(name -> "braid." + name).toArray(String[]::new))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.netty..", "java.net..", "java.nio.channels..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, Files.class, ThreadLocalRandom.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .check(BRAID);
    }

    @Test
    void aNodeTakesTheTimeOnlyFromTheJudgeOfItsClock() {
        List<String> compareClocks = List.of("ClockJudge", "ClockSurvey", "StampClock", "Probe");
        List<String> timeTheirWork = List.of("Loop", "TickClock", "RoundMeter", "PageEnd", "OutsizePage");
        List<String> onlyShowIt = List.of("PageDispatcher", "Subscriber", "Catalog", "Restores");
        List<String> seedACounter = List.of("RunningClock", "Replicas", "ProducerHandover");
        List<String> others = List.of("ProducerSequences", "Start", "Group");
        Set<String> packages = Stream.of("node", "http", "kafka")
                .flatMap(ArchitectureTest::withAllBelow)
                .filter(name -> !name.equals("host.real"))
                .map(name -> "braid." + name)
                .collect(Collectors.toSet());

        Stream<String> readers = BRAID.stream()
                .filter(type -> packages.contains(type.getPackageName()))
                .filter(type -> type.getAccessesFromSelf().stream()
                        .anyMatch(access -> WALL_CLOCK
                                .matcher(access.getTarget().getFullName())
                                .find()))
                .map(type -> type.getName().replaceAll(".*\\.|\\$.*", ""));

        assertThat(readers)
                .contains("ClockJudge")
                .isSubsetOf(Stream.of(compareClocks, timeTheirWork, onlyShowIt, seedACounter, others)
                        .flatMap(List::stream)
                        .toList());
    }

    @Test
    void salvageDescribesEveryKindOfTheCatalogOrExemptsIt() {
        Pattern declared = Pattern.compile("(?m)^[^*\\n]*new Kind<>\\(\\s*\"([^\"]+)\"");
        assertThat(PACKAGES.values().stream()
                        .flatMap(folder -> sourcesIn(folder).stream())
                        .flatMap(source -> declared.matcher(read(source)).results())
                        .map(found -> found.group(1)))
                .contains("feed/", "source/", "suspension/")
                .allMatch(CatalogLines::know, "is listed in CatalogLines");
    }

    /** A format without a space makes a key or a name, and no sentence. Other locales have other digits. */
    @Test
    void noKeyDependsOnTheLocale() {
        assertThat(PACKAGES.values().stream()
                        .flatMap(folder -> sourcesIn(folder).stream())
                        .flatMap(source -> IN_DEFAULT_LOCALE
                                .matcher(read(source))
                                .results()
                                .map(found -> source.getFileName() + ": " + found.group())))
                .isEmpty();
    }

    /**
     * Each package is a layer, except that two are divided by subject only. The parts of a replica refer back to their
     * {@code Shard}, and Kafka's handlers to their connection.
     */
    private static final class Layers implements SliceAssignment {
        @Override
        public SliceIdentifier getIdentifierOf(JavaClass type) {
            return SliceIdentifier.of(type.getPackageName().replaceAll("^(braid\\.(shard|kafka))\\..*", "$1"));
        }

        @Override
        public String getDescription() {
            return "packages";
        }
    }

    private static Set<String> mayUse(String name) {
        Matcher line = MAY_USE.matcher(infoOf(name));
        assertThat(line.find())
                .as("%s ends its description with '<p>May use: protocol, a, b.'", name)
                .isTrue();
        Set<String> allowed = new TreeSet<>(List.of(line.group(1).split("[,\\s*]+", -1)));
        allowed.remove("nothing");
        if (allowed.contains("protocol")) {
            allowed.addAll(PROTOCOL);
        }
        return allowed;
    }

    /** Imports show a constant that the compiler copies; classes show a type that is used without being named. */
    private static Set<String> usedBy(String name) {
        Set<String> used = new TreeSet<>();
        for (Path source : sourcesIn(requireNonNull(PACKAGES.get(name)))) {
            IMPORT.matcher(read(source)).results().forEach(found -> used.add(found.group(1)));
        }
        if (BRAID.containPackage("braid." + name)) {
            for (JavaClass type : BRAID.getPackage("braid." + name).getClasses()) {
                type.getDirectDependenciesFromSelf().stream()
                        .map(use -> use.getTargetClass().getPackageName())
                        .filter(other -> other.startsWith("braid."))
                        .forEach(other -> used.add(other.substring("braid.".length())));
            }
        }
        used.remove(name);
        return used;
    }

    private static Stream<String> withAllBelow(String name) {
        Set<String> found = new TreeSet<>(Set.of(name));
        for (int before = 0; before < found.size(); ) {
            before = found.size();
            List.copyOf(found).forEach(each -> found.addAll(mayUse(each)));
        }
        return found.stream();
    }

    private static void findPackages(String name, Path folder) {
        if (Files.isDirectory(folder)) {
            if (!sourcesIn(folder).isEmpty()) {
                assertThat(PACKAGES.put(name, folder))
                        .as("another folder of %s", name)
                        .isNull();
            }
            list(folder).forEach(each -> findPackages((name.isEmpty() ? "" : name + ".") + each.getFileName(), each));
        }
    }

    private static String infoOf(String name) {
        return read(requireNonNull(PACKAGES.get(name), name).resolve("package-info.java"));
    }

    private static List<Path> sourcesIn(Path folder) {
        return list(folder).stream()
                .filter(file -> file.toString().endsWith(".java"))
                .toList();
    }

    private static List<Path> list(Path folder) {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
