/**
 * What a node does so that its Kafka frontend can show feeds as topics: it names the brokers, turns offsets into
 * stamps, and saves an idempotent producer's batches once. It knows nothing of Kafka's wire format.
 *
 * <p>May use: protocol, catalog, compaction, config, history, merge, proxy, partition, peer, replication, shard.
 */
@NullMarked
package braid.topic;

import org.jspecify.annotations.NullMarked;
