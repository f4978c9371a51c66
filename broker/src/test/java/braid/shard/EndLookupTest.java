package braid.shard;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ChangeFormat;
import braid.protocol.WriteProtocol;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.List;
import org.junit.jupiter.api.Test;

class EndLookupTest {
    /** A shard that starts cold takes its intakes' backlog in this form. */
    @Test
    void batchesThatAreLoggedAsTheyCameNeedTheirPartitionsEndsToo() {
        ByteWriter changes = new ByteWriter();
        for (long partition : new long[] {9, 4}) {
            changes.writeVarint(partition);
            ChangeFormat.writeRecord(changes, Bytes.utf8("key"), 0, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, 0);
        }
        Command append = new Command.Append(List.of(new WriteProtocol.Batch(0, 1, 0, 1, 0, changes.view(), false)));

        assertThat(EndLookup.partitionsOf(append)).containsExactly(4L, 9L);
    }
}
