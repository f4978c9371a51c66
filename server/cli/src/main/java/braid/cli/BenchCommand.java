package braid.cli;

import braid.bench.cluster.BraidTarget;
import braid.bench.cluster.HttpReader;
import braid.bench.cluster.LocalNodes;
import braid.bench.crew.Crew;
import braid.bench.crew.Share;
import braid.bench.run.BenchRun;
import braid.bench.run.CrewOptions;
import braid.bench.run.Report;
import braid.bench.run.RunOptions;
import braid.bench.workload.Workload;
import braid.host.tls.Credentials;
import braid.local.ClusterPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description = {
            "Run a workload file, check every delivery, and report waits and costs.",
            "It starts a new local cluster unless --server names one; it takes no default for that option.",
            "The exit code is 0 only if every check held."
        },
        footer = {
            "  braid bench workloads/small.json --report out.json",
            "  braid bench workloads/tidewell.json --set nodes=6 --rate-scale 0.1 --time-scale 0.2",
            "  braid bench w.json --server db0:7400 --generators 8 --generator 3 --meet-at load0:7300"
        })
final class BenchCommand extends BraidCommand {
    @Mixin
    RunOptions run = new RunOptions();

    @Option(names = "--dir", description = "Folder for the local cluster. Default: a temporary one.")
    @Nullable
    Path dir;

    @Option(names = "--port", description = "First port of the local cluster. Default: any free ones.")
    int port = ClusterPlan.ANY_PORT;

    @Option(names = "--keep", description = "Keep the local cluster's files. A failed run always keeps the logs.")
    boolean keep;

    @Option(names = "--node-set", paramLabel = "NAME=VALUE", description = "A setting for every local node.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--node-java", paramLabel = "OPTION", description = "An option for every local node's JVM.")
    List<String> javaOptions = new ArrayList<>();

    @Option(names = "--secure", description = "Give the local cluster TLS and tokens.")
    boolean secure;

    @Option(names = "--next-release", paramLabel = "JAR", description = "The braid.jar that a roll upgrades nodes to.")
    @Nullable
    Path nextRelease;

    @Option(names = "--groups", description = "Read as groups even if no event moves partitions.")
    boolean groups;

    @Option(names = "--http", paramLabel = "lines|gzip|pages|workers", description = "Read over HTTP, in this form.")
    HttpReader.@Nullable Form http;

    @Option(names = "--threads", paramLabel = "N", description = "Threads for live teams. Default: by the rate.")
    int threads;

    @Mixin
    CrewOptions crewOptions = new CrewOptions();

    @Override
    boolean canConnect() {
        return true;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Workload workload = run.workload();
        Share share = share();
        BenchRun.validate(workload, share, givenServers().isEmpty());
        if (http != null && (secure || groups || (workload.reshuffles() && http != HttpReader.Form.WORKERS))) {
            throw invalid("--http does not go with --secure or --groups, and only its form workers goes with moves.");
        }
        Report report = givenServers().isPresent() ? runOnRunningCluster(workload) : runLocally(workload);
        run.save(report);
        output().print(report.json(), report.summary());
        return report.isOk() ? 0 : Braid.FAILED;
    }

    private Share share() {
        Share share = crewOptions.share(givenServers().isPresent());
        if (givenServers().isPresent()
                && (dir != null || keep || secure || !settings.isEmpty() || !javaOptions.isEmpty())) {
            throw invalid(
                    "--dir, --keep, --secure, --node-set and --node-java are for a local cluster, so not for --server.");
        }
        return share;
    }

    private Report runLocally(Workload workload) throws IOException, InterruptedException {
        try (LocalNodes nodes = new LocalNodes(
                workload, new LocalNodes.Options(dir, port, settings, javaOptions, secure, nextRelease))) {
            boolean passed = false;
            try {
                Report report = conduct(workload, nodes.servers(), "", nodes, Crew.alone());
                passed = report.isOk();
                return report;
            } finally {
                if (keep || !passed) {
                    terminal().err().println("The nodes' logs are in " + nodes.keep(keep));
                    terminal().err().flush();
                }
            }
        }
    }

    private Report runOnRunningCluster(Workload workload) throws InterruptedException {
        try (Crew crew = crewOptions.meet(workload)) {
            String own = "bench-" + UUID.randomUUID().toString().substring(0, 8) + "-";
            String prefix = crew.pool(own, String.class, proposals -> proposals.get(0), String.class);
            return conduct(workload, servers(), prefix, null, crew);
        }
    }

    private Report conduct(Workload workload, String servers, String prefix, @Nullable LocalNodes nodes, Crew crew)
            throws InterruptedException {
        Credentials credentials = nodes == null ? credentials() : nodes.credentials();
        int generators = crewOptions.generators();
        int live = threads == 0 && http != null ? HttpReader.threadsFor(workload, generators) : threads;
        var access = new BraidTarget.Access(servers, credentials.token(), prefix, generators, live, groups);
        try (BraidTarget target = new BraidTarget(workload, access, credentials.network(), nodes)) {
            if (http != null) {
                target.readOverHttp(http);
            }
            return BenchRun.conduct(
                    workload, target, crew, run.observer(terminal().err()));
        }
    }
}
