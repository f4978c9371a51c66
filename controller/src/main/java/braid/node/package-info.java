/**
 * Puts the parts of a node together. Start reading at {@link braid.node.Node}.
 *
 * <p>May use: protocol, access, catalog, compaction, config, control, fanout, group, merge, metadata, monitor, partition, peer,
 * proxy, recovery, replication, shard, source, topic, upgrade, upkeep.
 */
@NullMarked
package braid.node;

import org.jspecify.annotations.NullMarked;
