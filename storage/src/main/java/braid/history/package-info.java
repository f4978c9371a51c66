/**
 * Keeps a shard's sealed windows in history files, and carries readiness onto the disk: a file's summary says which
 * windows hold a partition, and a window's directory says where, so a reader loads only blocks with news for it.
 * Nothing is served unless its checksum holds. Under heavy load the files hold little but these indexes, and point into the journal for the changes.
 *
 * <p>{@link braid.history.History} and {@link braid.history.Copies} belong to the loop. They hand immutable values to
 * the classes that touch files, each of which belongs to one worker.
 *
 * <p>May use: protocol, index, readiness, journal.
 */
@NullMarked
package braid.history;

import org.jspecify.annotations.NullMarked;
