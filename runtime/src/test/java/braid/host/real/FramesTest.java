package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Lineage;
import braid.model.Page;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.protocol.ReadProtocol.Deliver;
import braid.wire.Bytes;
import braid.wire.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FramesTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void decodedMessagesKeepTheirBytesWhateverIsDecodedLater() {
        List<Envelope> sent = new ArrayList<>();
        ByteBuf wire = Unpooled.buffer().writeBytes(Frames.PREAMBLE.array());
        Frames.Encoder encoder = new Frames.Encoder();
        for (int i = 0; i < 400; i++) {
            // A page of over 85 KiB fills so much of the reused array that it is not copied out.
            sent.add(new Envelope(
                    0, random.nextInt(4) == 0 ? pages(1, 110 << 10) : pages(1 + random.nextInt(8), 6 << 10)));
            encoder.encode(sent.get(i)).forEach(part -> wire.writeBytes(part.array(), part.offset(), part.length()));
        }

        Frames.Decoder decoder =
                new Frames.Decoder(MemoryBudget.unlimited().newShare(ImmediateEventExecutor.INSTANCE, () -> {}));
        List<Envelope> received = new ArrayList<>();
        while (wire.isReadable()) {
            ByteBuf read = wire.readSlice(Math.min(wire.readableBytes(), 1 + random.nextInt(LentBuffer.BYTES * 2)));
            for (Envelope next = decoder.next(read); next != null; next = decoder.next(read)) {
                received.add(next);
            }
        }

        assertThat(pagesOf(received)).isEqualTo(pagesOf(sent));
    }

    private Deliver pages(int count, int mostBytes) {
        List<Page> pages = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            byte[] body = new byte[mostBytes / 2 + random.nextInt(mostBytes / 2)];
            random.nextBytes(body);
            List<Piece> pieces = Piece.of(List.of(new Run(2, i, 1, 1, Bytes.of(body))));
            pages.add(new Page(Position.endOf(1), Position.endOf(2), null, new Lineage(0, 1, 0), pieces));
        }
        return new Deliver(new int[count], pages, List.of());
    }

    private static List<Page> pagesOf(List<Envelope> envelopes) {
        return envelopes.stream()
                .flatMap(each -> ((Deliver) each.message()).pages().stream())
                .toList();
    }
}
