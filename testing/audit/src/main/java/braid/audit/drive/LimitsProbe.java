package braid.audit.drive;

import braid.audit.drive.FrontendProbe.Frontend;
import braid.audit.drive.FrontendProbe.Mark;
import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.audit.record.Recorder;
import braid.client.BraidClient;
import braid.local.LocalCluster;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Random;

/**
 * Writes the largest change through each frontend, and ones that are just larger. Then it reads through every frontend.
 */
record LimitsProbe(Recorder recorder, LocalCluster cluster) {
    private static final int KEY_BYTES = 16 << 10;
    private static final int VALUE_BYTES = 1 << 20;
    /** Kafka limits only a record's whole size. Its key may have what the value and the framing leave of 1,120 KiB. */
    private static final int KAFKA_FRAMING_BYTES = 64;

    private static final int KAFKA_KEY_BYTES = (96 << 10) - KAFKA_FRAMING_BYTES;
    private static final String TOO_LARGE = "TOO_LARGE";

    void run(Random random) throws IOException, InterruptedException {
        AuditLogin login = AuditLogin.to(cluster);
        String value = text(VALUE_BYTES, random);
        try (BraidClient client = login.connect(cluster.servers(), FrontendProbe.TIMEOUT)) {
            for (Frontend frontend : Frontend.values()) {
                FrontendProbe writer = new FrontendProbe(cluster, random.nextInt(cluster.size()), frontend);
                String key = text(frontend == Frontend.KAFKA ? KAFKA_KEY_BYTES : KEY_BYTES, random);
                String table = "largest-" + frontend;
                FrontendProbe.createTable(client, table);
                Mark mark = FrontendProbe.save(client, table, "first");
                String longer = key + "x".repeat(frontend == Frontend.KAFKA ? KAFKA_FRAMING_BYTES : 1);
                expect(writer + " writes a longer key", TOO_LARGE, writer.write(table, longer, value, login));
                expect(writer + " writes a longer value", TOO_LARGE, writer.write(table, "key", value + "x", login));
                expect(writer + " writes the largest", FrontendProbe.SAVED, writer.write(table, key, value, login));
                for (Frontend other : Frontend.values()) {
                    FrontendProbe reader = new FrontendProbe(cluster, random.nextInt(cluster.size()), other);
                    String largest = List.of(FrontendProbe.describe(key, value)).toString();
                    expect(reader + " reads " + table, largest, reader.readAfter(mark, login));
                }
            }
        }
    }

    private static String text(int length, Random random) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes).substring(0, length);
    }

    private void expect(String request, String expected, String outcome) {
        recorder.add(new Probed(Subject.LIMITS, request, expected, outcome));
    }
}
