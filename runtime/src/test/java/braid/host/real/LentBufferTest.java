package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import org.junit.jupiter.api.Test;

class LentBufferTest {
    private final LentBuffer buffer = new LentBuffer();

    @Test
    void aBufferThatWasGivenBackIsLentAgainEmpty() {
        ByteBuf first = fill(1);
        first.release();

        assertThat(fill(2)).isSameAs(first).extracting(ByteBuf::readableBytes).isEqualTo(1);
    }

    @Test
    void aBufferThatAHandlerKeepsIsLeftToIt() {
        ByteBuf kept = fill(1);
        fill(2).release();

        assertThat(kept.readByte()).isEqualTo((byte) 1);
        assertThat(kept.release()).as("freed by its keeper").isTrue();
    }

    private ByteBuf fill(int value) {
        return buffer.borrow().writeByte(value);
    }
}
