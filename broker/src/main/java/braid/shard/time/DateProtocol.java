package braid.shard.time;

import braid.catalog.Catalog;
import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.model.Dates;
import braid.model.Dates.Shift;
import braid.peer.ToShard;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** How nodes find out that all clocks have gone back, and what that means for each shard. Tags 1060 to 1079, and 1270. */
public final class DateProtocol implements Vocabulary.Protocol {
    /** The shifts that the sender has heard of. See {@link ShiftTeller}. */
    @Tag(1270)
    public record KnownShifts(List<Shift> shifts) implements Message {}

    @Tag(1060)
    public record ReadTimes() implements Request<NodeTimes> {}

    /** A node's clock, and the highest stamp in its shards. */
    @Tag(1061)
    public record NodeTimes(long wallMicros, long highestStamp) implements Message {}

    /** Has the catalog tell all nodes of the sender's shifts. Its record dates no change, and is sent again if a recovery loses it. */
    @Tag(1062)
    public record SpreadShifts() implements ToShard<Done> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }

    /** Asks for a shard's dates, once it has taken the shifts that the asker has heard of. */
    @Tag(1063)
    public record ReadDates(int shard) implements ToShard<DatesRead> {}

    @Tag(1064)
    public record DatesRead(Dates dates) implements Message {}
}
