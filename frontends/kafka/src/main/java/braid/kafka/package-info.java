/**
 * The Kafka frontend: a feed is a topic, and the streams of its first layout are the partitions.
 *
 * <p>A {@code KafkaConnection} hands requests to the {@code Apis}. A {@code Fetch} takes batches from the {@code BatchCache}, a
 * {@code Produce} writes to a table, and the {@code KafkaCoordinator} runs consumer groups. The frontend keeps nothing
 * that matters, and one loop owns all but the sockets. No other part of a node uses kafka-clients.
 *
 * <p>May use: protocol, client, host.real, server.
 */
@NullMarked
package braid.kafka;

import org.jspecify.annotations.NullMarked;
