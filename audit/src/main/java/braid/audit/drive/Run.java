package braid.audit.drive;

import braid.audit.drive.Probe.Mark;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Stream;
import braid.audit.record.Recorder;
import braid.client.Admin;
import braid.client.BraidClient;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** One run: load while healthy, through faults and healthy again, then a quiet spell and the reference reads. */
public final class Run {
    private static final String MAIN = "main";
    private static final String RETENTION = "retention";
    private static final String RECOVERY = "recovery";
    private static final long HEALTHY_MILLIS = 13_000;
    private static final long QUIET_MILLIS = 3_000;
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int IDLE_PARTITIONS = 1_000_000;

    /** Clocks are set from outside a running cluster, by at most this much. */
    private static final Duration OUTSIDE_CLOCK_ERROR = Duration.ofDays(30);

    /**
     * The local cluster.
     *
     * @param oldRelease the jar that its nodes run until they are upgraded, or null
     */
    public record Setup(
            int nodes, int shards, boolean secure, @Nullable Path oldRelease) {}

    private final Scene scene;
    private final BraidClient client;
    private final Operator operator;
    private final NativeClients natives;
    /** The threads that end when writing does. */
    private final List<Thread> active = new ArrayList<>();

    private Run(Recorder recorder, long seed, Login login, BraidClient client) {
        this.client = client;
        this.scene = new Scene(
                recorder, seed, login, client.await(client.admin().awaitReady()).nodes());
        this.operator = new Operator(scene);
        this.natives = new NativeClients(scene);
    }

    /** Records a cluster of its own through every fault, and small ones for the probes. All stay in the folder. */
    public static void onLocalCluster(Path record, long seed, int load, Path folder, Setup setup) throws IOException {
        Hosts hosts = new Hosts(folder, setup.oldRelease);
        ClusterPlan plan = ClusterPlan.of(setup.nodes)
                .withPrograms(hosts::programOf)
                .withSecurity(setup.secure)
                .withSettings(Map.of("testing.fault.switch", "true", "cluster.shards", Integer.toString(setup.shards)));
        try (LocalCluster cluster = LocalCluster.up(folder.resolve(MAIN), plan);
                BraidClient client = Login.to(cluster).connect(cluster.servers(), PATIENCE);
                Recorder recorder = new Recorder(record)) {
            Run run = new Run(recorder, seed, Login.to(cluster), client);
            run.scene.allowClockError(Duration.ZERO);
            Flood steady = run.start(load);
            Scene.sleep(HEALTHY_MILLIS);
            Thread probes = run.scene.spawn("probes", random -> probe(recorder, folder, random));
            run.awaitEnd(run.scene.spawn("faults", random -> new Faults(run.scene, cluster, hosts, random).run()), 10);
            run.awaitEnd(probes, 2);
            run.finish(steady);
        }
    }

    private static void probe(Recorder recorder, Path folder, Random random) throws IOException, InterruptedException {
        ClusterPlan three = ClusterPlan.of(3);
        Mark foreign;
        try (LocalCluster cluster =
                LocalCluster.up(folder.resolve(RETENTION), three.withSettings(Retention.SETTINGS))) {
            foreign = BadCursors.firstMarkIn(cluster);
            new Retention(recorder, cluster).run();
            new HeadStart(recorder, cluster).run();
            new OldLayouts(recorder, cluster).run();
        }
        try (LocalCluster cluster = LocalCluster.up(folder.resolve(RECOVERY), three.withSecurity(true))) {
            new BadCursors(recorder, cluster).run(foreign, random);
            new Limits(recorder, cluster).run(random);
            new Access(recorder, cluster).run(random);
            new Recovery(recorder, cluster).run(random);
        }
    }

    public static void deleteClusters(Path folder) {
        List.of(MAIN, RETENTION, RECOVERY)
                .forEach(name -> LocalCluster.in(folder.resolve(name)).delete());
    }

    /** Records a running cluster, whose faults come from outside and must end within the given time. */
    public static void onServers(Path record, long seed, int load, String servers, Duration faults) throws IOException {
        Login login = Login.from(System.getenv());
        try (BraidClient client = login.connect(servers, PATIENCE);
                Recorder recorder = new Recorder(record)) {
            Run run = new Run(recorder, seed, login, client);
            run.scene.allowClockError(OUTSIDE_CLOCK_ERROR);
            Flood steady = run.start(load);
            Scene.sleep(HEALTHY_MILLIS);
            run.scene.step("ready for " + faults.toSeconds() + " s of faults");
            Scene.sleep(faults.toMillis());
            run.finish(steady);
        }
    }

    /** Starts every client, and returns the steady flood of so many writes a second. */
    private Flood start(int load) {
        Admin admin = client.admin();
        List<String> tables = new ArrayList<>(scene.tables);
        client.await(admin.createTable(tables.get(0), Scene.PARTITIONS));
        client.await(admin.createTable(tables.get(1), Scene.PARTITIONS, Scene.DELIMITER, Admin.DEFAULT_STREAMS));
        client.await(admin.createFeed(scene.prefixFeed(), List.of(tables.get(1)), NativeClients.PREFIXES, 2));
        tables.add(client.await(admin.createTable(scene.feed + "-idle", IDLE_PARTITIONS))
                .name());
        client.await(admin.createFeed(scene.feed, tables, Scene.FIRST_STREAMS));
        scene.step("writing to " + scene.feed + " on " + scene.nodes.size() + " nodes");

        HttpClients http = new HttpClients(scene);
        KafkaClients kafka = new KafkaClients(scene);
        List<NativeGroup> groups = List.of(new NativeGroup(scene, false), new NativeGroup(scene, true));
        String kafkaGroup = scene.open("kafka-group", Role.GROUP);
        String httpGroup = scene.open("http-group", Role.EXACT_GROUP);
        for (int i = 0; i < 2; i++) {
            String suffix = "-" + i;
            String table = scene.tables.get(i);
            active.add(scene.spawn("native" + suffix, random -> natives.write("native" + suffix, random)));
            active.add(scene.spawn("http" + suffix, random -> http.write("http" + suffix, table, random)));
            active.add(scene.spawn("kafka" + suffix, random -> kafka.write("kafka" + suffix, random)));
            active.add(scene.spawn("native-sample" + suffix, natives::sample));
            active.add(scene.spawn("http-sample" + suffix, http::sample));
            scene.spawn(kafkaGroup + suffix, random -> kafka.work(kafkaGroup, random));
            scene.spawn("checkpoints" + suffix, groups.get(0)::work);
            scene.spawn("own-cursors" + suffix, groups.get(1)::work);
        }
        for (int i = 0; i < Scene.MOST_STREAMS; i++) {
            int stream = i;
            scene.spawn(httpGroup + "-" + stream, random -> http.work(httpGroup, stream, random));
        }
        active.add(scene.spawn("kafka-sample", kafka::sample));
        active.add(scene.spawn("reshape", operator::reshape));
        scene.spawn("native-whole", natives::followWholeFeed);
        scene.spawn("native-streams", natives::followStreams);
        scene.spawn("native-prefixes", natives::followPrefixFeed);
        scene.spawn("native-partition", natives::followPartition);
        scene.spawn("http-whole", http::follow);
        for (HttpTail.Format format : HttpTail.Format.values()) {
            scene.spawn("http-" + format, HttpTail.follower(scene, format));
        }
        scene.spawn("kafka", random -> kafka.follow());
        scene.spawn("health", random -> operator.watchHealth());
        scene.nodes.forEach(node -> scene.spawn("counters", random -> operator.watchCounters(node.address())));
        return Flood.steady(scene, scene.feed + "-steady", load);
    }

    private void finish(Flood steady) {
        awaitEnd(scene.spawn("healing", random -> client.await(client.admin().awaitReady())), 2);
        scene.step("no more faults");
        Scene.sleep(HEALTHY_MILLIS);
        scene.writing = false;
        Scene.await(PATIENCE, () -> scene.isAllAcknowledged() && active.stream().noneMatch(Thread::isAlive));
        active.forEach(thread -> awaitEnd(thread, 0));
        awaitEnd(scene.spawn("describe", random -> operator.describe(client)), 1);
        // The checks report whatever is still missing after these waits.
        Scene.await(PATIENCE, scene::isAllDelivered);
        steady.awaitRead();
        scene.step("quiet");
        Scene.sleep(QUIET_MILLIS);
        operator.quiet = true;
        Scene.sleep(QUIET_MILLIS);
        scene.reading = false;
        Scene.sleep(1_000);
        awaitEnd(scene.spawn("reference", random -> readReferences()), 3);
    }

    private void readReferences() {
        natives.readReference(client, Stream.WHOLE);
        for (int number = 0; number < scene.streamsEver.get(); number++) {
            natives.readReference(client, Stream.ofFeed(number));
        }
        for (int number = 0; number < Scene.FIRST_STREAMS; number++) {
            natives.readReference(client, Stream.ofTopic(number));
        }
    }

    private void awaitEnd(Thread thread, int minutes) {
        if (!Scene.await(Duration.ofMinutes(minutes), () -> !thread.isAlive())) {
            scene.trouble(thread.getName(), "is stuck at " + List.of(thread.getStackTrace()));
        }
    }
}
