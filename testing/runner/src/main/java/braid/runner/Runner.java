package braid.runner;

import static java.util.Comparator.comparingLong;
import static java.util.Comparator.reverseOrder;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command behind {@code testing/run}. It hands free cores to the module that has most left to do. */
@Command(name = "testing/run", description = "Runs the tests that need no other process, or the named ones, or all.")
public final class Runner implements Callable<Integer> {
    private static final String SECONDS = "testing/runner/seconds.txt";
    private static final String RESULTS = "target/tests";
    /** A class that is not listed is new, and may be a long one. */
    private static final long SECONDS_IF_UNLISTED = 60;

    private static final int PAUSE_MILLIS = 100;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--help", usageHelp = true, description = "Shows this help.")
    boolean wantsHelp;

    @Option(names = "--all", description = "Also the tests that start nodes and other programs.")
    private boolean wantsAll;

    @Option(names = "--cores", description = "How many cores to fill. Default: all.")
    private int cores = Runtime.getRuntime().availableProcessors();

    @Option(names = "-D", description = "A system property for the tests.")
    private Map<String, String> properties = Map.of();

    @Option(names = "--root", hidden = true)
    private Path root = Path.of("").toAbsolutePath();

    @Parameters(paramLabel = "NAME", description = "A module's folder, or a test class, in which * is any text.")
    private List<String> names = List.of();

    Runner() {}

    public static void main(String[] arguments) {
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly)));
        System.exit(new CommandLine(new Runner()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Lane> lanes = lanes();
        Report report = new Report(spec.commandLine().getOut());
        while (!lanes.stream().allMatch(Lane::isDone)) {
            fillCores(lanes);
            Thread.sleep(PAUSE_MILLIS);
            for (Lane lane : lanes) {
                lane.collect(report);
            }
        }
        Files.write(
                root.resolve(RESULTS).resolve("seconds.txt"),
                report.seconds().entrySet().stream()
                        .map(each -> each.getKey() + " " + each.getValue())
                        .toList());
        return report.finish() ? 0 : 1;
    }

    private void fillCores(List<Lane> lanes) throws IOException {
        while (true) {
            int inUse = lanes.stream().mapToInt(Lane::coresInUse).sum();
            Optional<Lane> next = lanes.stream().filter(Lane::wantsAJvm).max(comparingLong(Lane::secondsForAnotherJvm));
            if (next.isEmpty() || (inUse > 0 && inUse + next.get().coresForAJvm() > cores)) {
                return;
            }
            next.get().startJvm();
        }
    }

    private List<Lane> lanes() throws IOException {
        List<String> options = new ArrayList<>(List.of("@" + root.resolve("testing/test.options")));
        properties.forEach((name, value) -> options.add("-D" + name + "=" + value));
        Map<String, Long> seconds = Files.readAllLines(root.resolve(SECONDS)).stream()
                .map(line -> line.split(" ", -1))
                .collect(toMap(words -> words[0], words -> Long.parseLong(words[1])));
        List<Suite> suites = chosenSuites();
        empty(root.resolve(RESULTS));
        List<Lane> lanes = new ArrayList<>();
        for (Suite suite : suites) {
            Board board =
                    new Board(Files.createDirectories(root.resolve(RESULTS).resolve(moduleOf(suite))));
            lanes.add(new Lane(suite, board, options, name -> seconds.getOrDefault(name, SECONDS_IF_UNLISTED)));
        }
        return lanes;
    }

    private List<Suite> chosenSuites() throws IOException {
        List<Suite> suites = new ArrayList<>();
        try (Stream<Path> folders = Files.walk(root, 2)) {
            for (Path folder : folders.filter(each -> Files.exists(each.resolve("target/test.classpath")))
                    .filter(each -> Files.exists(each.resolve("src/test/java")))
                    .sorted()
                    .toList()) {
                suites.add(Suite.of(folder));
            }
        }
        if (names.isEmpty()) {
            return suites.stream()
                    .filter(suite -> wantsAll || !suite.startsProcesses())
                    .toList();
        }
        for (String name : names) {
            if (suites.stream()
                    .allMatch(suite -> suite.classes().stream().noneMatch(each -> means(name, suite, each)))) {
                throw new ParameterException(spec.commandLine(), "No built module or test class is named " + name);
            }
        }
        return suites.stream()
                .map(suite -> suite.only(each -> names.stream().anyMatch(name -> means(name, suite, each))))
                .toList();
    }

    private boolean means(String name, Suite suite, String testClass) {
        String pattern = "(.*\\.)?\\Q" + name.replace("*", "\\E.*\\Q") + "\\E";
        return moduleOf(suite).startsWith(name) || testClass.matches(pattern);
    }

    private Path moduleOf(Suite suite) {
        return root.relativize(suite.folder());
    }

    private static void empty(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(Files.createDirectories(folder))) {
            for (Path file : files.filter(each -> !each.equals(folder))
                    .sorted(reverseOrder())
                    .toList()) {
                Files.delete(file);
            }
        }
    }
}
