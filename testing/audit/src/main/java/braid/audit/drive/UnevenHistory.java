package braid.audit.drive;

import braid.audit.drive.FrontendProbe.Mark;
import braid.audit.record.Event;
import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.audit.record.Recorder;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.local.LocalCluster;
import braid.model.Earliest;
import braid.model.Stamps;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Reads from {@code earliest} when one shard has been trimmed further than the others. */
record UnevenHistory(Recorder recorder, LocalCluster cluster) {
    private static final String TABLE = "uneven";
    private static final Duration AHEAD = Duration.ofDays(2);
    private static final int NODES = 3;
    private static final int KEYS = 100;
    private static final int LARGE_VALUES = 200;

    /** For a change of the catalog to reach every node. */
    private static final int SPREAD_MILLIS = 2_000;

    /** All clocks are ahead for one shard's write. Nobody reads, since a reader would carry its stamp to every shard. */
    void trimChangesFromTheFuture(Hosts hosts) throws IOException, InterruptedException {
        try (BraidClient client = AuditLogin.to(cluster).connect(cluster.servers(), FrontendProbe.TIMEOUT)) {
            client.await(client.admin().createTable(TABLE, Scene.PARTITIONS, "", 1));
            setClockErrors(hosts, AHEAD);
            Scene.sleep(3_000);
            long latest = client.await(client.writer().put(TABLE, "early", "")).stamp();
            setClockErrors(hosts, Duration.ZERO);
            boolean wasAhead = Stamps.toInstant(latest).isAfter(Instant.now().plus(AHEAD.dividedBy(2)));
            expect("whether a change shows the wrong clock", "true", Boolean.toString(wasAhead));
            Scene.sleep(RetentionScenario.TIME.toMillis() * 2);
            write(client, keys("kept"));
        }
        List<FrontendProbe> probes = FrontendProbe.everywhereIn(cluster);
        // The changes must outlast the reads, so one node's frontends are asked.
        for (FrontendProbe probe : probes.subList(0, FrontendProbe.Frontend.values().length)) {
            expectFromEarliest(probe, "after a wrong clock", keys("kept"), List.of());
        }
    }

    static void setClockErrors(Hosts hosts, Duration error) throws IOException {
        for (int node = 0; node < NODES; node++) {
            hosts.setClockError(node, error);
        }
    }

    /** One key's shard outgrows the size limit. The table then has one beginning, in all shards and for all frontends. */
    void trimOneShard(Random random) throws IOException, InterruptedException {
        try (BraidClient client = AuditLogin.to(cluster).connect(cluster.servers(), FrontendProbe.TIMEOUT)) {
            client.await(client.admin().createTable(TABLE, Scene.PARTITIONS, "", 1));
            write(client, keys("cold"));
            write(client, List.of("hot"));
            List<Change> all = FrontendProbe.readAll(client, ReadOptions.feed(TABLE));
            Mark beforeFlood =
                    new Mark(TABLE, Event.UNKNOWN, all.get(KEYS).cursor().toString(), KEYS + 1);
            byte[] bytes = new byte[300_000];
            for (int i = 0; i < LARGE_VALUES; i++) {
                random.nextBytes(bytes);
                client.await(
                        client.writer().put(TABLE, "hot", Base64.getEncoder().encodeToString(bytes)));
            }
            write(client, keys("kept"));
            boolean isCut = Scene.await(
                    AuditRun.PATIENCE,
                    () -> RetentionScenario.hasExpired(client, beforeFlood) && beginsWithTheFlood(client));
            expect("whether the table is cut in all shards", "true", Boolean.toString(isCut));
            for (FrontendProbe probe : FrontendProbe.everywhereIn(cluster)) {
                if (probe.frontend() == FrontendProbe.Frontend.KAFKA) {
                    expectRefusalFromEarliest(probe);
                }
            }
            client.await(client.admin().setEarliest(TABLE, Earliest.KEPT));
        }
        Scene.sleep(SPREAD_MILLIS);
        for (FrontendProbe probe : FrontendProbe.everywhereIn(cluster)) {
            expectFromEarliest(probe, "with one shard trimmed by size", keys("kept"), keys("cold"));
        }
    }

    private static boolean beginsWithTheFlood(BraidClient client) {
        return FrontendProbe.readAll(client, ReadOptions.feed(TABLE)).stream()
                .noneMatch(change -> change.keyText().startsWith("cold"));
    }

    /** Kafka has no notice of removed changes, so by default its consumer must be refused. */
    private void expectRefusalFromEarliest(FrontendProbe probe) throws IOException, InterruptedException {
        AuditLogin login = AuditLogin.to(cluster);
        String outcome = probe.readAfter(probe.earliest(TABLE, login), login);
        expect(
                probe + " with one shard trimmed by size",
                Event.KAFKA_REFUSAL,
                outcome.startsWith("[") ? "no error" : outcome);
    }

    private void expectFromEarliest(FrontendProbe probe, String when, List<String> kept, List<String> removed)
            throws IOException, InterruptedException {
        AuditLogin login = AuditLogin.to(cluster);
        String outcome = probe.readAfter(probe.earliest(TABLE, login), login);
        List<String> got = List.of(outcome.split("[\\[\\], ]+", -1));
        long count = kept.stream().filter(got::contains).count();
        expect(
                probe + " " + when,
                kept.size() + " kept keys and 0 removed ones",
                outcome.startsWith("[")
                        ? count + " kept keys and "
                                + removed.stream().filter(got::contains).count() + " removed ones"
                        : outcome);
    }

    private static List<String> keys(String prefix) {
        return IntStream.range(0, KEYS).mapToObj(number -> prefix + number).toList();
    }

    private static void write(BraidClient client, List<String> keys) {
        for (String key : keys) {
            var unused = client.writer().put(TABLE, key, "");
        }
        client.await(client.writer().flush());
    }

    private void expect(String request, String expected, String outcome) {
        recorder.add(new Probed(Subject.EARLIEST, request, expected, outcome));
    }
}
