package braid.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageTest {
    @Test
    void aReaderGetsExactlyTheChangesAfterItsPosition() {
        List<Run> runs = List.of(run(5, 1, 1, "a", "b"), run(5, 2, 8, "c"), run(9, 1, 3, "d", "e"));
        Page page = Page.of(Position.endOf(4), Position.endOf(9), Lineage.NONE, Piece.of(runs));
        List<String> rest = new ArrayList<>(List.of("a", "b", "c", "d", "e"));
        Position position = Position.START;
        PageReader reader = new PageReader();
        while (!rest.isEmpty()) {
            assertThat(keysAfter(page, position)).isEqualTo(rest);
            reader.open(page, position);
            assertThat(reader.next()).isTrue();
            position = reader.position();
            rest.remove(0);
        }
        assertThat(position).isEqualTo(new Position(9, 1, 4));
        assertThat(keysAfter(page, position)).isEmpty();
    }

    @Test
    void aChangeOverALimitIsRefusedAndWritesNothing() {
        ByteWriter out = new ByteWriter();
        Bytes tooLarge = Bytes.of(new byte[Limits.VALUE_BYTES + 1]);
        assertThatThrownBy(() -> ChangeFormat.write(out, Bytes.utf8("k"), tooLarge, List.of()))
                .hasMessageContaining("1048577");
        assertThatThrownBy(() -> ChangeFormat.write(out, Bytes.EMPTY, null, List.of()))
                .hasMessageContaining("key is empty");
        assertThat(out.size()).isZero();
    }

    private static List<String> keysAfter(Page page, Position position) {
        List<String> keys = new ArrayList<>();
        PageReader reader = new PageReader();
        reader.open(page, position);
        while (reader.next()) {
            keys.add(reader.change().key().text());
        }
        return keys;
    }

    private static Run run(long stamp, long partition, long firstSequence, String... keys) {
        ByteWriter out = new ByteWriter();
        for (String key : keys) {
            ChangeFormat.write(out, Bytes.utf8(key), Bytes.utf8("value"), List.of(new Header("h", Bytes.EMPTY)));
        }
        return new Run(stamp, partition, firstSequence, keys.length, out.view());
    }
}
