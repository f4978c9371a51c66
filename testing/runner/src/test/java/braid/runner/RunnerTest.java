package braid.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs a made-up project with one module. */
final class RunnerTest {
    private static final String PASSES = "@Test void passes() {}";

    @TempDir
    Path root;

    private final StringWriter output = new StringWriter();

    @BeforeEach
    void makeProject() throws IOException {
        write("testing/test.options", "-Xmx128m");
        write("testing/runner/seconds.txt", "");
        write("module/target/test.classpath", System.getProperty("java.class.path"));
    }

    @Test
    void everyClassRunsOnceThoughSeveralJvmsShareThem() throws IOException {
        for (int i = 0; i < 5; i++) {
            testClass("Number" + i + "Test", PASSES);
        }
        assertThat(run("--cores", "2")).isZero();
        assertThat(output.toString()).contains("Tests run: 5, Failures: 0");
    }

    @Test
    void aFailedTestFailsTheRunAndShowsItsOutput() throws IOException {
        testClass("GoodTest", PASSES);
        testClass("BadTest", "@Test void fails() { System.out.println(\"a clue\"); Assertions.fail(\"the cause\"); }");
        assertThat(run()).isOne();
        assertThat(output.toString()).contains("a clue", "the cause", "Failed: BadTest", "Tests run: 2, Failures: 1");
    }

    @Test
    void aFailedSetupFailsTheRun() throws IOException {
        testClass("GoodTest", PASSES);
        testClass("BadTest", "@BeforeAll static void setUp() { Assertions.fail(); }" + PASSES);
        assertThat(run()).isOne();
    }

    @Test
    void aClassThatEndsItsJvmFailsAndTheOthersStillRun() throws IOException {
        testClass("ExitingTest", "@Test void exits() { System.exit(0); }");
        testClass("GoodTest", PASSES);
        assertThat(run("--cores", "1")).isOne();
        assertThat(output.toString()).contains("Failed: ExitingTest", "GoodTest: 1 ok");
    }

    @Test
    void aJvmThatCannotStartFailsTheRun() throws IOException {
        testClass("GoodTest", PASSES);
        write("testing/test.options", "-XX:+NoSuchOption");
        assertThat(run()).isOne();
        assertThat(output.toString()).contains("NoSuchOption");
    }

    @Test
    void namesChooseClassesAndAnUnknownOneIsAnError() throws IOException {
        testClass("GoodTest", PASSES);
        testClass("BadTest", "@Test void fails() { Assertions.fail(); }");
        assertThat(run("Go*")).isZero();
        assertThat(run("GoodTest", "MistypedTest")).isEqualTo(CommandLine.ExitCode.USAGE);
    }

    private int run(String... arguments) {
        PrintWriter out = new PrintWriter(output, true);
        return new CommandLine(new Runner())
                .setOut(out)
                .setErr(out)
                .execute(Stream.concat(Stream.of("--root", root.toString()), Stream.of(arguments))
                        .toArray(String[]::new));
    }

    private void testClass(String name, String body) throws IOException {
        Path source = write(
                "module/src/test/java/" + name + ".java",
                "import org.junit.jupiter.api.*; class %s { %s }".formatted(name, body));
        String classes = root.resolve("module/target/test-classes").toString();
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-d", classes, source.toString()))
                .isZero();
    }

    private Path write(String name, String text) throws IOException {
        Path file = root.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }
}
