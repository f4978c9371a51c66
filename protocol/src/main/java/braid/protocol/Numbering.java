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
 * <p>A shard that loses changes after it has ended leaves a {@link Gap}, since its successors still count those. Offsets follow the
 * counts, and skip it. Positions stay dense: those before a gap are raised by its size, so none changes when retention passes it.
 *
 * <p>A loss that may have hidden keys of a compacted topic from its consumers <em>renumbers</em> the kept records too. Their old offsets
 * still have positions, but no consumer may fetch at one.
 *
 * @param recoveries how many forced recoveries the cluster had had
 * @param first what the first era adds to a position
 * @param eras the count at which each later era begins
 * @param bases what each of those adds. The recoveries of one command share theirs.
 * @param deletedBelow if a recovery has given new offsets to records that DeleteRecords had removed, the offset after them, or else 0
 * @param renumbered those of the bases that apply to the earlier positions too, rising
 */
public record Numbering(
        int recoveries,
        long first,
        List<Long> eras,
        List<Long> bases,
        List<Gap> gaps,
        long deletedBelow,
        List<Long> renumbered) {
    /** The counts from one up to another, which no change has. */
    public record Gap(long from, long to) {}

    /** A client that counts back from the end lands this near an era's beginning, where no lost change can be. */
    private static final long COUNTED_BACK = LEAST_JUMP / 10_000;

    public Numbering(int recoveries, long first, List<Long> eras, List<Long> bases) {
        this(recoveries, first, eras, bases, List.of(), 0, List.of());
    }

    /** Returns the position after so many changes, of which the gaps' are lost. */
    public static long positionAt(long count, List<Gap> gaps) {
        long position = count;
        for (Gap gap : gaps) {
            position += Math.max(0, gap.to - Math.max(gap.from, count));
        }
        return position;
    }

    /** Returns the count before the change that follows a position. */
    public static long countAt(long position, List<Gap> gaps) {
        long count = position;
        for (int i = gaps.size() - 1; i >= 0 && count < gaps.get(i).to; i--) {
            count -= gaps.get(i).to - gaps.get(i).from;
        }
        return count;
    }

    public static Numbering of(Offset answer) {
        return new Numbering(
                answer.recoveries(),
                answer.first(),
                answer.eras(),
                answer.bases(),
                answer.gaps(),
                answer.deletedBelow(),
                answer.renumbered());
    }

    public Numbering withDeletedBelow(long offset) {
        return new Numbering(recoveries, first, eras, bases, gaps, offset, renumbered);
    }

    /** Returns the offset of the change that follows a position. */
    public long offsetAfter(long position) {
        long count = countAt(position, gaps);
        int era = eras.size();
        while (era > 0 && eras.get(era - 1) > count) {
            era--;
        }
        return Math.max(baseOf(era), leastBase()) + count;
    }

    /** Returns the offset of a consumer that has read up to a position. Clients wait for an end that is higher. */
    public long offsetAt(long position) {
        return position <= positionAt(0, gaps) ? 0 : offsetAfter(position - 1) + 1;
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
                throw unsafe(offset, kept == Offset.NONE ? kept : positionAt(kept, gaps));
            }
            long lowest = renumbered.contains(baseOf(era)) ? 0 : start;
            if (position >= Math.max(0, lowest - COUNTED_BACK) && lowest <= kept) {
                return positionAt(Math.max(position, lowest), gaps);
            }
            kept = Math.min(kept, start);
            start = Long.MAX_VALUE;
        }
        throw unsafe(offset, Offset.NONE);
    }

    /** Returns whether a consumer with an offset had passed records which have other offsets now. Throws if it is unsafe. */
    public boolean isOutdated(long offset) {
        return offset < leastBase() && positionOf(offset) > positionAt(0, gaps);
    }

    /** Returns how many positions had lower offsets than one when that was given out, even if it lies in a gap. */
    public long positionsBelow(long offset) {
        if (offset > 0 && offset < leastBase()) {
            return new Numbering(recoveries, first, eras, bases, gaps, 0, renumbered.subList(0, renumbered.size() - 1))
                    .positionsBelow(offset);
        }
        long low = positionAt(0, gaps);
        long high = positionAt(offset, gaps);
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (offsetAfter(middle) < offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns how many positions are deleted, given the offset that the catalog has for that. */
    public long positionsDeleted(long recordedOffset) {
        return Math.max(positionsBelow(recordedOffset), positionsBelow(deletedBelow));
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

    /** A record batch cannot span the jump before an era, nor a gap. */
    public boolean beginsEra(long position) {
        return !(eras.isEmpty() && gaps.isEmpty()) && offsetAfter(position) != offsetAfter(position - 1) + 1;
    }

    private long leastBase() {
        return renumbered.isEmpty() ? 0 : renumbered.get(renumbered.size() - 1);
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
