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
 * @param shifts what each of those adds to its offsets, so that they differ from those of a history that a restore gave up
 */
public record Numbering(int recoveries, List<Long> eras, List<Long> shifts) {
    public static Numbering of(Offset answer) {
        return new Numbering(answer.recoveries(), answer.eras(), answer.shifts());
    }

    /** Returns the number of changes that an offset names, whether or not it is safe. */
    public static long countIn(long offset, List<Long> shifts) {
        long era = offset / ERA_OFFSETS;
        return offset % ERA_OFFSETS - (era < 1 || era > shifts.size() ? 0 : shifts.get((int) era - 1));
    }

    /** Returns the offset of the change that follows a position. */
    public long offsetAfter(long position) {
        int era = eras.size();
        while (era > 0 && eras.get(era - 1) > position) {
            era--;
        }
        return era == 0 ? position : era * ERA_OFFSETS + shifts.get(era - 1) + position;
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
        long count = countIn(offset, shifts);
        long position = era == 0 ? offset : Math.max(count, eras.get((int) era - 1));
        if ((era > 0 && count < 0)
                || eras.subList((int) era, eras.size()).stream().anyMatch(kept -> position > kept)) {
            throw new BraidException(
                    ErrorCode.CURSOR_UNSAFE,
                    "Offset " + offset
                            + " is from before a forced recovery or a restore, which may have lost changes that this reader has"
                            + " seen, or of a dropped feed of this name. Check your copy, then seek to a time or to the beginning.");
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
