/**
 * What a node does so that its Kafka door can show feeds as topics: it names the brokers, turns offsets into stamps,
 * and saves an idempotent producer's batches once. Depends on {@code braid.gateway}, {@code braid.shard} and
 * {@code braid.peer}; it knows nothing of Kafka's wire format.
 */
@NullMarked
package braid.topic;

import org.jspecify.annotations.NullMarked;
