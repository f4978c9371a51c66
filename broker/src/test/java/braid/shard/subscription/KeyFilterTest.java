package braid.shard.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ChangeFormat;
import braid.model.Piece;
import braid.model.Run;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyFilterTest {
    @Test
    void keepsTheKeysOfAnyPrefixAlsoIfOneStartsWithAnother() {
        List<String> keys = List.of("a", "a/", "a/b/1", "a/c", "b", "z/1", "é/1", "ü");
        List<Piece> kept = new KeyFilter(List.of("é/", "a/b/", "z/", "a/")).apply(piecesOf(keys));

        assertThat(Piece.runsOf(kept)).extracting(Run::firstSequence).containsExactly(2L, 3L, 4L, 6L, 7L);
    }

    @Test
    void aThousandPrefixesCostLittleMoreThanTen() {
        List<Piece> pieces = piecesOf(
                IntStream.range(0, 50_000).mapToObj(i -> "customer-" + i + "/x").toList());

        assertThat(leastCpuNanos(1_000, pieces)).isLessThan(10 * leastCpuNanos(10, pieces));
    }

    private static long leastCpuNanos(int prefixes, List<Piece> pieces) {
        KeyFilter filter = new KeyFilter(IntStream.range(0, prefixes)
                .mapToObj(i -> "customer-" + i + "/")
                .toList());
        long least = Long.MAX_VALUE;
        for (int i = 0; i < 10; i++) {
            long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            assertThat(filter.apply(pieces).get(0).changes()).isEqualTo(prefixes);
            least = Math.min(least, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before);
        }
        return least;
    }

    private static List<Piece> piecesOf(List<String> keys) {
        ByteWriter changes = new ByteWriter();
        keys.forEach(key -> ChangeFormat.write(changes, Bytes.utf8(key), Bytes.utf8("value"), List.of()));
        return Piece.of(List.of(new Run(1, 0, 1, keys.size(), changes.view())));
    }
}
