package braid.failures;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.opentest4j.TestAbortedException;

/** Prints the logs and threads of the test's processes when it fails, before its fixture ends them. */
public final class FailureReport implements AfterTestExecutionCallback {
    private static final int LOG_BYTES = 20_000;
    private static final long DUMP_SECONDS = 10;
    private static final String NODE_LOG = "node.log";

    /** For JUnit. */
    public FailureReport() {}

    @Override
    public void afterTestExecution(ExtensionContext test) throws IOException, InterruptedException {
        if (test.getExecutionException()
                .filter(why -> !(why instanceof TestAbortedException))
                .isPresent()) {
            System.err.print(describeChildren());
        }
    }

    static String describeChildren() throws IOException, InterruptedException {
        StringBuilder report = new StringBuilder();
        Set<Path> logs = new LinkedHashSet<>();
        for (ProcessHandle child : ProcessHandle.current().descendants().toList()) {
            logs.addAll(logsOf(child));
            if (child.info().command().orElse("").endsWith("/java")) {
                report.append("==== Threads of process " + child.pid() + "\n" + threadsOf(child));
            }
        }
        for (Path log : logs) {
            report.append("==== " + log + "\n" + endOf(log));
        }
        return report.toString();
    }

    /** Returns the file that takes a process's output. For a node that includes its peers', since some may have died. */
    private static List<Path> logsOf(ProcessHandle child) throws IOException {
        Path output = Path.of("/proc/" + child.pid() + "/fd/1");
        if (!Files.isRegularFile(output)) {
            return List.of();
        }
        Path log = output.toRealPath();
        if (!log.endsWith(NODE_LOG)) {
            return List.of(log);
        }
        try (Stream<Path> nodes = Files.list(log.resolve("../..").normalize())) {
            return nodes.map(node -> node.resolve(NODE_LOG))
                    .filter(Files::isRegularFile)
                    .sorted()
                    .toList();
        }
    }

    private static String threadsOf(ProcessHandle jvm) throws IOException, InterruptedException {
        Path dump = Files.createTempFile("braid-threads", ".txt");
        Process jstack = new ProcessBuilder(System.getProperty("java.home") + "/bin/jstack", "" + jvm.pid())
                .redirectErrorStream(true)
                .redirectOutput(dump.toFile())
                .start();
        try {
            return jstack.waitFor(DUMP_SECONDS, TimeUnit.SECONDS) ? Files.readString(dump) : "It does not answer.\n";
        } finally {
            jstack.destroyForcibly();
            Files.delete(dump);
        }
    }

    private static String endOf(Path log) throws IOException {
        try (InputStream in = Files.newInputStream(log)) {
            in.skipNBytes(Math.max(0, Files.size(log) - LOG_BYTES));
            return new String(in.readNBytes(LOG_BYTES), UTF_8);
        }
    }
}
