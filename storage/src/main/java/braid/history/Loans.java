package braid.history;

import braid.journal.RecordAddress;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The kept segments of the journal that some history points into. The range may have more than are needed, never fewer.
 *
 * @param first the lowest id
 * @param last the highest id
 * @param bytes how much of the history lies there
 */
public record Loans(int first, int last, long bytes) {
    public static final Loans NONE = new Loans(Integer.MAX_VALUE, 0, 0);

    static Loans of(long address, int bytes) {
        return address == RecordAddress.NOT_KEPT
                ? NONE
                : new Loans(RecordAddress.idOf(address), RecordAddress.idOf(address), bytes);
    }

    /** Returns what is left of them if no segment below an id is needed. */
    public Loans from(int id) {
        return last < id ? NONE : new Loans(Math.max(first, id), last, bytes);
    }

    /** Adds those of other history. */
    public Loans plus(Loans other) {
        return new Loans(Math.min(first, other.first), Math.max(last, other.last), bytes + other.bytes);
    }

    /** Covers both of two accounts of the same history. */
    Loans or(Loans other) {
        return new Loans(Math.min(first, other.first), Math.max(last, other.last), Math.max(bytes, other.bytes));
    }

    boolean areWithin(Set<Integer> ids) {
        return IntStream.rangeClosed(first, last).allMatch(ids::contains);
    }

    boolean include(int id) {
        return first <= id && id <= last;
    }
}
