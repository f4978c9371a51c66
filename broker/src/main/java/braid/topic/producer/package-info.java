/**
 * Saves the batches of idempotent Kafka producers once and in order. An {@code Intake} does so for hashed tables, and a
 * {@code PinnedIntake} for pinned ones.
 *
 * <p>May use: protocol, catalog, history, partition, peer, replication, shard, shard.loss, shard.move, shard.session,
 * shard.write, topic.broker.
 */
@NullMarked
package braid.topic.producer;

import org.jspecify.annotations.NullMarked;
