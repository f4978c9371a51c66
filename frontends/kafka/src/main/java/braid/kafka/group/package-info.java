/**
 * Kafka's consumer groups: their members, under both of Kafka's protocols, and their offsets. The {@code
 * KafkaCoordinator} holds a {@code StoredGroup} for each.
 *
 * <p>May use: protocol, client, host.real, kafka, kafka.admin, kafka.connection, kafka.fetch, kafka.produce, server.
 */
@NullMarked
package braid.kafka.group;

import org.jspecify.annotations.NullMarked;
