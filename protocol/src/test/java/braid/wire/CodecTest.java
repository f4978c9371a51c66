package braid.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.wire.Codec.Compressed;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class CodecTest {
    private static final Bytes TEXT =
            Bytes.utf8("#" + "{\"state\":\"placed\"}".repeat(500)).slice(1, 9_000);

    @ParameterizedTest
    @EnumSource(Codec.class)
    void whatDoesNotShrinkStaysPlainWhateverItsSize(Codec codec) {
        for (int size : new int[] {0, 1, 100, 129_000, 3 << 20}) {
            byte[] noise = new byte[size];
            new SplittableRandom(size).nextBytes(noise);

            assertThat(codec.compress(Bytes.of(noise))).isEqualTo(new Compressed(Codec.PLAIN, Bytes.of(noise)));
        }
    }

    @ParameterizedTest
    @EnumSource(Codec.class)
    void aBlockExpandsToItsLengthOrIsRefused(Codec codec) {
        Compressed small = codec.compress(TEXT);

        assertThat(small.codec()).isEqualTo(codec).isEqualTo(Codec.of(codec.number()));
        assertThat(codec.expand(small.bytes(), TEXT.length())).isEqualTo(TEXT);
        for (int wrong : new int[] {TEXT.length() - 1, TEXT.length() + 1}) {
            assertThatThrownBy(() -> codec.expand(small.bytes(), wrong)).isInstanceOf(MalformedException.class);
        }
        assertThatThrownBy(() -> codec.expand(small.bytes().slice(0, 12), TEXT.length()))
                .isInstanceOf(MalformedException.class);
    }

    @ParameterizedTest
    @CsvSource({"NATIVE, JAVA", "JAVA, NATIVE"})
    void aMachineWithoutTheNativeLibraryUnderstandsOneWithIt(Zstandard writer, Zstandard reader) {
        byte[] small = new byte[2 * TEXT.length()];
        byte[] raw = new byte[7 + TEXT.length()];

        Bytes frame = new Bytes(small, 0, writer.compress(TEXT, small));

        assertThat(new Bytes(raw, 7, reader.decompress(frame, raw, 7, TEXT.length())))
                .isEqualTo(TEXT);
    }
}
