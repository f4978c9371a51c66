/**
 * A shard's partition logs as one thing to append to and read from, whether the changes are in memory or on disk.
 * Depends on {@code braid.readiness} and {@code braid.history}. Everything here belongs to the loop.
 */
@NullMarked
package braid.partition;

import org.jspecify.annotations.NullMarked;
