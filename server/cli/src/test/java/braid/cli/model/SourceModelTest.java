package braid.cli.model;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.Program;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded writes, migrations and faults against real nodes and a real PostgreSQL. docs/testing.md has the properties that widen it. */
final class SourceModelTest {
    private static final int SHOWN_OF_A_KIND = 3;

    @TempDir
    Path folder;

    static LongStream seeds() {
        long first = Long.getLong("model.seed", 1);
        return LongStream.range(first, first + Long.getLong("model.runs", 3));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void theSourceKeepsItsPromises(long seed) throws Exception {
        Program tested = programIn("model.jar").orElse(Program.current());
        Optional<Program> earlier = programIn("model.from");
        List<Step> steps = ModelRun.draw(seed, kinds(), Integer.getInteger("model.steps", 25));
        try (Rig rig = new Rig()) {
            rig.start(folder, earlier.orElse(tested));

            History history = new ModelRun(rig, seed).play(steps, earlier.map(unused -> tested));

            history.causes().forEach(System.out::println);
            assertThat(summaryOf(Oracle.violationsIn(history)))
                    .as("seed %d", seed)
                    .isEmpty();
        }
    }

    private static List<Step> kinds() {
        String named = System.getProperty("model.kinds");
        return named == null
                ? List.of(Step.values())
                : Arrays.stream(named.split(",", -1)).map(Step::valueOf).toList();
    }

    private static Optional<Program> programIn(String property) {
        return Optional.ofNullable(System.getProperty(property)).map(jar -> new Program(jar, Map.of()));
    }

    private static String summaryOf(List<String> violations) {
        return violations.stream().collect(Collectors.groupingBy(line -> line.split(":", 2)[0])).values().stream()
                .map(lines -> lines.stream()
                        .limit(SHOWN_OF_A_KIND)
                        .map(line -> line.replaceAll("\\w{100,}", "..."))
                        .collect(Collectors.joining("\n", "\n" + lines.size() + " times like this:\n", "")))
                .collect(Collectors.joining());
    }
}
