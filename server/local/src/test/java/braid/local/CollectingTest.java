package braid.local;

import static org.assertj.core.api.Assertions.assertThat;

import braid.server.Server;
import braid.wire.Bytes;
import braid.wire.Codec;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CollectingTest {
    /** Some threads compress all the time, while others make large garbage. About half of the heap is always free or garbage. */
    public static final class Busy {
        static final byte[][] KEPT = new byte[1500][];
        static volatile byte[] garbage;

        public static void main(String[] arguments) throws InterruptedException {
            byte[] text = new byte[100_000];
            Random random = new Random(1);
            for (int i = 0; i < text.length; i++) {
                text[i] = (byte) random.nextInt(16);
            }
            for (int i = 0; i < 4; i++) {
                Thread compressor = new Thread(() -> {
                    while (true) {
                        Codec.ZSTD.compress(Bytes.of(text));
                    }
                });
                compressor.setDaemon(true);
                compressor.start();
            }
            List<Thread> makers = IntStream.range(0, 4)
                    .mapToObj(n -> new Thread(() -> makeGarbage(new Random(n))))
                    .toList();
            makers.forEach(Thread::start);
            for (Thread maker : makers) {
                maker.join();
            }
        }

        private static void makeGarbage(Random random) {
            for (int i = 0; i < 30_000; i++) {
                KEPT[random.nextInt(KEPT.length)] = new byte[50_000];
                if (i % 100 == 0) {
                    garbage = new byte[5 << 20];
                }
            }
        }
    }

    @Test
    void aNodesJvmDoesNotRunOutOfMemoryWhileItsHeapIsGarbage(@TempDir Path folder) throws Exception {
        Launcher launcher = new Launcher(folder.resolve(Launcher.OPTIONS_FILE), true);
        launcher.writeOptions(3, List.of("-Xms256m", "-Xmx256m"));
        List<String> command =
                new ArrayList<>(launcher.command("-Dnone", System.getProperty("java.class.path"), folder));
        command.set(command.indexOf(Server.class.getName()), Busy.class.getName());
        Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
        try {
            String output = new String(jvm.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(jvm.waitFor()).as(output).isZero();
        } finally {
            jvm.destroyForcibly();
        }
    }
}
