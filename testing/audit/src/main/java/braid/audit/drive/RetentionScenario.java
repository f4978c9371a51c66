package braid.audit.drive;

import braid.audit.drive.FrontendProbe.Mark;
import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.audit.record.Recorder;
import braid.client.BraidClient;
import braid.local.LocalCluster;
import braid.model.BraidException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Lets two changes expire and a disk be replaced, then reads from between them and from after them. */
record RetentionScenario(Recorder recorder, LocalCluster cluster) {
    static final Duration TIME = Duration.ofSeconds(10);
    static final Map<String, String> SETTINGS = Map.of("retention", TIME.toSeconds() + "s");
    static final String EXPIRED = "CURSOR_EXPIRED";
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** Each probe has its own table, so that the change that it should get is fresh however long the others took. */
    private record Trial(FrontendProbe probe, String table, Mark between, Mark after) {}

    void run() throws IOException, InterruptedException {
        AuditLogin login = AuditLogin.to(cluster);
        try (BraidClient client = login.connect(cluster.servers(), FrontendProbe.TIMEOUT)) {
            List<Trial> trials = new ArrayList<>();
            for (FrontendProbe probe : FrontendProbe.everywhereIn(cluster)) {
                String table = probe.toString();
                FrontendProbe.createTable(client, table);
                trials.add(new Trial(
                        probe,
                        table,
                        FrontendProbe.save(client, table, "first"),
                        FrontendProbe.save(client, table, "second")));
            }
            Scene.await(PATIENCE, () -> trials.stream().allMatch(trial -> hasExpired(client, trial.between)));
            cluster.kill(0);
            cluster.wipeDisk(0);
            cluster.start(0);
            cluster.awaitReady();
            for (Trial trial : trials) {
                FrontendProbe probe = trial.probe;
                client.await(client.writer().put(trial.table, "third", ""));
                expect(probe, "[third]", probe.readAfter(trial.after, login));
                expect(probe, probe.refusal(EXPIRED), probe.readAfter(trial.between, login));
            }
        }
    }

    private void expect(FrontendProbe probe, String expected, String outcome) {
        recorder.add(new Probed(Subject.EXPIRY, probe.toString(), expected, outcome));
    }

    static boolean hasExpired(BraidClient client, Mark mark) {
        try {
            FrontendProbe.readAll(client, mark.options());
            return false;
        } catch (BraidException e) {
            if (!e.code().name().equals(EXPIRED)) {
                throw e;
            }
            return true;
        }
    }
}
