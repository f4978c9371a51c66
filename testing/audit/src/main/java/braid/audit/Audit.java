package braid.audit;

import static braid.audit.check.Promise.ABSENCE;
import static braid.audit.check.Promise.ACCESS;
import static braid.audit.check.Promise.BAD_CURSOR;
import static braid.audit.check.Promise.BY_TIME;
import static braid.audit.check.Promise.CURSORS;
import static braid.audit.check.Promise.EARLIEST;
import static braid.audit.check.Promise.EXPIRY;
import static braid.audit.check.Promise.FENCING;
import static braid.audit.check.Promise.FLOOD;
import static braid.audit.check.Promise.FRESH;
import static braid.audit.check.Promise.HEAD_START;
import static braid.audit.check.Promise.IDLE;
import static braid.audit.check.Promise.KEY_ORDER;
import static braid.audit.check.Promise.LATEST;
import static braid.audit.check.Promise.LIMITS;
import static braid.audit.check.Promise.LOSS_IS_TOLD;
import static braid.audit.check.Promise.NO_GAP;
import static braid.audit.check.Promise.NO_TROUBLE;
import static braid.audit.check.Promise.OFFSETS;
import static braid.audit.check.Promise.OLDER_CURSORS;
import static braid.audit.check.Promise.OLD_LAYOUTS;
import static braid.audit.check.Promise.ONE_STREAM;
import static braid.audit.check.Promise.RECORDS;
import static braid.audit.check.Promise.RECOVERY;
import static braid.audit.check.Promise.RESUME;
import static braid.audit.check.Promise.RETRY_HINT;
import static braid.audit.check.Promise.SAVED_ONCE;
import static braid.audit.check.Promise.SELECTION;
import static braid.audit.check.Promise.STAYS_LOST;
import static braid.audit.check.Promise.TAKEOVER;
import static braid.audit.check.Promise.TIMES;
import static braid.audit.check.Promise.UNTIL_NOW;
import static braid.audit.check.Promise.UPGRADE;

import braid.audit.check.Checker;
import braid.audit.check.Promise;
import braid.audit.check.Verdict;
import braid.audit.drive.Director;
import braid.audit.drive.Director.Setup;
import braid.audit.drive.Scenario;
import braid.audit.record.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command. It exits with 0 only if every promise that the run can test was tested and kept. */
@Command(
        name = "testing/audit/run",
        description =
                "Records clients of all three frontends through faults, and checks the record against the promises.",
        showDefaultValues = true)
public final class Audit implements Callable<Integer> {
    private static final int PASSED = 0;
    private static final int FAILED = 1;

    private static final String RECORD = "record.jsonl";

    /** What every run under load puts to the test. */
    private static final Set<Promise> UNDER_LOAD = EnumSet.of(
            SAVED_ONCE,
            ONE_STREAM,
            KEY_ORDER,
            NO_GAP,
            RESUME,
            OFFSETS,
            EARLIEST,
            LATEST,
            UNTIL_NOW,
            BY_TIME,
            SELECTION,
            TIMES,
            IDLE,
            CURSORS,
            NO_TROUBLE);

    @Option(names = "--scenarios", split = ",", description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
    @Nullable
    List<Scenario> scenarios;

    @Option(names = "--seed", description = "Picks the faults, the moves and the writes.")
    long seed = 1;

    @Option(names = "--nodes", description = "The size of the local cluster.")
    int nodes = 6;

    @Option(names = "--shards", description = "Its number of shards, if not two for each node.")
    @Nullable
    Integer shards;

    @Option(names = "--moves", description = "Let its shards follow the load instead, and split and merge them too.")
    boolean moves;

    @Option(names = "--secure", description = "Give the local cluster TLS and tokens.")
    boolean secure;

    @Option(names = "--upgrade-from", description = "The last release's braid.jar, for the scenario upgrade.")
    @Nullable
    Path oldRelease;

    @Option(names = "--load", description = "The writes a second that go on beside the recorded ones.")
    int load = 10_000;

    @Option(names = "--server", description = "Use this running cluster, HOST:PORT,..., and cause no faults.")
    @Nullable
    String servers;

    @Option(names = "--seconds", description = "With --server, the time for faults from outside.")
    int seconds = 90;

    @Option(names = "--dir", description = "Where the run's folder is made.")
    Path parent = Path.of(".braid", "audit");

    @Option(names = "--jobs", description = "How many scenarios run at a time.")
    int jobs = 2;

    /** Given to the process that plays one scenario. It is that scenario's folder, and has its name. */
    @Option(names = "--play", hidden = true)
    @Nullable
    Path own;

    @Option(names = "--check", description = "Only check this record of an earlier run.")
    @Nullable
    Path earlier;

    @Option(names = "--help", usageHelp = true, description = "Show this.")
    boolean help;

    private final List<String> arguments;

    private Audit(List<String> arguments) {
        this.arguments = arguments;
    }

    public static void main(String[] args) {
        // Clients complain of every fault, and the record has what matters.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "off");
        System.exit(new CommandLine(new Audit(List.of(args)))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (earlier != null) {
            return judge(earlier, Set.of());
        }
        List<Scenario> chosen = scenarios != null
                ? scenarios
                : Stream.of(Scenario.values())
                        .filter(any -> any != Scenario.UPGRADE || oldRelease != null)
                        .toList();
        if (load < 1
                || jobs < 1
                || (chosen.contains(Scenario.UPGRADE) && (oldRelease == null || !Files.isRegularFile(oldRelease)))) {
            System.err.println(
                    load < 1 || jobs < 1
                            ? "--load and --jobs must be at least 1."
                            : "--upgrade-from must name a braid.jar.");
            return CommandLine.ExitCode.USAGE;
        }
        Setup setup = new Setup(seed, load, nodes, shards == null ? 2 * nodes : shards, moves, secure, oldRelease);
        if (own != null) {
            return play(Scenario.valueOf(own.getFileName().toString().toUpperCase(Locale.ROOT)), setup, own);
        }
        Path folder = Files.createTempDirectory(Files.createDirectories(parent), "seed-" + seed + "-");
        if (servers != null) {
            Path record = folder.resolve(RECORD);
            System.out.println("Recording to " + record);
            Director.watch(setup, servers, Duration.ofSeconds(seconds), record);
            return judge(record, underLoadAnd(FLOOD, FRESH));
        }
        Map<Scenario, Integer> outcomes = new ConcurrentHashMap<>();
        Executors.newFixedThreadPool(jobs)
                .invokeAll(chosen.stream()
                        .<Callable<Object>>map(scenario -> () -> outcomes.put(scenario, playApart(scenario, folder)))
                        .toList());
        List<Scenario> failed = chosen.stream()
                .filter(each -> outcomes.getOrDefault(each, FAILED) != PASSED)
                .toList();
        if (!failed.isEmpty()) {
            System.out.println("FAILED: " + failed + " of " + chosen);
        } else {
            System.out.println("ALL PASSED: " + chosen);
        }
        return failed.isEmpty() ? 0 : 1;
    }

    /** Each has a process of its own, since checking one record would stall the timed clients of another. */
    private int playApart(Scenario scenario, Path folder) throws InterruptedException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command =
                new ArrayList<>(List.of(java, "-cp", System.getProperty("java.class.path"), Audit.class.getName()));
        command.addAll(arguments);
        try {
            command.add("--play=" + Files.createDirectory(folder.resolve(scenario.toString())));
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
            process.inputReader().lines().forEach(line -> System.out.println("%-9s | %s".formatted(scenario, line)));
            return process.waitFor();
        } catch (IOException e) {
            System.out.println("Cannot play " + scenario + ": " + e);
            return FAILED;
        }
    }

    private static int play(Scenario scenario, Setup setup, Path folder) throws IOException, InterruptedException {
        Path record = folder.resolve(RECORD);
        System.out.println("Recording " + scenario + " to " + record);
        Director.play(scenario, setup, folder, record);
        int outcome = judge(record, testedBy(scenario));
        if (outcome == FAILED) {
            System.out.println("The nodes' logs and disks are kept in " + folder);
        } else {
            Director.deleteClusters(folder);
        }
        return outcome;
    }

    /** A scenario fails if it did not put these to the test: a recovery that lost nothing shows nothing. */
    private static Set<Promise> testedBy(Scenario scenario) {
        return switch (scenario) {
            case FAULTS -> underLoadAnd(FLOOD, FRESH, TAKEOVER, RETRY_HINT, FENCING);
            case CUTS -> underLoadAnd(FLOOD, TAKEOVER);
            case ABSENT -> underLoadAnd(FLOOD, TAKEOVER, ABSENCE, FENCING);
            case SLOW -> underLoadAnd(FLOOD, TAKEOVER, FENCING);
            case HEAVY, BROAD -> underLoadAnd(FLOOD, EXPIRY);
            case BLACKOUT -> underLoadAnd();
            case RETENTION -> underLoadAnd(FRESH, EXPIRY);
            case RECOVERY, DEPOSED, WHOLESALE, RESTORE -> underLoadAnd(LOSS_IS_TOLD, OLDER_CURSORS, STAYS_LOST);
            case UPGRADE -> underLoadAnd(FLOOD, UPGRADE);
            case PROBES ->
                EnumSet.of(
                        EARLIEST,
                        FLOOD,
                        EXPIRY,
                        HEAD_START,
                        OLD_LAYOUTS,
                        RECOVERY,
                        ACCESS,
                        BAD_CURSOR,
                        LIMITS,
                        RECORDS);
        };
    }

    private static Set<Promise> underLoadAnd(Promise... more) {
        Set<Promise> promises = EnumSet.copyOf(UNDER_LOAD);
        promises.addAll(List.of(more));
        return promises;
    }

    private static int judge(Path record, Set<Promise> mustBeTested) throws IOException {
        Verdict verdict = Checker.check(Recorder.read(record));
        List<Promise> untested =
                verdict.unchecked().stream().filter(mustBeTested::contains).toList();
        boolean passed = verdict.broken().isEmpty() && untested.isEmpty();
        System.out.println(verdict);
        if (!passed) {
            System.out.println("FAILED" + (untested.isEmpty() ? "" : ", and did not test " + untested));
            return FAILED;
        }
        System.out.println("PASSED");
        return PASSED;
    }
}
