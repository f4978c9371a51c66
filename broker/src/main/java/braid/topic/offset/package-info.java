/**
 * Turns Kafka's offsets into stamps and back, by counting a stream's changes in its shards. {@code Offsets} does so for
 * one partition.
 *
 * <p>May use: protocol, catalog, compaction, merge, partition, peer, replication, shard, shard.move,
 * shard.subscription, shard.time, topic.broker.
 */
@NullMarked
package braid.topic.offset;

import org.jspecify.annotations.NullMarked;
