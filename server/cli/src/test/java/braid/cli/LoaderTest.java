package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.BraidClient;
import braid.json.ChangeLines;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LoaderTest {
    @Test
    void aSlowPipeHearsOfARefusalBeforeItEnds(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1));
                BraidClient client = BraidClient.connect(cluster.servers())) {
            SlowLines lines = new SlowLines();
            Loader loader = new Loader(client, "missing", Duration.ofMinutes(1));

            assertThatThrownBy(() -> loader.load(new ChangeLines(lines, null))).hasMessageContaining("'missing'");
            assertThat(lines.available()).isPositive();
            client.abort(); // As the command does after a failure. A close would report the writes behind it.
        }
    }

    /** Gives a line every 10 ms. */
    private static final class SlowLines extends ByteArrayInputStream {
        private static final String LINE = "{\"key\": \"a\", \"value\": \"b\"}\n";

        SlowLines() {
            super(LINE.repeat(3000).getBytes(UTF_8));
        }

        @Override
        public synchronized int read(byte[] into, int offset, int length) {
            LockSupport.parkNanos(10_000_000);
            return super.read(into, offset, Math.min(length, LINE.length()));
        }
    }
}
