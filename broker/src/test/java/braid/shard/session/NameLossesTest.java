package braid.shard.session;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog.Recovery;
import braid.model.ShardMap;
import braid.protocol.NamedWriterProtocol.Mark;
import braid.protocol.NamedWriterProtocol.ShardMarks;
import braid.shard.session.WriterNameProtocol.Bid;
import braid.shard.session.WriterNameProtocol.Life;
import braid.shard.session.WriterNameProtocol.NameHeld;
import braid.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A name from release 0.7.0, whose home shard has no life after a restore. */
class NameLossesTest {
    private static final long EPOCH = 900;

    @Test
    void aDropThatHadBegunInTheBackupIsFinished() {
        assertThat(lifeIfHomeHas(new Life(Life.NONE, 100, 0, 0, true))).isEqualTo(EPOCH);
    }

    @Test
    void aHomeThatHasOnlyLostTheNameKeepsItsLife() {
        assertThat(lifeIfHomeHas(new Life(Life.NONE, 100, 0, 0, false))).isZero();
    }

    @Test
    void aNewNameGetsALifeThoughTheLogsLagBehindTheClustersVersion() {
        NameLosses none = new NameLosses(List.of(), List.of(), ShardMap.founding(2));

        assertThat(Life.idOf(none.lifeOf(List.of(held(0, null), held(1, null)), new Bid(EPOCH, 1, 0, 0))))
                .isEqualTo(EPOCH);
    }

    private static long lifeIfHomeHas(Life none) {
        List<Recovery> restore = List.of(Recovery.ofAll(List.of(100L, 100L), List.of(), List.of(), 0));
        NameLosses losses = new NameLosses(restore, restore, ShardMap.founding(2));
        Mark mark = new Mark(1, 0, 1, Bytes.utf8("1"), 0);
        NameHeld used = new NameHeld(EPOCH, 0, null, new ShardMarks(1, List.of(mark)), null, null, 0);
        return Life.idOf(losses.lifeOf(List.of(held(0, none), used), new Bid(EPOCH, 1, 1, 1)));
    }

    private static NameHeld held(int shard, @Nullable Life life) {
        return new NameHeld(EPOCH, 0, null, new ShardMarks(shard, List.of()), life, null, 0);
    }
}
