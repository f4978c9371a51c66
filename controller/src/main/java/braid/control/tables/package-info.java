/**
 * Creates, changes and drops tables and feeds. The {@code LayoutChanger} gives feeds new layouts, and the {@code
 * Pruner} drops the old ones.
 *
 * <p>May use: protocol, catalog, compaction, topic.offset, config, group, metadata, peer, placement, recovery, reshape, retention, shard, shard.time,
 * topic.broker.
 */
@NullMarked
package braid.control.tables;

import org.jspecify.annotations.NullMarked;
