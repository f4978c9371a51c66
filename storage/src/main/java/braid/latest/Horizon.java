package braid.latest;

import braid.model.Stamps;

/**
 * What a rewrite of all of a table's files gives up for its age.
 *
 * @param tombstonesThrough the stamp up to which a delete goes together with its key's earlier values
 * @param valuesThrough the stamp up to which every row goes
 * @param keepsEnds whether a partition's last row stays though it is such a delete. As on Kafka, consumers then reach the end by a record
 * @param bytesEach unless 0, a partition loses its oldest rows for as long as the rest take this much of the files
 */
public record Horizon(long tombstonesThrough, long valuesThrough, boolean keepsEnds, long bytesEach) {
    /** For a table whose readers need no deletes, as those of snapshots do not. */
    public static final Horizon OF_SNAPSHOTS = new Horizon(Long.MAX_VALUE - 1, Stamps.NONE, false, 0);

    /** Returns whether a file has a row that is to go. */
    public boolean hasPassedSomeOf(ValueFile file) {
        return file.firstTombstone() <= tombstonesThrough || file.firstStamp() <= valuesThrough;
    }
}
