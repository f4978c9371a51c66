package braid.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import braid.kafka.Batches;
import braid.kafka.TestCluster;
import braid.kafka.produce.Decoder.Decoded;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Table;
import braid.wire.Bytes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.xerial.snappy.Snappy;

class DecoderTest {
    private final Decoder decoder = new Decoder();

    static Stream<Compression> codecs() {
        return Stream.of(
                Compression.gzip().build(),
                Compression.snappy().build(),
                Compression.lz4().build(),
                Compression.lz4().level(17).build(),
                Compression.zstd().build(),
                Compression.zstd().level(-5).build(),
                Compression.zstd().level(20).build());
    }

    @ParameterizedTest
    @MethodSource("codecs")
    void compressedBatchGivesTheSameChanges(Compression codec) {
        for (int count : new int[] {1, 3, 10_000}) {
            SimpleRecord[] records = Batches.randomRecords(new Random(count), count);
            Decoded plain = decoder.decode(MemoryRecords.withRecords(Compression.NONE, records), 0);
            assertThat(plain.count()).isEqualTo(count);
            assertThat(decoder.decode(MemoryRecords.withRecords(codec, records), 0)
                            .changes())
                    .isEqualTo(plain.changes());
        }
    }

    @Test
    void bareSnappyBlockOfLibrdkafkaIsTaken() throws Exception {
        byte[] body = Batches.randomBody(new Random(1), 5);
        MemoryRecords plain = Batches.of(CompressionType.NONE, 5, body);
        MemoryRecords bare = Batches.of(CompressionType.SNAPPY, 5, Snappy.compress(body));
        assertThat(decoder.decode(bare, 0).changes())
                .isEqualTo(decoder.decode(plain, 0).changes());
    }

    /** On {@code TOO_LARGE} the Java client splits its batch, which keeps the order only if it is idempotent. */
    @ParameterizedTest
    @MethodSource("codecs")
    void batchThatSwellsIsTooLargeIfItMayBeSplitAndElseInvalid(Compression codec) {
        SimpleRecord[] records = new SimpleRecord[90];
        Arrays.fill(records, new SimpleRecord(new byte[1], new byte[100_000]));
        SimpleRecord[] some = Arrays.copyOf(records, 20);
        assertThat(decoder.decode(MemoryRecords.withRecords(codec, some), 0).count())
                .isEqualTo(20);
        assertRefused(MemoryRecords.withRecords(codec, records), ErrorCode.INVALID_ARGUMENT);
        assertRefused(MemoryRecords.withIdempotentRecords(codec, 1, (short) 0, 0, some), ErrorCode.TOO_LARGE);
        assertRefused(MemoryRecords.withIdempotentRecords(codec, 1, (short) 0, 0, records), ErrorCode.TOO_LARGE);
    }

    @Test
    void oversizedValueFailsItsBatchForGoodAndNotSoThatItIsSplit() {
        SimpleRecord large = new SimpleRecord(new byte[1], new byte[1_100_000]);
        SimpleRecord small = new SimpleRecord(new byte[1], new byte[1]);
        assertThat(refusalOf(large)).isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(refusalOf(large, small)).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        assertThat(refusalOf(small, large)).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void recordWithoutAKeyIsRefusedWhereItWouldBeReadInAnotherPartition() {
        Feed topic = Feed.create(1, 1, "events", List.of(Table.create(1, "events", 2, "", 12, 8)), List.of(), 8);
        MemoryRecords keyless = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
        MemoryRecords keyed = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1], new byte[1]));
        assertThat(IntStream.range(0, 8))
                .allMatch(partition -> decoder.decode(keyed, topic, partition).count() == 1)
                .filteredOn(partition -> catchThrowable(() -> decoder.decode(keyless, topic, partition)) == null)
                .hasSize(2);
    }

    @Test
    void retryWithNewTimestampsHasTheSameChecksum() {
        assertThat(checksumOf(1, "value"))
                .isEqualTo(checksumOf(1L << 40, "value"))
                .isNotEqualTo(checksumOf(1, "other"));
    }

    @Test
    void damagedBatchesAreDecodedOrRefusedInASmallHeap(@TempDir Path folder) throws Exception {
        Path output = folder.resolve("output");
        Process fuzz = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx48m",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        DecoderFuzz.class.getName(),
                        "1",
                        "100000")
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(fuzz.waitFor(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();
            assertThat(fuzz.exitValue()).as(Files.readString(output)).isZero();
        } finally {
            fuzz.destroyForcibly();
        }
    }

    private void assertRefused(MemoryRecords batch, ErrorCode code) {
        assertThatThrownBy(() -> decoder.decode(batch, 0))
                .hasMessageContaining("Lower batch.size")
                .isInstanceOfSatisfying(
                        BraidException.class, why -> assertThat(why.code()).isEqualTo(code));
    }

    private ErrorCode refusalOf(SimpleRecord... records) {
        MemoryRecords batch = MemoryRecords.withIdempotentRecords(Compression.NONE, 1, (short) 0, 0, records);
        return catchThrowableOfType(BraidException.class, () -> decoder.decode(batch, 0))
                .code();
    }

    private int checksumOf(long timestamp, String value) {
        SimpleRecord record =
                new SimpleRecord(timestamp, new byte[1], Bytes.utf8(value).array());
        return ChangeFormat.checksumWithoutTimestamps(
                decoder.decode(MemoryRecords.withRecords(Compression.NONE, record, record), 0)
                        .changes());
    }
}
