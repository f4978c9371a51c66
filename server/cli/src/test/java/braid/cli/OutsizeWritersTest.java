package braid.cli;

import braid.client.BraidClient;
import braid.client.Start;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** A crowd of named writers sends the smallest nodes values of 8 MiB. */
final class OutsizeWritersTest extends SmallHeapFixture {
    private static final int WRITERS = 8;
    private static final int VALUES = 8;

    @Test
    void writersSideBySideAllGetTheirValuesSaved() throws Exception {
        List<BraidClient> clients = new ArrayList<>();
        try {
            List<LargeValues> tables = new ArrayList<>();
            List<Callable<Object>> floods = new ArrayList<>();
            for (int n = 0; n < WRITERS; n++) {
                clients.add(BraidClient.builder()
                        .servers(cluster.servers())
                        .timeout(Duration.ofMinutes(3))
                        .build());
                LargeValues values = new LargeValues(this, clients.get(n), "large" + n, 1);
                tables.add(values);
                floods.add(Executors.callable(() -> values.flood(VALUES)));
            }
            allAtOnce(floods);
            restartAll();
            for (LargeValues values : tables) {
                values.assertGivenBy(List.of(() -> values.readWithLibrary(Start.earliest())));
            }
        } finally {
            clients.forEach(BraidClient::abort);
        }
    }
}
