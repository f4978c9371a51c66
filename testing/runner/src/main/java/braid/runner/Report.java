package braid.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Prints each class as it ends, with the output of one that failed, and then the verdict. */
final class Report {
    private static final int LOG_CHARACTERS = 200_000;

    private final PrintWriter out;
    private final List<String> failed = new ArrayList<>();
    private final Map<String, Long> seconds = new TreeMap<>();
    private Board.Result total = Board.Result.NONE;

    Report(PrintWriter out) {
        this.out = out;
    }

    void add(String testClass, Board.Result result, Path log) throws IOException {
        total = total.plus(result);
        seconds.put(testClass, result.millis() / 1000);
        if (result.failed() > 0) {
            failed.add(testClass);
            String output = new String(Files.readAllBytes(log), UTF_8);
            out.println(output.substring(Math.max(0, output.length() - LOG_CHARACTERS)));
        }
        out.printf("%s: %s, in %d s%n", testClass, counts(result), result.millis() / 1000);
    }

    void addUnfinished(String testClass, Path log) throws IOException {
        out.println("[ERROR] The JVM of " + testClass + " ended before that class did.");
        add(testClass, new Board.Result(0, 0, 1, 0), log);
    }

    Map<String, Long> seconds() {
        return seconds;
    }

    /** Prints the totals, and returns whether tests ran and none failed. */
    boolean finish() {
        failed.forEach(testClass -> out.println("[ERROR] Failed: " + testClass));
        out.printf(
                "Tests run: %d, Failures: %d, Errors: 0, Skipped: %d%n",
                total.passed() + total.failed() + total.skipped(), total.failed(), total.skipped());
        return failed.isEmpty() && total.passed() + total.skipped() > 0;
    }

    private static String counts(Board.Result result) {
        return result.passed() + " ok"
                + (result.skipped() > 0 ? ", " + result.skipped() + " left out" : "")
                + (result.failed() > 0 ? ", " + result.failed() + " FAILED" : "");
    }
}
