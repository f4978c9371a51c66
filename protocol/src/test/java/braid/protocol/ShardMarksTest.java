package braid.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.NamedWriterProtocol.Mark;
import braid.protocol.NamedWriterProtocol.ShardMarks;
import braid.wire.Bytes;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardMarksTest {
    @Test
    void aShardMadeOfTwoKeepsEachOnesPositionForItsSlots() {
        ShardMarks merged = new ShardMarks(
                7,
                List.of(
                        new Mark(0, 0, 50, position(9), 0),
                        new Mark(1, 50, 100, position(3), 0),
                        new Mark(7, 0, 100, position(5), 0)));

        assertThat(merged.own()).isEqualTo(position(5));
        assertThat(merged.cover(49, position(9))).isTrue();
        assertThat(merged.cover(50, position(5))).isTrue();
        assertThat(merged.cover(50, position(6))).isFalse();
    }

    private static Bytes position(int digit) {
        return Bytes.utf8("" + digit);
    }
}
