package braid.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordsTest {
    enum Colour {
        RED,
        GREEN
    }

    sealed interface Shape {
        @Tag(1)
        record Circle(int radius) implements Shape {}

        @Tag(2)
        record Label(String text) implements Shape {}
    }

    record Early(long id, String name) {}

    record Later(
            long id,
            String name,
            List<Shape> shapes,
            @Nullable Early parent,
            Colour colour,
            Bytes bytes) {}

    private static final Later FULL = new Later(
            Long.MIN_VALUE,
            "épicerie",
            List.of(new Shape.Circle(-3), new Shape.Label("x".repeat(300))),
            new Early(7, ""),
            Colour.GREEN,
            Bytes.of(new byte[3 << 20]));

    @Test
    void everyKindOfFieldComesBack() {
        assertThat(Records.decode(Later.class, Records.encode(Later.class, FULL)))
                .isEqualTo(FULL);
    }

    @Test
    void anEncodedRecordHoldsLittleMoreMemoryThanItsLength() {
        Bytes encoded = Records.encode(Later.class, FULL);
        assertThat(encoded.array().length).isLessThan(encoded.length() * 9 / 8);
    }

    @Test
    void anEarlierReleaseSkipsFieldsThatItDoesNotKnow() {
        ByteWriter out = new ByteWriter();
        Records.write(out, Later.class, FULL);
        out.writeByte(42);
        ByteReader in = out.view().reader();
        assertThat(Records.read(in, Early.class)).isEqualTo(new Early(Long.MIN_VALUE, "épicerie"));
        assertThat(in.readByte()).isEqualTo(42);
    }

    @Test
    void aLaterReleaseFillsInFieldsThatWereNotWritten() {
        assertThat(Records.decode(Later.class, Records.encode(Early.class, new Early(1, "a"))))
                .isEqualTo(new Later(1, "a", List.of(), null, Colour.RED, Bytes.EMPTY));
    }

    @Test
    void aRecordCutShortIsMalformed() {
        Bytes whole = Records.encode(Early.class, new Early(1, "orders"));
        for (int length = 0; length < whole.length(); length++) {
            Bytes cut = whole.slice(0, length);
            assertThatThrownBy(() -> Records.decode(Early.class, cut)).isInstanceOf(MalformedException.class);
        }
    }

    @Test
    void aNumberThatIsTooLargeForItsFieldIsNotCutDown() {
        record Wide(long number) {}
        record Narrow(int number) {}
        Bytes encoded = Records.encode(Wide.class, new Wide((1L << 32) + 1));

        assertThatThrownBy(() -> Records.decode(Narrow.class, encoded)).isInstanceOf(MalformedException.class);
    }
}
