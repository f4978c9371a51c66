/**
 * The catalog's services, which {@code Control} puts together on each node. Nothing here is on the data path.
 * {@code Founding} and the {@code Registrar} form the cluster, and the {@code Joiner} makes a node a member.
 * {@code Definitions} keeps tables and feeds, {@code TopicRules} their rules for Kafka clients, the {@code LayoutChanger} makes layouts and the {@code Pruner} drops
 * them. {@code Health} gives the status.
 *
 * <p>May use: protocol, catalog, compaction, config, metadata, peer, placement, raft, recovery, replication, reshape, retention, shard, topic.
 */
@NullMarked
package braid.control;

import org.jspecify.annotations.NullMarked;
