package braid.audit.drive;

import braid.audit.drive.FrontendProbe.Mark;
import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.audit.record.Recorder;
import braid.client.BraidClient;
import braid.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Asks where history begins while every shard is being trimmed, and reads from there only seconds later. */
final class HeadStart {
    private static final String TABLE = "trickle";
    private static final String WHOLE = "all that is within retention, in order";
    private static final int DELAY_MILLIS = 2_000;
    /** A stamp is the end of a tick, so one that another shard gives a little later may be lower. */
    private static final int TICK_SLACK_MILLIS = 100;

    private final Recorder recorder;
    private final LocalCluster cluster;
    /** When each change was sent. Its key is its index. */
    private final List<Long> sentAt = new CopyOnWriteArrayList<>();

    HeadStart(Recorder recorder, LocalCluster cluster) {
        this.recorder = recorder;
        this.cluster = cluster;
    }

    void run() throws IOException, InterruptedException {
        AuditLogin login = AuditLogin.to(cluster);
        ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();
        try (BraidClient client = login.connect(cluster.servers(), FrontendProbe.TIMEOUT)) {
            client.await(client.admin().createTable(TABLE, Scene.PARTITIONS, "", 1));
            List<FrontendProbe> probes = FrontendProbe.everywhereIn(cluster);
            Mark beginning = probes.get(0).earliest(TABLE, login);
            var unused = writer.scheduleWithFixedDelay(() -> write(client), 0, 50, TimeUnit.MILLISECONDS);
            Scene.await(Duration.ofMinutes(1), () -> RetentionScenario.hasExpired(client, beginning));
            Mark first = probes.get(0).earliest(TABLE, login);
            for (FrontendProbe probe : probes) {
                Mark mark = probe.earliest(TABLE, login);
                long keptSince = recorder.now() - RetentionScenario.TIME.toMillis() + TICK_SLACK_MILLIS;
                Scene.sleep(DELAY_MILLIS);
                int sentBeforeRead = sentAt.size();
                expect(probe + " from earliest", WHOLE, judge(probe.readAfter(mark, login), keptSince, sentBeforeRead));
            }
            // However many start there, they must not hold retention up.
            expect(
                    "the first start, at the end",
                    RetentionScenario.EXPIRED,
                    probes.get(0).readAfter(first, login));
        } finally {
            writer.shutdownNow();
        }
    }

    private void write(BraidClient client) {
        String key = Integer.toString(sentAt.size());
        sentAt.add(recorder.now());
        client.await(client.writer().put(TABLE, key, ""));
    }

    /** Returns the outcome of a read unchanged, unless it is as promised. */
    private String judge(String outcome, long keptSince, int sentBeforeRead) {
        if (!outcome.matches("\\[\\d.*]")) {
            return outcome;
        }
        List<Integer> keys = Arrays.stream(
                        outcome.substring(1, outcome.length() - 1).split(", "))
                .map(Integer::valueOf)
                .toList();
        List<Integer> owed = IntStream.rangeClosed(0, Math.max(sentBeforeRead - 2, keys.get(keys.size() - 1)))
                .filter(key -> sentAt.get(key) >= keptSince)
                .boxed()
                .toList();
        // Shards are trimmed to different points, so some of what is past retention may come too.
        return keys.containsAll(owed)
                        && keys.equals(keys.stream().distinct().sorted().toList())
                ? WHOLE
                : outcome;
    }

    private void expect(String request, String expected, String outcome) {
        recorder.add(new Probed(Subject.HEAD_START, request, expected, outcome));
    }
}
