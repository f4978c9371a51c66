/**
 * The nodes as Kafka's brokers: which of them a client is sent to, what each has delivered, and what they ask of each
 * other.
 *
 * <p>May use: protocol, catalog, config, peer, replication, shard.
 */
@NullMarked
package braid.topic.broker;

import org.jspecify.annotations.NullMarked;
