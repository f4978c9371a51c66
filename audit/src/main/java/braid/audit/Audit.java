package braid.audit;

import braid.audit.check.Checker;
import braid.audit.check.Promise;
import braid.audit.check.Verdict;
import braid.audit.drive.Run;
import braid.audit.record.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command. It exits with 0 only if every promise that the run can test was tested and kept. */
@Command(
        name = "audit/run",
        description = "Records clients of all three doors through faults, and checks the record against the promises.",
        showDefaultValues = true)
public final class Audit implements Callable<Integer> {
    /** Only the audit's own settings and faults are sure to put these to the test. */
    private static final Set<Promise> NEED_OWN_CLUSTER = Set.of(
            Promise.TAKEOVER,
            Promise.RETRY_HINT,
            Promise.EXPIRY,
            Promise.HEAD_START,
            Promise.OLD_LAYOUTS,
            Promise.RECOVERY,
            Promise.ACCESS,
            Promise.BAD_CURSOR,
            Promise.LIMITS,
            Promise.UPGRADE);

    @Option(names = "--seed", description = "Picks the faults, the moves and the writes.")
    long seed = 1;

    @Option(names = "--nodes", description = "The size of the local cluster.")
    int nodes = 6;

    @Option(names = "--shards", description = "Its number of shards, if not two for each node.")
    @Nullable
    Integer shards;

    @Option(names = "--secure", description = "Give the local cluster TLS and tokens.")
    boolean secure;

    @Option(names = "--upgrade-from", description = "Start its nodes on this braid.jar, and upgrade them under load.")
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

    @Option(names = "--check", description = "Only check this record of an earlier run.")
    @Nullable
    Path earlier;

    @Option(names = "--help", usageHelp = true, description = "Show this.")
    boolean help;

    public static void main(String[] args) {
        // Clients complain of every fault, and the record has what matters.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "off");
        System.exit(new CommandLine(new Audit()).execute(args));
    }

    @Override
    public Integer call() throws IOException {
        if (earlier != null) {
            return judge(earlier, NEED_OWN_CLUSTER) ? 0 : 1;
        }
        if (load < 1 || (oldRelease != null && !Files.isRegularFile(oldRelease))) {
            System.err.println(load < 1 ? "--load must be at least 1." : "There is no file " + oldRelease + ".");
            return CommandLine.ExitCode.USAGE;
        }
        Path folder = Files.createTempDirectory(Files.createDirectories(parent), "seed-" + seed + "-");
        Path record = folder.resolve("record.jsonl");
        System.out.println("Recording to " + record);
        if (servers != null) {
            Run.onServers(record, seed, load, servers, Duration.ofSeconds(seconds));
            return judge(record, NEED_OWN_CLUSTER) ? 0 : 1;
        }
        Run.Setup setup = new Run.Setup(nodes, shards == null ? 2 * nodes : shards, secure, oldRelease);
        Run.onLocalCluster(record, seed, load, folder, setup);
        if (!judge(record, oldRelease == null ? Set.of(Promise.UPGRADE) : Set.of())) {
            System.out.println("The nodes' logs and disks are kept in " + folder);
            return 1;
        }
        Run.deleteClusters(folder);
        return 0;
    }

    private static boolean judge(Path record, Set<Promise> mayBeUnchecked) throws IOException {
        Verdict verdict = Checker.check(Recorder.read(record));
        boolean passed = verdict.broken().isEmpty() && mayBeUnchecked.containsAll(verdict.unchecked());
        System.out.println(verdict);
        System.out.println(passed ? "PASSED" : "FAILED");
        return passed;
    }
}
