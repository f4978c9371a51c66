/**
 * Describes topics and brokers to Kafka clients, and creates, changes and deletes topics.
 *
 * <p>May use: protocol, client, host.real, kafka, kafka.connection, kafka.fetch, kafka.group, server.
 */
@NullMarked
package braid.kafka.admin;

import org.jspecify.annotations.NullMarked;
