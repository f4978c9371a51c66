package braid.runner;

import static java.util.Comparator.comparingLong;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** One module's share of a run: its classes, the longest first, and the JVMs that work through them. */
final class Lane {
    private static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();

    private final Suite suite;
    private final Board board;
    private final List<String> jvmOptions;
    private final ToLongFunction<String> seconds;
    private final List<String> waiting;
    private final List<String> unreported;
    private final List<Process> jvms = new ArrayList<>();

    Lane(Suite suite, Board board, List<String> jvmOptions, ToLongFunction<String> seconds) {
        this.suite = suite;
        this.board = board;
        this.jvmOptions = jvmOptions;
        this.seconds = seconds;
        waiting = new ArrayList<>(suite.classes());
        waiting.sort(comparingLong(seconds).reversed());
        unreported = new ArrayList<>(waiting);
    }

    int coresForAJvm() {
        return suite.cores();
    }

    int coresInUse() {
        return jvms.size() * suite.cores();
    }

    boolean wantsAJvm() {
        return !waiting.isEmpty();
    }

    boolean isDone() {
        return unreported.isEmpty() && jvms.isEmpty();
    }

    /** Returns for how long one more JVM would have work. The lane with the most gets the next free cores. */
    long secondsForAnotherJvm() {
        long longest = seconds.applyAsLong(waiting.get(0));
        return suite.startsProcesses()
                ? longest
                : Math.max(longest, waiting.stream().mapToLong(seconds).sum() / (jvms.size() + 1));
    }

    /** A class that starts processes gets a JVM of its own. Others share theirs, since a warm JVM is several times as fast. */
    void startJvm() throws IOException {
        List<String> command = new ArrayList<>(suite.isSimulated() ? List.of("nice", JAVA) : List.of(JAVA));
        command.addAll(jvmOptions);
        if (!suite.startsProcesses()) {
            command.add("-XX:+UseSerialGC");
        }
        command.addAll(List.of("-cp", suite.classPath() + File.pathSeparator + ownClasses()));
        command.addAll(List.of(Worker.class.getName(), board.folder().toString()));
        // The first class is left to this JVM, so the run ends even if every JVM dies at its start.
        command.add(waiting.remove(0));
        if (!suite.startsProcesses()) {
            command.addAll(waiting);
        }
        Process jvm = new ProcessBuilder(command)
                .directory(suite.folder().toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(jvmsLog().toFile()))
                .start();
        jvm.getOutputStream().close();
        jvms.add(jvm);
    }

    /** Reports what has ended since the last call. */
    void collect(Report report) throws IOException {
        jvms.removeIf(jvm -> !jvm.isAlive());
        waiting.removeIf(board::isClaimed);
        for (String testClass : List.copyOf(unreported)) {
            var result = board.result(testClass);
            if (result.isPresent()) {
                report.add(testClass, result.get(), board.log(testClass));
                unreported.remove(testClass);
            } else if (waiting.isEmpty() && jvms.isEmpty()) {
                report.addUnfinished(testClass, Files.exists(board.log(testClass)) ? board.log(testClass) : jvmsLog());
                unreported.remove(testClass);
            }
        }
    }

    private Path jvmsLog() {
        return board.folder().resolve("jvms.log");
    }

    private static String ownClasses() {
        return URI.create(Worker.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toString())
                .getPath();
    }
}
