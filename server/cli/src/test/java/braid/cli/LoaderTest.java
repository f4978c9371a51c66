package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.BraidClient;
import braid.json.ChangeLines;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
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

    @Test
    void aLineThatAPinnedTableRefusesIsABadLine(@TempDir Path folder) throws IOException {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(1));
                BraidClient client = BraidClient.connect(cluster.servers())) {
            Shell shell = new Shell(cluster.address(0));
            client.await(client.admin().createPinnedTable("copy", 2));
            String line = "{\"key\": \"%s\", \"value\": \"v\", \"partition\": %d, \"timestamp\": 1}\n";
            String lines = line.formatted("first", 0) + line.formatted("bad", 7) + line.formatted("last", 1);
            Path file = Files.writeString(folder.resolve("lines"), lines);

            assertThat(shell.run("put", "copy", "--file", file).err()).contains("names 7", "Nothing was saved.");
            assertThat(shell.pipe(lines, "put", "copy", "--file", "-").err()).contains("names 7", "and no more");

            assertThat(shell.run("tail", "copy", "--until-now").succeeded())
                    .contains("first")
                    .hasLineCount(1);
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
