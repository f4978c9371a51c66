package braid.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** A JVM of tests. Its arguments are a {@link Board} and test classes, and it runs those that no other JVM has claimed. */
public final class Worker {
    private static final int MINUTES_FOR_A_CLASS = 30;

    private Worker() {}

    public static void main(String[] arguments) throws IOException {
        Board board = new Board(Path.of(arguments[0]));
        for (String testClass : List.of(arguments).subList(1, arguments.length)) {
            if (board.claim(testClass)) {
                board.post(testClass, run(testClass, board.log(testClass)));
            }
        }
        // Tests may have left threads.
        System.exit(0);
    }

    private static Board.Result run(String testClass, Path logFile) throws IOException {
        SummaryGeneratingListener listener = new SummaryGeneratingListener();
        CompletableFuture<Void> running = new CompletableFuture<>();
        PrintStream out = System.out;
        PrintStream err = System.err;
        try (PrintStream log = new PrintStream(logFile.toFile(), UTF_8)) {
            System.setOut(log);
            System.setErr(log);
            var unused = running.orTimeout(MINUTES_FOR_A_CLASS, MINUTES).exceptionally(late -> {
                log.println("This class has run for " + MINUTES_FOR_A_CLASS + " minutes.");
                System.exit(1);
                return null;
            });
            LauncherFactory.create()
                    .execute(
                            LauncherDiscoveryRequestBuilder.request()
                                    .selectors(selectClass(testClass))
                                    .build(),
                            listener);
            TestExecutionSummary summary = listener.getSummary();
            summary.getFailures().forEach(failure -> print(testClass, failure, log));
            return new Board.Result(
                    summary.getTestsSucceededCount(),
                    summary.getTestsSkippedCount()
                            + summary.getTestsAbortedCount()
                            + summary.getContainersAbortedCount(),
                    summary.getTotalFailureCount(),
                    summary.getTimeFinished() - summary.getTimeStarted());
        } finally {
            running.complete(null);
            System.setOut(out);
            System.setErr(err);
        }
    }

    private static void print(String testClass, TestExecutionSummary.Failure failure, PrintStream log) {
        log.println("[ERROR] " + testClass + " " + failure.getTestIdentifier().getLegacyReportingName());
        Throwable cause = failure.getException();
        cause.setStackTrace(List.of(cause.getStackTrace()).stream()
                .filter(frame ->
                        !frame.getClassName().matches("(org\\.junit|java\\.util\\.stream|jdk\\.internal)\\..*"))
                .toArray(StackTraceElement[]::new));
        cause.printStackTrace(log);
    }
}
