/**
 * Turns Kafka producers' batches into changes, and has them saved in order. An idempotent producer's go through the
 * {@code Outbox}, and the others' through a {@code WriteQueue}.
 *
 * <p>May use: protocol, client, host.real, kafka, kafka.admin, kafka.connection, kafka.group, server.
 */
@NullMarked
package braid.kafka.produce;

import org.jspecify.annotations.NullMarked;
