package braid.audit.drive;

import braid.audit.drive.FrontendProbe.Frontend;
import braid.audit.drive.FrontendProbe.Mark;
import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.audit.record.Recorder;
import braid.client.Admin;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.local.LocalCluster;
import braid.model.BraidException;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.AdminProtocol.Span;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Moves a partition to and fro, fills the catalog until it drops the old layouts, and restarts all nodes with one disk
 * empty. Then it reads from before the moves and from after them.
 */
record OldLayouts(Recorder recorder, LocalCluster cluster) {
    private static final String TABLE = "moved";
    private static final String BALLAST = "ballast";
    private static final int MOVES = 6;
    /** The first layout and the last two. */
    private static final int KEPT_LAYOUTS = 3;

    void run() throws IOException, InterruptedException {
        AuditLogin login = AuditLogin.to(cluster);
        try (BraidClient client = login.connect(cluster.servers(), FrontendProbe.TIMEOUT)) {
            Admin admin = client.admin();
            FrontendProbe.createTable(client, TABLE);
            client.await(admin.reshape(TABLE, new Shape.Resize(3)));
            Mark beforeMoves = latest(client, 1);
            Mark ofBystander = latest(client, 2);
            move(client, 1);
            client.await(client.writer().put(TABLE, "missed", ""));
            Mark afterLastChange = latest(client, 1);
            for (int move = 2; move <= MOVES; move++) {
                move(client, move % 2);
            }
            // Only a trimmed change shows that the layouts before it are old.
            Mark ofWholeFeed = FrontendProbe.save(client, TABLE, "first");
            Mark afterMoves = latest(client, 0);
            fillCatalog(client);
            Scene.await(Duration.ofMinutes(1), () -> layouts(client) <= KEPT_LAYOUTS);
            expect("the layouts that are left", Integer.toString(KEPT_LAYOUTS), Integer.toString(layouts(client)));

            restart();
            client.await(client.writer().put(TABLE, "second", ""));
            expect("a new group", "[second]", readAsGroup(client));
            for (FrontendProbe probe : FrontendProbe.everywhereIn(cluster)) {
                expect(probe + " of the whole feed", "[second]", probe.readAfter(ofWholeFeed, login));
                if (probe.frontend() != Frontend.KAFKA) {
                    expect(probe + " after the moves", "[second]", probe.readAfter(afterMoves, login));
                    expect(probe + " of a stream that took no part", "[]", probe.readAfter(ofBystander, login));
                    expect(probe + " of an idle stream, before moves", "[]", probe.readAfter(afterLastChange, login));
                    expect(probe + " before the moves", RetentionScenario.EXPIRED, probe.readAfter(beforeMoves, login));
                }
            }
        }
    }

    private static void move(BraidClient client, int stream) {
        client.await(client.admin().reshape(TABLE, new Shape.Move(TABLE, List.of(new Span(0, 0)), stream)));
        Scene.sleep(500);
    }

    /** Lengthens retention too, so that the next change outlasts the reads. */
    private void restart() throws IOException {
        List<Integer> nodes = cluster.running();
        for (int node : nodes) {
            cluster.kill(node);
            Path settings = cluster.dataDir(node).resolveSibling("braid.conf");
            Files.writeString(settings, Files.readString(settings).replaceAll("(?m)^retention =.*", "retention = 1h"));
        }
        cluster.wipeDisk(1);
        nodes.parallelStream().forEach(cluster::start);
        cluster.awaitReady();
    }

    private static Mark latest(BraidClient client, int stream) {
        try (Reader reader =
                client.reader(ReadOptions.feed(TABLE).streams(stream).from(Start.latest()))) {
            return new Mark(TABLE, stream, reader.start().get(0).toString(), 0);
        }
    }

    /** Adds more than 1 MiB, as the prefixes of feeds. */
    private static void fillCatalog(BraidClient client) {
        client.await(client.admin().createTable(BALLAST, 1, Scene.DELIMITER, 1));
        List<String> prefixes = IntStream.range(0, 1_000)
                .mapToObj(number -> String.format(Locale.ROOT, "%0200d", number) + Scene.DELIMITER)
                .toList();
        for (int i = 0; i < 6; i++) {
            client.await(client.admin().createFeed(BALLAST + i, List.of(BALLAST), prefixes, 1));
        }
    }

    private static int layouts(BraidClient client) {
        return client.await(client.describe(TABLE)).layouts().size();
    }

    private static String readAsGroup(BraidClient client) {
        GroupOptions options = GroupOptions.of(TABLE, TABLE).startingAt(Start.earliest());
        List<String> keys = new ArrayList<>();
        try (GroupWorker worker = client.join(options.untilNow())) {
            while (!worker.isFinished()) {
                Batch batch = worker.poll(NativeClients.POLL);
                if (batch != null) {
                    batch.forEach(change -> keys.add(change.keyText()));
                }
            }
            return keys.toString();
        } catch (BraidException refusal) {
            return refusal.code().name();
        }
    }

    private void expect(String request, String expected, String outcome) {
        recorder.add(new Probed(Subject.OLD_LAYOUTS, request, expected, outcome));
    }
}
