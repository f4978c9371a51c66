package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import org.junit.jupiter.api.Test;

class ReadBufferTest {
    private final ReadBuffer buffer = new ReadBuffer();

    @Test
    void aBufferThatWasGivenBackServesTheNextReadEmpty() {
        ByteBuf first = read(1);
        first.release();

        assertThat(read(2)).isSameAs(first).extracting(ByteBuf::readableBytes).isEqualTo(1);
    }

    @Test
    void aBufferThatAHandlerKeepsIsLeftToIt() {
        ByteBuf kept = read(1);
        read(2).release();

        assertThat(kept.readByte()).isEqualTo((byte) 1);
        assertThat(kept.release()).as("freed by its keeper").isTrue();
    }

    private ByteBuf read(int value) {
        return buffer.newHandle().allocate(UnpooledByteBufAllocator.DEFAULT).writeByte(value);
    }
}
