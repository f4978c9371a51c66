package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Disk;
import braid.wire.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class JoinedWriteTest {
    @Test
    void partsOfEverySizeLandOneAfterTheOther(@TempDir Path folder) throws IOException {
        Random random = new Random(1);
        byte[] content = new byte[12 << 20];
        random.nextBytes(content);
        try (FileDisk disk = new FileDisk(folder)) {
            Disk.File file = disk.create("file");
            for (int at = 0; at < content.length; ) {
                int position = at;
                List<Bytes> parts = new ArrayList<>();
                for (int count = random.nextInt(20); count > 0; count--) {
                    int length = Math.min(content.length - at, random.nextInt(1 << random.nextInt(23)));
                    parts.add(new Bytes(content, at, length));
                    at += length;
                }
                file.write(position, parts);
            }

            byte[] stored = new byte[Math.toIntExact(file.size())];
            file.read(0, stored, 0, stored.length);
            assertThat(Bytes.of(stored)).isEqualTo(Bytes.of(content));
        }
    }
}
