/**
 * The Kafka frontend: a feed is a topic, and the streams of its first layout are the partitions.
 *
 * <p>A {@code KafkaConnection} hands requests to the {@code Apis}, which pass each to its handler in {@code produce},
 * {@code fetch}, {@code group} or {@code admin}. The {@code Broker} holds what all connections share. The frontend
 * keeps nothing that matters, and one loop owns all but the sockets. No other part of a node uses kafka-clients.
 *
 * <p>May use: protocol, host.real, kafka.admin, kafka.connection, kafka.fetch, kafka.group, kafka.produce, server.
 */
@NullMarked
package braid.kafka;

import org.jspecify.annotations.NullMarked;
