package braid.protocol;

import static braid.protocol.KafkaProtocol.LEAST_JUMP;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.KafkaProtocol.Offset;
import java.util.List;

/**
 * Translates between a Kafka partition's offsets and positions, a position being a number of changes.
 *
 * <p>The two are equal until a forced recovery gives up changes. Others then take their positions, so those get offsets
 * of a new era, far above. An offset of an old era beyond what was kept thus names nothing, and is refused wherever its
 * reader stored it. A feed with the name of a dropped one begins far above it too. Offset 0 is every feed's beginning.
 *
 * @param recoveries how many forced recoveries the cluster had had
 * @param first what the first era adds to a position
 * @param eras the position at which each later era begins
 * @param bases what each of those adds. The recoveries of one command share theirs.
 */
public record Numbering(int recoveries, long first, List<Long> eras, List<Long> bases) {
    /** A client that counts back from the end lands this near an era's beginning, where no lost change can be. */
    private static final long COUNTED_BACK = LEAST_JUMP / 10_000;

    public static Numbering of(Offset answer) {
        return new Numbering(answer.recoveries(), answer.first(), answer.eras(), answer.bases());
    }

    /** Returns the offset of the change that follows a position. */
    public long offsetAfter(long position) {
        int era = eras.size();
        while (era > 0 && eras.get(era - 1) > position) {
            era--;
        }
        return baseOf(era) + position;
    }

    /** Returns the offset of a consumer that has read up to a position. Clients wait for an end that is higher. */
    public long offsetAt(long position) {
        return position == 0 ? 0 : offsetAfter(position - 1) + 1;
    }

    /** Returns the position of an offset, which is far beyond the end if its era is unknown. Throws if it is unsafe. */
    public long positionOf(long offset) {
        if (offset < 0) {
            return offset;
        }
        long named = offset == 0 ? first : offset;
        long kept = Long.MAX_VALUE;
        long start = Long.MAX_VALUE;
        for (int era = eras.size(); era >= 0; era--) {
            start = Math.min(start, era == 0 ? 0 : eras.get(era - 1));
            if (era > 0 && baseOf(era - 1) == baseOf(era)) {
                continue;
            }
            long position = named - baseOf(era);
            if (position > kept) {
                throw unsafe(offset, kept);
            }
            if (position >= Math.max(0, start - COUNTED_BACK) && start <= kept) {
                return Math.max(position, start);
            }
            kept = Math.min(kept, start);
            start = Long.MAX_VALUE;
        }
        throw unsafe(offset, Offset.NONE);
    }

    /** Returns whether retention has removed all of an offset's era, so that nobody can tell any more whether it was lost. */
    public boolean isInTrimmedEra(long offset) {
        int next = eras.lastIndexOf(Offset.NONE);
        return next >= 0 && (offset == 0 || offset >= first) && offset < bases.get(next) - COUNTED_BACK;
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

    private long baseOf(int era) {
        return era == 0 ? first : bases.get(era - 1);
    }

    private BraidException unsafe(long offset, long kept) {
        if (isInTrimmedEra(offset)) {
            return new BraidException(
                    ErrorCode.CURSOR_UNSAFE,
                    "Offset " + offset
                            + " has passed retention: it is from before a forced recovery or a restore, and no"
                            + " change of that time is kept. Reload your copy, then seek to a time or to the beginning.");
        }
        return new BraidException(
                ErrorCode.CURSOR_UNSAFE,
                "Offset " + offset
                        + " is from before a forced recovery or a restore, which may have lost changes that this reader has"
                        + " seen, or of a dropped feed of this name. Check your copy, then seek to a time or to the beginning."
                        + (kept == Offset.NONE
                                ? ""
                                : " The gap in the offsets is from %d to %d."
                                        .formatted(offsetAt(kept), offsetAfter(kept))));
    }
}
