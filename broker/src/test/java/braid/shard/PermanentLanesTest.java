package braid.shard;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Stamps;
import braid.protocol.WriteProtocol.Batch;
import braid.wire.Bytes;
import org.junit.jupiter.api.Test;

class PermanentLanesTest {
    private static final int CHECKSUM = Bytes.utf8("a").checksum();

    @Test
    void repeatOnAPermanentLaneIsKnownHoweverLongItIdledAmongOthers() {
        KnownLanes lanes = new KnownLanes(KnownLanes.Saved.NONE);
        lanes.save(batch(Batch.permanentLane(3)), 10, CHECKSUM, 1);
        lanes.save(batch(0), 11, CHECKSUM, 1);
        for (int lane = 1; lane < 300; lane++) {
            lanes.save(batch(lane), Stamps.ofMillis(7_200_000), CHECKSUM, 1);
        }

        assertThat(lanes.answerWithoutSaving(batch(0))).as("an ordinary lane").isNull();
        assertThat(lanes.answerWithoutSaving(batch(Batch.permanentLane(3))).stamp())
                .isEqualTo(10);
    }

    private static Batch batch(long lane) {
        return new Batch(0, lane, Long.MAX_VALUE, 1, 0, Bytes.utf8("a"), true);
    }
}
