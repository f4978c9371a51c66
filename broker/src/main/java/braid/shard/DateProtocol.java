package braid.shard;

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

/** How nodes find out that all clocks have gone back, and what that means for each shard. Tags 1060 to 1079. */
public final class DateProtocol implements Vocabulary.Protocol {
    /** Also tells of the shifts that the asker has heard of. */
    @Tag(1060)
    public record ReadTimes(List<Shift> shifts) implements Request<NodeTimes> {}

    /** A node's clock, the highest stamp in its shards, and the shifts that it has heard of. */
    @Tag(1061)
    public record NodeTimes(long wallMicros, long highestStamp, List<Shift> shifts) implements Message {}

    /** Has the catalog tell all nodes of some shifts. Its record dates no change, and is sent again if a recovery loses it. */
    @Tag(1062)
    public record SpreadShifts(List<Shift> shifts) implements ToShard<Done> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }

    /** Asks for a shard's dates, once it has taken the shifts that the asker has heard of. */
    @Tag(1063)
    public record ReadDates(int shard, List<Shift> shifts) implements ToShard<DatesRead> {}

    @Tag(1064)
    public record DatesRead(Dates dates) implements Message {}
}
