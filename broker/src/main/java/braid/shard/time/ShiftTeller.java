package braid.shard.time;

import braid.catalog.Catalog;
import braid.model.Dates;
import braid.peer.NodeContext;
import braid.shard.time.DateProtocol.KnownShifts;
import org.jspecify.annotations.Nullable;

/**
 * Tells another node of this one's lead before it sends that node anything else. So by whatever way a stamp reaches a leader,
 * the lead that it was given under has come first, and the leader does not take that lead for time.
 */
public final class ShiftTeller {
    private final Catalog catalog;
    private @Nullable KnownShifts latest;
    private long leadMillis;

    private ShiftTeller(Catalog catalog) {
        this.catalog = catalog;
    }

    public static void start(NodeContext context) {
        ShiftTeller teller = new ShiftTeller(context.catalog());
        context.peers().links().prefaceWith(teller::latest);
        context.dispatcher()
                .on(KnownShifts.class, (link, known) -> context.catalog().hearOf(known.shifts()));
    }

    private @Nullable KnownShifts latest() {
        Dates dates = catalog.dates();
        if (dates.leadMillis() > leadMillis) {
            leadMillis = dates.leadMillis();
            latest = new KnownShifts(dates.shifts());
        }
        return latest;
    }
}
