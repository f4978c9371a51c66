package braid.audit.check;

import braid.audit.record.Event;
import braid.audit.record.Event.Clocks;
import braid.audit.record.Event.Loss;
import braid.audit.record.Event.Sent;
import java.util.List;

/**
 * The span that a forced recovery or a restore may have given up. It is all that the promises excuse, and in most
 * records it is empty.
 *
 * @param zeroTime the time of day at which the record began, to place the times of changes on the record's clock
 */
record GivenUp(
        boolean restore, long complete, long from, long until, long commanded, long done, long over, long zeroTime) {
    private static final GivenUp NOTHING = new GivenUp(
            false, Long.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, 0);

    static GivenUp of(List<Loss> losses, List<Clocks> clocks) {
        if (losses.isEmpty()) {
            return NOTHING;
        }
        Loss loss = losses.get(0);
        return new GivenUp(
                loss.restore(),
                loss.complete(),
                loss.from(),
                loss.until(),
                loss.commanded(),
                loss.done(),
                loss.over(),
                clocks.get(0).time() - clocks.get(0).at());
    }

    boolean happened() {
        return !equals(NOTHING);
    }

    boolean covers(long at) {
        return from <= at && at <= until;
    }

    /** A Kafka reply may wait for the other batches of its connection. HTTP asks the shards again, and the library needs not. */
    boolean mayHaveLost(Sent write, long acknowledgedAt) {
        long lastAnswer = write.writer().contains(Event.KAFKA) ? commanded : until;
        return write.at() <= until && from <= acknowledgedAt && acknowledgedAt <= lastAnswer;
    }

    /** Returns whether something that began and ended so can have met the loss, or the recovery from it. */
    boolean overlaps(long begin, long end) {
        return begin <= over && end >= from;
    }

    /** Returns when a change with this time was saved, on the record's clock. */
    long savedAt(long time) {
        return time - zeroTime;
    }
}
