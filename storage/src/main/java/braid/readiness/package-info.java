/**
 * Answers "which partitions changed after this position?", and reads the recent changes of those alone. It never omits
 * a partition that changed, and never visits one that did not. Start with {@link braid.readiness.ReadinessSet}, then
 * {@link braid.readiness.LiveLogs}.
 *
 * <p>Everything here is a function of the shard's log, so it is the same on every replica and cannot be stale. It has
 * no files, threads or clocks.
 *
 * <p>May use: wire, model, index.
 */
@NullMarked
package braid.readiness;

import org.jspecify.annotations.NullMarked;
