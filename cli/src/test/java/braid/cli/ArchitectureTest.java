package braid.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** Holds what each package says it may use. */
final class ArchitectureTest {
    private static final JavaClasses BRAID = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("braid");

    /** Every package may use these, which depend on each other in this order. */
    private static final List<String> CORE = List.of("wire", "host", "model", "link", "protocol");

    /** The packages of a node, from the bottom up, and what each may use beyond the core. */
    private static final String NODE = """
            config:
            journal:
            raft:
            replication: journal raft
            readiness:
            history: readiness
            partition: history readiness
            catalog: config
            peer: catalog config
            shard: catalog config partition peer raft replication
            upkeep: catalog config history partition peer raft replication shard
            gateway: catalog config peer shard
            merge: catalog config peer shard
            fanout: catalog config gateway merge peer shard
            group: catalog config merge peer replication shard
            reshape:
            """;

    @Test
    void packagesDependOneWay() {
        slices().matching("braid.(**)").should().beFreeOfCycles().check(BRAID);
    }

    @Test
    void thePathOfAChangeUsesOnlyWhatLiesBelowIt() {
        for (String core : CORE) {
            assertThat(usedBy(core)).as(core).isSubsetOf(CORE.subList(0, CORE.indexOf(core)));
        }
        for (String line : NODE.lines().toList()) {
            List<String> words = List.of(line.split("[: ]+", -1));
            List<String> allowed = new ArrayList<>(CORE);
            allowed.addAll(words);
            assertThat(usedBy(words.get(0))).as(line).isSubsetOf(allowed);
        }
    }

    @Test
    void whatTheSimulationRunsHasNoClockThreadOrSocketOfItsOwn() {
        List<String> simulated = new ArrayList<>(CORE);
        NODE.lines().forEach(line -> simulated.add(line.substring(0, line.indexOf(':'))));
        simulated.addAll(List.of("control", "node", "topic"));
        noClasses()
                .that()
                .resideInAnyPackage(
                        simulated.stream().map(name -> "braid." + name).toArray(String[]::new))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.netty..", "java.net..", "java.nio.channels..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, java.nio.file.Files.class, java.util.concurrent.ThreadLocalRandom.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .check(BRAID);
    }

    @Test
    void everyPackageDescribesItselfAndIsCheckedForNulls() {
        assertThat(BRAID.stream()
                        .map(JavaClass::getPackage)
                        .distinct()
                        .filter(each -> !each.isAnnotatedWith(NullMarked.class)))
                .isEmpty();
    }

    private static Set<String> usedBy(String name) {
        Set<String> used = new TreeSet<>();
        for (JavaClass type : BRAID.getPackage("braid." + name).getClasses()) {
            type.getDirectDependenciesFromSelf()
                    .forEach(use -> used.add(use.getTargetClass().getPackageName()));
        }
        used.removeIf(other -> !other.startsWith("braid.") || other.equals("braid." + name));
        return used.stream().map(other -> other.substring("braid.".length())).collect(Collectors.toSet());
    }
}
