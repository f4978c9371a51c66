package braid.audit.drive;

import static java.util.Objects.requireNonNull;

import braid.audit.drive.ProcessFaults.Kind;
import braid.audit.record.Event.Retained;
import braid.audit.record.Event.Role;
import braid.audit.record.Recorder;
import braid.client.BraidClient;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plays a scenario: which cluster, which clients and which faults, in which order. */
public final class Director {
    private static final Duration RETENTION = Duration.ofSeconds(20);
    private static final Duration HEAVY_RETENTION = Duration.ofSeconds(40);
    private static final long BRIEFLY_MILLIS = 6_000;

    /** Clocks are set from outside a running cluster, by at most this much. */
    private static final Duration OUTSIDE_CLOCK_ERROR = Duration.ofDays(30);

    private static final Set<Scenario> LOSSES =
            Set.of(Scenario.RECOVERY, Scenario.DEPOSED, Scenario.WHOLESALE, Scenario.BLACKOUT);
    private static final int MOVES_BEFORE_A_LOSS = 4;

    /**
     * What all scenarios of an audit share.
     *
     * @param load the writes a second beside the recorded ones
     * @param oldRelease the jar to upgrade from, or null
     */
    public record Setup(
            long seed,
            int load,
            int nodes,
            int shards,
            boolean moves,
            boolean secure,
            @Nullable Path oldRelease) {}

    private final Setup setup;
    private final LocalCluster cluster;
    private final Hosts hosts;
    private final Scene scene;
    private final AuditRun run;

    private Director(Setup setup, LocalCluster cluster, Hosts hosts, Scene scene) {
        this.setup = setup;
        this.cluster = cluster;
        this.hosts = hosts;
        this.scene = scene;
        this.run = new AuditRun(scene);
    }

    /** Records a scenario. Its clusters stay in the folder, stopped. */
    public static void play(Scenario scenario, Setup setup, Path folder, Path record)
            throws IOException, InterruptedException {
        if (scenario == Scenario.PROBES) {
            try (Recorder recorder = new Recorder(record)) {
                new Probes(recorder, folder, setup.seed).run();
            }
            return;
        }
        Hosts hosts = new Hosts(folder);
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), planOf(scenario, setup, hosts));
                Recorder recorder = new Recorder(record)) {
            Scene scene = sceneOf(recorder, scenario.seedFrom(setup.seed), AuditLogin.to(cluster), cluster.servers());
            scene.allowClockError(Duration.ZERO);
            Director director = new Director(setup, cluster, hosts, scene);
            try {
                director.play(scenario);
            } finally {
                scene.writing = false;
                scene.reading = false;
            }
        }
    }

    /** Records a running cluster, whose faults come from outside and must end within the given time. */
    public static void watch(Setup setup, String servers, Duration faults, Path record)
            throws IOException, InterruptedException {
        try (Recorder recorder = new Recorder(record)) {
            Scene scene = sceneOf(recorder, setup.seed, AuditLogin.from(System.getenv()), servers);
            scene.allowClockError(OUTSIDE_CLOCK_ERROR);
            AuditRun run = new AuditRun(scene);
            startAll(run, setup.load);
            scene.step("ready for " + faults.toSeconds() + " s of faults");
            Scene.sleep(faults.toMillis());
            run.finish(AuditRun.HEALTHY_MILLIS);
        }
    }

    public static void deleteClusters(Path folder) throws IOException {
        try (Stream<Path> children = Files.list(folder)) {
            children.filter(LocalCluster::isIn)
                    .forEach(child -> LocalCluster.in(child).delete());
        }
    }

    private static ClusterPlan planOf(Scenario scenario, Setup setup, Hosts hosts) {
        Map<String, String> settings = new HashMap<>(Map.of("testing.fault.switch", "true"));
        if (hasMoves(scenario, setup)) {
            settings.put("cluster.moves", "true");
        } else {
            settings.put("cluster.shards", Integer.toString(setup.shards));
        }
        if (scenario == Scenario.RETENTION) {
            settings.put("retention", RETENTION.toSeconds() + "s");
        } else if (scenario == Scenario.HEAVY || scenario == Scenario.BROAD) {
            settings.put("retention", HEAVY_RETENTION.toSeconds() + "s");
        }
        // On three nodes each has all the load, so the least is written in all.
        return ClusterPlan.of(scenario == Scenario.HEAVY ? 3 : setup.nodes)
                .withPrograms(hosts::programOf)
                .withSecurity(setup.secure)
                .withSettings(settings);
    }

    /** An earlier release does not know the setting. */
    private static boolean hasMoves(Scenario scenario, Setup setup) {
        return setup.moves && scenario != Scenario.UPGRADE;
    }

    private static Scene sceneOf(Recorder recorder, long seed, AuditLogin login, String servers) {
        try (BraidClient client = login.connect(servers, AuditRun.PATIENCE)) {
            return new Scene(
                    recorder,
                    seed,
                    login,
                    client.await(client.admin().awaitReady()).nodes());
        }
    }

    private static void startAll(AuditRun run, int load) throws IOException, InterruptedException {
        run.define();
        run.startStockClients(Role.EXACT);
        run.startLibraryClients(Role.FOLLOWER);
        run.startHttpTeams();
        run.startSteadyFlood(load);
        Scene.sleep(AuditRun.HEALTHY_MILLIS);
    }

    private void play(Scenario scenario) throws IOException, InterruptedException {
        if (hasMoves(scenario, setup) && !LOSSES.contains(scenario)) {
            run.startShardMoves();
        }
        switch (scenario) {
            case FAULTS -> {
                startAll(run, setup.load);
                run.perform("faults", random -> faults(random).causeAll());
                run.finish(AuditRun.HEALTHY_MILLIS);
            }
            case CUTS -> cut();
            case ABSENT -> cause(random -> new AbsenceScenario(scene, cluster, faults(random), random).causeAll());
            case SLOW -> cause(random -> new Slowdowns(scene, cluster, faults(random), random).causeAll());
            case HEAVY ->
                flood(
                        run::startHeavyFlood,
                        random -> new KeptSegmentsScenario(scene, cluster, faults(random)).causeAll());
            case BROAD -> flood(run::startBroadFlood, random -> causeAroundRetention(faults(random)));
            case RETENTION -> trim();
            case RECOVERY -> lose(LossScenarios::recoverFromFollower);
            case DEPOSED -> lose(LossScenarios::recoverFromDeposedLeader);
            case WHOLESALE -> lose(LossScenarios::recoverAllAtOnce);
            case BLACKOUT -> lose(LossScenarios::recoverAfterBlackout);
            case RESTORE -> lose(LossScenarios::restore);
            case UPGRADE -> upgrade();
            case PROBES -> throw new IllegalArgumentException("The probes start their own clusters.");
        }
    }

    private void cause(Scene.Task faults) throws IOException, InterruptedException {
        startAll(run, setup.load);
        run.perform("faults", faults);
        run.finish(0);
    }

    private void flood(Runnable startFlood, Scene.Task faults) throws IOException, InterruptedException {
        defineWithRetention(HEAVY_RETENTION);
        run.startStockClients(Role.EXACT);
        run.startLibraryClients(Role.FOLLOWER);
        run.startHttpTeams();
        startFlood.run();
        Scene.sleep(AuditRun.HEALTHY_MILLIS);
        run.perform("faults", faults);
        run.finish(BRIEFLY_MILLIS);
    }

    /** Below the rate at which segments are kept, no file shows when the first history has expired. */
    private void causeAroundRetention(ProcessFaults faults) throws IOException {
        long expiry = scene.now() + HEAVY_RETENTION.toMillis();
        faults.causeEach(KeptSegmentsScenario.BEFORE_TRIMMING);
        Scene.sleep(expiry - scene.now());
        faults.causeEach(KeptSegmentsScenario.WHILE_TRIMMING);
    }

    private void defineWithRetention(Duration retention) throws IOException, InterruptedException {
        scene.recorder.add(new Retained(retention.toMillis()));
        run.define();
        run.resize(Scene.MOST_STREAMS);
        run.startReferences();
    }

    private void cut() throws IOException, InterruptedException {
        try (LinkRelay links = LinkRelay.between(cluster, hosts)) {
            startAll(run, setup.load);
            run.perform("cuts", random -> new Cuts(scene, cluster, links, random).causeAll());
            run.finish(0);
        }
    }

    private void trim() throws IOException, InterruptedException {
        defineWithRetention(RETENTION);
        startWithBallast(Role.EXACT);
        Scene.sleep(RETENTION.multipliedBy(3).dividedBy(2).toMillis());
        run.perform(
                "faults",
                random ->
                        faults(random).causeEach(List.of(Kind.KILL, Kind.EMPTY_DISK, Kind.KILL_ALL, Kind.CLOCK_AHEAD)));
        run.finish(BRIEFLY_MILLIS);
    }

    /** A loss may take a resize with it, so every stream is made first. It may take a group's checkpoints too. */
    private void lose(ToLongFunction<LossScenarios> loss) throws IOException, InterruptedException {
        run.define();
        run.resize(Scene.MOST_STREAMS);
        startWithBallast(Role.GROUP);
        if (setup.moves) {
            run.perform("moves", random -> new ShardMoves(scene).move(MOVES_BEFORE_A_LOSS, random));
        }
        Scene.sleep(BRIEFLY_MILLIS);
        run.perform(
                "loss",
                random ->
                        run.resumeAround(loss.applyAsLong(new LossScenarios(scene, cluster, faults(random), random))));
        run.startReadersAgain();
        run.finish(AuditRun.HEALTHY_MILLIS);
    }

    private void startWithBallast(Role ofHttpGroup) {
        run.startStockClients(ofHttpGroup);
        run.startLibraryClients(Role.FOLLOWER);
        Flood.ballast(scene, scene.feed + "-ballast", setup.load);
    }

    /** The library speaks only to its own release, so its clients start once the nodes are upgraded. */
    private void upgrade() throws IOException, InterruptedException {
        Upgrade upgrade = new Upgrade(scene, cluster, hosts);
        upgrade.installOld(requireNonNull(setup.oldRelease));
        run.define();
        run.startStockClients(Role.EXACT);
        for (int streams : List.of(7, 3, 5)) {
            Scene.sleep(BRIEFLY_MILLIS / 2);
            run.resize(streams);
        }
        run.perform("upgrade", random -> upgrade.run(faults(random), random));
        run.startLibraryClients(Role.EXACT);
        run.startSteadyFlood(setup.load);
        run.perform("faults", random -> faults(random).causeEach(List.of(Kind.KILL, Kind.EMPTY_DISK, Kind.KILL_ALL)));
        run.finish(BRIEFLY_MILLIS);
    }

    private ProcessFaults faults(Random random) {
        return new ProcessFaults(scene, cluster, hosts, random);
    }
}
