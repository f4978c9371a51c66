package braid.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Lineage;
import braid.model.Page;
import braid.model.PageList;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.protocol.ReadProtocol.Deliver;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeliverTest {
    @Test
    void aSmallPageThatIsKeptDoesNotKeepALargeNeighbour() {
        Deliver sent = new Deliver(new int[] {7, 9}, List.of(pageOf(10), pageOf(50_000)), List.of());

        Deliver got = Records.decode(Deliver.class, Records.encode(Deliver.class, sent));

        assertThat(got.pages()).isEqualTo(sent.pages());
        Page small = got.pages().get(0);
        assertThat(small.pieces().get(0).body().array()).hasSizeLessThan(small.weight());
    }

    @Test
    void readersThatSharePagesEachGetTheirOwnIds() {
        PageList pages = PageList.of(List.of(pageOf(10), pageOf(2_000)));
        for (int reader = 0; reader < 3; reader++) {
            Deliver sent = new Deliver(new int[] {reader, 1_000 * reader + 1}, pages, List.of());

            Deliver got = Records.decode(Deliver.class, Records.encode(Deliver.class, sent));

            assertThat(got.ids()).isEqualTo(sent.ids());
            assertThat(got.pages()).isEqualTo(pages);
        }
    }

    private static Page pageOf(int bytes) {
        List<Piece> pieces = Piece.of(List.of(new Run(5, 1, 1, 1, Bytes.of(new byte[bytes]))));
        return new Page(Position.START, Position.endOf(5), null, Lineage.NONE, pieces);
    }
}
