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
import braid.model.Stamps;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Reads from {@code earliest} when one shard has been trimmed beyond changes that the others still keep. */
record UnevenHistory(Recorder recorder, LocalCluster cluster) {
    private static final String TABLE = "uneven";
    private static final Duration AHEAD = Duration.ofDays(2);
    private static final int NODES = 3;
    private static final int KEYS = 100;
    private static final int LARGE_VALUES = 200;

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
            expectFromEarliest(probe, "after a wrong clock", keys("kept"));
        }
    }

    static void setClockErrors(Hosts hosts, Duration error) throws IOException {
        for (int node = 0; node < NODES; node++) {
            hosts.setClockError(node, error);
        }
    }

    /** One key's shard outgrows the size limit, and loses its oldest file. */
    void trimOneShard(Random random) throws IOException, InterruptedException {
        List<String> kept;
        try (BraidClient client = AuditLogin.to(cluster).connect(cluster.servers(), FrontendProbe.TIMEOUT)) {
            client.await(client.admin().createTable(TABLE, Scene.PARTITIONS, "", 1));
            client.await(client.admin().createFeed("by-shard", List.of(TABLE), 3));
            write(client, keys("cold"));
            write(client, List.of("hot"));
            kept = IntStream.range(0, 3)
                    .mapToObj(stream ->
                            FrontendProbe.readAll(
                                            client, ReadOptions.feed("by-shard").streams(stream))
                                    .stream()
                                    .map(Change::keyText)
                                    .toList())
                    .filter(keys -> !keys.contains("hot"))
                    .flatMap(List::stream)
                    .toList();
            List<Change> all = FrontendProbe.readAll(client, ReadOptions.feed(TABLE));
            Mark beforeFlood =
                    new Mark(TABLE, Event.UNKNOWN, all.get(KEYS).cursor().toString(), KEYS + 1);
            byte[] bytes = new byte[300_000];
            for (int i = 0; i < LARGE_VALUES; i++) {
                random.nextBytes(bytes);
                client.await(
                        client.writer().put(TABLE, "hot", Base64.getEncoder().encodeToString(bytes)));
            }
            boolean trimmed = Scene.await(AuditRun.PATIENCE, () -> RetentionScenario.hasExpired(client, beforeFlood));
            expect(
                    "whether one shard is trimmed and others are not",
                    "true",
                    Boolean.toString(trimmed && !kept.isEmpty()));
        }
        for (FrontendProbe probe : FrontendProbe.everywhereIn(cluster)) {
            if (probe.frontend() == FrontendProbe.Frontend.KAFKA) {
                expectRefusalFromEarliest(probe);
            } else {
                expectFromEarliest(probe, "with one shard trimmed by size", kept);
            }
        }
    }

    /** Offsets are dense, so a Kafka consumer cannot get the kept changes. It must be told. */
    private void expectRefusalFromEarliest(FrontendProbe probe) throws IOException, InterruptedException {
        AuditLogin login = AuditLogin.to(cluster);
        String outcome = probe.readAfter(probe.earliest(TABLE, login), login);
        expect(
                probe + " with one shard trimmed by size",
                Event.KAFKA_REFUSAL,
                outcome.startsWith("[") ? "no error" : outcome);
    }

    private void expectFromEarliest(FrontendProbe probe, String when, List<String> kept)
            throws IOException, InterruptedException {
        AuditLogin login = AuditLogin.to(cluster);
        String outcome = probe.readAfter(probe.earliest(TABLE, login), login);
        List<String> got = List.of(outcome.split("[\\[\\], ]+", -1));
        long count = kept.stream().filter(got::contains).count();
        expect(
                probe + " " + when,
                kept.size() + " kept keys",
                outcome.startsWith("[") ? count + " kept keys" : outcome);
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
