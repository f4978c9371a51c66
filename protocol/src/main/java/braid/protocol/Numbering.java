package braid.protocol;

import static braid.protocol.KafkaProtocol.ERA_OFFSETS;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.KafkaProtocol.Offset;
import java.util.List;

/**
 * Translates between a Kafka partition's offsets and positions, a position being a number of changes.
 *
 * <p>The two are equal until a forced recovery gives up changes. Others then take their positions, so those get offsets
 * of a new era, far above. An offset of an old era beyond what was kept thus names nothing, and is refused wherever its
 * reader stored it. A feed with the name of a dropped one begins in a new era too. Offset 0 is every feed's beginning.
 *
 * @param recoveries how many forced recoveries the cluster had had
 * @param eras the position at which each era but the first begins
 */
public record Numbering(int recoveries, List<Long> eras) {
    public static Numbering of(Offset answer) {
        return new Numbering(answer.recoveries(), answer.eras());
    }

    /** Returns the offset of the change that follows a position. */
    public long offsetAfter(long position) {
        int era = eras.size();
        while (era > 0 && eras.get(era - 1) > position) {
            era--;
        }
        return era * ERA_OFFSETS + position;
    }

    /** Returns the offset of a consumer that has read up to a position. Clients wait for an end that is higher. */
    public long offsetAt(long position) {
        return position == 0 ? 0 : offsetAfter(position - 1) + 1;
    }

    /** Returns the position of an offset, which is beyond every end if its era is unknown. Throws if it is unsafe. */
    public long positionOf(long offset) {
        long era = Math.max(0, offset / ERA_OFFSETS);
        if (era > eras.size()) {
            return Long.MAX_VALUE;
        }
        long position = era == 0 ? offset : Math.max(offset % ERA_OFFSETS, eras.get((int) era - 1));
        for (int later = (int) era; later < eras.size(); later++) {
            if (position > eras.get(later)) {
                throw new BraidException(
                        ErrorCode.CURSOR_UNSAFE,
                        "Offset " + offset
                                + " is from before a forced recovery, which may have lost changes that this reader has"
                                + " seen, or of a dropped feed of this name. Check your copy, then seek to a time or to the beginning.");
            }
        }
        return position;
    }

    /** Returns why an offset does not exist in a partition that ends at a position, or nothing. Throws if it is unsafe. */
    public String faultOf(long offset, long end) {
        return positionOf(offset) <= end
                ? ""
                : "Offset %d is beyond the end, %d. It may be from another cluster, or a feed that was dropped."
                        .formatted(offset, offsetAt(end));
    }

    /** A record batch cannot span the gap before an era. */
    public boolean beginsEra(long position) {
        return !eras.isEmpty() && eras.contains(position);
    }
}
