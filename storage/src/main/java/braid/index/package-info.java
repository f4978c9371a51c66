/**
 * Keeps on the disk where each partition's log ends, so that an idle partition takes no heap. The index is a stack of sorted,
 * immutable layers. Start with {@link braid.index.PartitionIndex}.
 *
 * <p>May use: protocol.
 */
@NullMarked
package braid.index;

import org.jspecify.annotations.NullMarked;
