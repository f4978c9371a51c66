import static java.nio.charset.StandardCharsets.ISO_8859_1;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Scan;
import braid.client.Start;
import braid.wire.Bytes;
import java.io.IOException;
import java.time.Duration;

/** Reads the feed "all" from now on, into a {@link Tally}. */
public final class Consumer {
    public static void main(String[] arguments) throws IOException {
        Tally tally = new Tally();
        try (BraidClient braid = BraidClient.connect(arguments[0]);
                Reader reader = braid.reader(ReadOptions.feed("all").from(Start.latest()))) {
            tally.run(() -> take(reader, tally));
        }
    }

    private static void take(Reader reader, Tally tally) {
        Batch batch = reader.poll(Duration.ofMillis(100));
        if (batch == null) {
            return;
        }
        for (Scan scan = batch.scan(); scan.next(); ) {
            Bytes value = scan.bytes().value();
            String json = new String(value.array(), value.offset(), value.length(), ISO_8859_1);
            tally.take(scan.table().name(), scan.bytes().key().text(), json);
        }
    }
}
