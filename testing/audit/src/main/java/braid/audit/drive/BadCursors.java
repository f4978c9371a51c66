package braid.audit.drive;

import braid.audit.drive.FrontendProbe.Frontend;
import braid.audit.drive.FrontendProbe.Mark;
import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.audit.record.Recorder;
import braid.client.Admin;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.local.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.Random;

/** Reads from cursors that are damaged, or sound but of something else. An offset cannot be told from another. */
record BadCursors(Recorder recorder, LocalCluster cluster) {
    private static final String TABLE = "marked";
    private static final String FEED = "two-streams";
    private static final String DAMAGED = "CURSOR_DAMAGED";
    private static final String FOREIGN = "CURSOR_FOREIGN";
    private static final int DAMAGED_PLACES = 4;
    /** Cursors of earlier releases have this length, and are still read. */
    private static final int OLD_LENGTH = 48;

    /** Makes a new cluster's first table, so that those of two clusters agree in all but their cluster. */
    static Mark firstMarkIn(LocalCluster cluster) {
        try (BraidClient client = AuditLogin.to(cluster).connect(cluster.servers(), FrontendProbe.TIMEOUT)) {
            FrontendProbe.createTable(client, TABLE);
            return FrontendProbe.save(client, TABLE, "first");
        }
    }

    void run(Mark ofOtherCluster, Random random) throws IOException, InterruptedException {
        Mark sound = firstMarkIn(cluster);
        Mark ofDroppedFeed;
        Mark ofOtherStream;
        try (BraidClient client = AuditLogin.to(cluster).connect(cluster.servers(), FrontendProbe.TIMEOUT)) {
            FrontendProbe.save(client, TABLE, "second");
            Admin admin = client.admin();
            client.await(admin.createFeed(FEED, List.of(TABLE), 2));
            ofDroppedFeed = new Mark(FEED, 0, startOf(client, 0), 0);
            client.await(admin.dropFeed(FEED));
            client.await(admin.createFeed(FEED, List.of(TABLE), 2));
            ofOtherStream = new Mark(FEED, 0, startOf(client, 1), 0);
        }
        for (FrontendProbe probe : FrontendProbe.everywhereIn(cluster)) {
            if (probe.frontend() == Frontend.KAFKA) {
                continue;
            }
            expect(probe, "a sound cursor", sound, "[second]");
            expect(probe, "another cluster's", ofOtherCluster, FOREIGN);
            expect(probe, "another feed's", sound.withCursor(ofOtherStream.cursor()), FOREIGN);
            expect(probe, "a dropped feed's", ofDroppedFeed, FOREIGN);
            expect(probe, "another stream's", ofOtherStream, FOREIGN);
            for (int length : List.of(OLD_LENGTH, sound.cursor().length() - 1)) {
                expect(probe, "a shortened one", sound.withCursor(sound.cursor().substring(0, length)), DAMAGED);
            }
            for (int i = 0; i < DAMAGED_PLACES; i++) {
                char[] text = sound.cursor().toCharArray();
                int place = random.nextInt(text.length);
                text[place] = text[place] == 'x' ? 'y' : 'x';
                expect(probe, "a changed one", sound.withCursor(new String(text)), DAMAGED);
            }
        }
    }

    private static String startOf(BraidClient client, int stream) {
        try (Reader reader = client.reader(ReadOptions.feed(FEED).streams(stream))) {
            return reader.start().get(0).toString();
        }
    }

    private void expect(FrontendProbe probe, String what, Mark mark, String expected)
            throws IOException, InterruptedException {
        String request = "%s from %s, %s".formatted(probe, what, mark);
        recorder.add(new Probed(Subject.BAD_CURSOR, request, expected, probe.readAfter(mark, AuditLogin.to(cluster))));
    }
}
