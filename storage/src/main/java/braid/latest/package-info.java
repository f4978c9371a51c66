/**
 * The files in which a shard keeps each key's last value of a table, beyond retention. A file holds changes by partition and
 * sequence number, and never changes. A table's files follow each other in time, and a {@link braid.latest.Rewrite} makes one
 * of several, or of a part of the log. A {@link braid.latest.SnapshotScan} reads from them the table as of one stamp.
 *
 * <p>Everything here blocks, and belongs to one worker. Its memory does not depend on the number of keys.
 *
 * <p>May use: wire, host, model.
 */
@NullMarked
package braid.latest;

import org.jspecify.annotations.NullMarked;
