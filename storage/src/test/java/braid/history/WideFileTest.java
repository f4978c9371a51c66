package braid.history;

import static braid.model.Invariants.check;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.history.WindowEncoder.Logged;
import braid.host.real.FileDisk;
import braid.journal.RecordAddress;
import braid.model.Piece;
import braid.model.Run;
import braid.model.TableStamps;
import braid.wire.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file with many partitions in every window, whose directories together would take 100 MB of heap. */
class WideFileTest {
    private static final int PARTITIONS = 30_000;
    private static final int WINDOWS = Summary.MAX_WINDOWS;

    @Test
    void isReopenedSummarizedAndEndedInASmallHeap(@TempDir Path folder) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:+UseSerialGC",
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        WideFileTest.class.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .start();
        try {
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            assertThat(process.waitFor()).as(output).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    public static void main(String[] args) throws IOException {
        try (FileDisk disk = new FileDisk(Path.of(args[0]))) {
            HistoryWriter writer = new HistoryWriter(disk, 0);
            writer.write(0, 0, Part.of(HistoryFile.encodeHeader(new HistoryFile.Header(0, 0, Bytes.EMPTY))));
            for (int stamp = 1; stamp <= WINDOWS; stamp++) {
                writer.write(0, stamp, windowAt(stamp));
            }
            Manifest manifest =
                    new Manifest(2, WINDOWS, 0, WINDOWS, 1, TableStamps.NONE, new EndPositions(Bytes.EMPTY));
            HistoryView view = new HistoryView(0, 1, new long[] {0}, TableStamps.NONE, manifest);

            HistoryWriter restarted = new HistoryWriter(disk, 0);
            check(restarted.checkOpenFile(manifest).equals(Loans.NONE), "nothing is lent");
            restarted.bringHome(view, 0, 1);
            check(
                    HistoryFile.use(disk, 0, 0, file -> file.soundWindows(WINDOWS))
                                    .size()
                            == WINDOWS,
                    "all are sound");
            checkFull(HistoryFile.use(disk, 0, 0, file -> view.summary(0, file)));
            check(restarted.end(0, WINDOWS, 1).end() == WINDOWS, "the file has ended");
            checkFull(HistoryFile.use(disk, 0, 0, HistoryFile::summary));
        }
    }

    private static Part windowAt(long stamp) {
        List<Run> runs = LongStream.range(0, PARTITIONS)
                .mapToObj(partition -> new Run(stamp, partition, stamp, 1, Bytes.utf8("change")))
                .toList();
        return WindowEncoder.encode(
                0,
                stamp - 1,
                Piece.of(runs).stream()
                        .map(piece -> new Logged(piece, RecordAddress.NOT_KEPT))
                        .toList());
    }

    private static void checkFull(Summary summary) {
        check(
                Arrays.equals(
                        summary.partitions(), LongStream.range(0, PARTITIONS).toArray()),
                "all partitions are listed");
        check(Arrays.stream(summary.masks()).allMatch(mask -> mask == -1), "each is in every window");
    }
}
