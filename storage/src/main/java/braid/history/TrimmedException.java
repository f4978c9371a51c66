package braid.history;

import braid.model.BraidException;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.model.Position;

/** A worker has found that retention removed a change after a reader's position. Only the loop can put dates to that. */
@SuppressWarnings("serial")
final class TrimmedException extends RuntimeException {
    private final Position after;
    private final Position trimmed;

    TrimmedException(Position after, Position trimmed) {
        this.after = after;
        this.trimmed = trimmed;
    }

    BraidException refusal(Dates dates) {
        return new BraidException(
                ErrorCode.CURSOR_EXPIRED,
                ("Cannot read on from %s: retention has removed later changes, such as one of partition %d from %s. "
                                + "Reload your copy, then read from earliest. A longer retention prevents this.%s")
                        .formatted(
                                dates.timeOf(after.stamp()),
                                PartitionIds.partition(trimmed.partition()),
                                dates.timeOf(trimmed.stamp()),
                                dates.noteBetween(after.stamp(), trimmed.stamp())));
    }
}
