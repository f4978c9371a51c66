package braid.shard;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ChangeFormat;
import braid.partition.PartitionLogs;
import braid.partition.Storage;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.testing.World;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class SequencerTest {
    private final ProducerStates sessions = new ProducerStates(ProducerStates.Saved.NONE);
    private final PartitionLogs logs = new Storage(new World(1).host("db"), 4).open(0, null);
    private final Sequencer sequencer = new Sequencer();

    @Test
    void changesAreNumberedInEachPartitionInTheOrderOfTheEntry() {
        IntFunction<Ack> acks = apply(10, batch(1, 1, 7, 5, 7), batch(2, 1, 5, 7));
        assertThat(acks.apply(0).sequences()).containsExactly(1, 1, 2);
        assertThat(acks.apply(1).sequences()).containsExactly(2, 3);
    }

    @Test
    void aRepeatGetsTheFirstAnswerInTheSameEntryAndInALaterOne() {
        IntFunction<Ack> acks = apply(10, batch(2, 1, 7), batch(1, 1, 7, 5), batch(1, 2, 7), batch(1, 1, 7, 5));
        assertThat(acks.apply(3).sequences()).containsExactly(2, 1);

        acks = apply(11, batch(1, 1, 7, 5), batch(1, 3, 7));
        assertThat(acks.apply(0).sequences()).containsExactly(2, 1);
        assertThat(acks.apply(0).stamp()).isEqualTo(10);
        assertThat(acks.apply(1).sequences()).containsExactly(4);
    }

    private IntFunction<Ack> apply(long stamp, Batch... batches) {
        Bytes entry = Records.encode(Command.class, new Command.Append(List.of(batches)));
        return sequencer.apply(
                stamp, ((Command.Append) Records.decode(Command.class, entry)).batches(), sessions, logs);
    }

    private static Batch batch(long session, long number, long... partitions) {
        ByteWriter changes = new ByteWriter();
        for (long partition : partitions) {
            changes.writeVarint(partition);
            ChangeFormat.write(changes, Bytes.utf8("key"), Bytes.utf8("value"), List.of());
        }
        return new Batch(0, session, 0, number, 0, changes.view(), false);
    }
}
