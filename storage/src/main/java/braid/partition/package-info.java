/**
 * A shard's partition logs as one thing to append to and read from, whether the changes are in memory or on disk.
 * Everything here belongs to the loop.
 *
 * <p>May use: protocol, history, index, readiness.
 */
@NullMarked
package braid.partition;

import org.jspecify.annotations.NullMarked;
