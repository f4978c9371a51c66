package braid.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import braid.local.Tools;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** A user's program, in one of the manual's languages. It stalls while its output is not read. */
record Script(Process process, BufferedReader output, Path errors) implements AutoCloseable {
    static Script start(String language, String source, Path folder) throws IOException {
        return start(language, source, folder, Map.of());
    }

    static Script start(String language, String source, Path folder, Map<String, String> variables) throws IOException {
        Path home = Files.createTempDirectory(folder, language);
        List<String> command = switch (language) {
            case "sh" -> List.of("bash", "-c", source);
            case "python" -> List.of("python3", "-c", source);
            case "js" -> List.of("node", "--input-type=module", "-e", source);
            default ->
                List.of(
                        "java",
                        Files.writeString(home.resolve("Orders.java"), source).toString());
        };
        assumeTrue(Tools.has(command.get(0)) && (!language.equals("sh") || (Tools.has("curl") && Tools.has("jq"))));
        if (source.contains("from \"eventsource\"")) {
            Path packages = Path.of("node_modules").toAbsolutePath();
            assumeTrue(
                    Files.exists(packages.resolve("eventsource")) || Tools.has("npm's eventsource")); // Throws in CI.
            Files.createSymbolicLink(home.resolve("node_modules"), packages);
        }
        Path errors = home.resolve("errors");
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(home.toFile()).redirectError(errors.toFile());
        builder.environment().putAll(variables);
        Process process = builder.start();
        return new Script(process, process.inputReader(UTF_8), errors);
    }

    /** Fails with the program's errors if it has ended. */
    void checkRuns() throws IOException {
        assertThat(process.isAlive())
                .as("whether it runs; its errors: %s", Files.readString(errors))
                .isTrue();
    }

    /** Ends the program, and returns all that it has printed. */
    List<String> stop() {
        process.toHandle().destroy(); // Process.destroy would close its output.
        return output.lines().toList();
    }

    /** Returns the next line of output. A test's timeout can interrupt the wait, which it cannot a read from a pipe. */
    String nextLine() throws IOException, InterruptedException, ExecutionException {
        String line = lines(1).stream().findFirst().orElse(null);
        assertThat(line).as(Files.readString(errors)).isNotNull();
        return line;
    }

    /** Returns the rest of the output, and checks that the program ends well. */
    List<String> succeeds() throws IOException, InterruptedException, ExecutionException {
        List<String> rest = lines(Long.MAX_VALUE);
        assertThat(process.waitFor()).as(Files.readString(errors)).isZero();
        return rest;
    }

    void fails() throws InterruptedException, ExecutionException {
        int lines = lines(Long.MAX_VALUE).size();
        assertThat(process.waitFor())
                .as("the exit code of %s after %d lines", errors.getParent().getFileName(), lines)
                .isNotZero();
    }

    @Override
    public void close() {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly().onExit().join();
    }

    private List<String> lines(long most) throws InterruptedException, ExecutionException {
        return CompletableFuture.supplyAsync(
                        () -> output.lines().limit(most).toList(), task -> new Thread(task).start())
                .get();
    }
}
