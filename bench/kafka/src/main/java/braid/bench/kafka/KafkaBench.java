package braid.bench.kafka;

import braid.bench.cluster.BraidTarget;
import braid.bench.cluster.LocalNodes;
import braid.bench.crew.Crew;
import braid.bench.run.BenchRun;
import braid.bench.run.CrewOptions;
import braid.bench.run.Report;
import braid.bench.run.RunOptions;
import braid.bench.system.Target;
import braid.bench.workload.Workload;
import braid.client.BraidClient;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.NodeStatus;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command that {@code bench/kafka/run} starts. */
@Command(
        name = "bench/kafka/run",
        description = "Run a workload file against new Kafka brokers on this machine, and check every delivery.",
        footer = "%nExample: bench/kafka/run workloads/tidewell.json --tuned-for wait --fsync --report out.json",
        sortOptions = false)
public final class KafkaBench implements Callable<Integer> {
    @Mixin
    RunOptions run = new RunOptions();

    @Option(names = "--tuned-for", paramLabel = "wait|cores|rate", description = "Default: wait.")
    Tuning.Goal goal = Tuning.Goal.WAIT;

    @Option(names = "--fsync", description = "Sync every append on every replica, as Braid does.")
    boolean fsync;

    @Option(
            names = "--kafka",
            paramLabel = "PART.NAME=VALUE",
            description = "A setting of broker, topic, producer, consumer or java, such as producer.linger.ms=5.")
    Map<String, String> overrides = new LinkedHashMap<>();

    @Option(
            names = "--braid-door",
            paramLabel = "read|write|both|topic",
            description =
                    "Start Braid instead, and use the same Kafka clients for this part of the work. With topic they create one, as they do in Kafka.")
    FrontendTarget.@Nullable Use frontend;

    @Option(names = "--node-set", paramLabel = "NAME=VALUE", description = "A setting for every Braid node.")
    Map<String, String> nodeSettings = new LinkedHashMap<>();

    @Option(names = "--node-java", paramLabel = "OPTION", description = "An option for every Braid node's JVM.")
    List<String> nodeOptions = new ArrayList<>();

    @Option(names = "--dir", description = "Where to make the brokers' temporary folder.")
    Path dir = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--port", description = "The first of the brokers' ports. Default: ${DEFAULT-VALUE}.")
    int port = 10_800;

    @Option(
            names = "--server",
            paramLabel = "HOST:PORT",
            description = "With --braid-door, use this new, empty cluster and start none.")
    @Nullable
    String server;

    @Mixin
    CrewOptions crewOptions = new CrewOptions();

    @Option(names = "--help", usageHelp = true, description = "Show this help.")
    boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new KafkaBench())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        try {
            Workload workload = run.workload();
            KafkaTarget.validate(workload);
            BenchRun.validate(workload, crewOptions.share(server != null), server == null);
            if (server != null && frontend == null) {
                throw new BraidException(ErrorCode.INVALID_ARGUMENT, "--server needs --braid-door.");
            }
            if (server == null && Rehearsal.isNeededFor(workload)) {
                System.err.println("Rehearsing, so that the generator's JVM is warm...");
                Report unused = conduct(Rehearsal.of(workload), new PrintStream(OutputStream.nullOutputStream()));
            }
            Report report = conduct(workload, System.err);
            run.save(report);
            System.out.println(report.summary());
            return report.isOk() ? 0 : 1;
        } catch (BraidException refusal) {
            System.err.println("error " + refusal.code() + ": " + refusal.getMessage());
            return 1;
        }
    }

    private Report conduct(Workload workload, PrintStream progress) throws Exception {
        Tuning tuning = new Tuning(goal, fsync, workload.nodes(), overrides);
        if (frontend != null && server != null) {
            try (Crew crew = crewOptions.meet(workload);
                    Target target = braid(workload, frontend, server, null, tuning)) {
                return BenchRun.conduct(workload, target, crew, run.observer(progress));
            }
        }
        if (frontend != null) {
            var options =
                    new LocalNodes.Options(Files.createTempDirectory(dir, "braid-"), port, nodeSettings, nodeOptions);
            try (LocalNodes nodes = new LocalNodes(workload, options);
                    Target target = braid(workload, frontend, nodes.servers(), nodes, tuning)) {
                return BenchRun.conduct(workload, target, Crew.alone(), run.observer(progress));
            }
        }
        try (Brokers brokers = new Brokers(Files.createTempDirectory(dir, "kafka-"), workload.nodes(), port, tuning)) {
            brokers.start();
            var kafka = new KafkaTarget.Cluster("Kafka", brokers, brokers.servers(), tuning.of("topic"));
            try (KafkaTarget target = new KafkaTarget(workload, kafka, tuning)) {
                return BenchRun.conduct(workload, target, Crew.alone(), run.observer(progress));
            }
        }
    }

    private Target braid(
            Workload workload, FrontendTarget.Use use, String servers, @Nullable LocalNodes nodes, Tuning tuning)
            throws Exception {
        String doors;
        try (BraidClient client = BraidClient.connect(servers)) {
            doors = client.await(client.admin().status()).nodes().stream()
                    .map(NodeStatus::kafka)
                    .collect(Collectors.joining(","));
        }
        var access = new BraidTarget.Access(servers, "", "", crewOptions.generators(), 0, false);
        return use == FrontendTarget.Use.TOPIC
                ? new KafkaTarget(workload, new KafkaTarget.Cluster("A topic in Braid", nodes, doors, Map.of()), tuning)
                : new FrontendTarget(workload, use, access, doors, nodes, tuning);
    }
}
