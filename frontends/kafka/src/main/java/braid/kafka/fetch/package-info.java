/**
 * Serves Kafka consumers' reads. A {@code Fetch} takes record batches from the {@code BatchCache}, which all consumers
 * of a node share, and {@code Seeks} finds offsets.
 *
 * <p>May use: protocol, client, host.real, kafka, kafka.admin, kafka.connection, kafka.group, server.
 */
@NullMarked
package braid.kafka.fetch;

import org.jspecify.annotations.NullMarked;
