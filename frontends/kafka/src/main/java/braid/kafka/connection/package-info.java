/**
 * One Kafka client's connection: it logs in, has its requests read within bounds, and gets its answers in order. A
 * {@code Call} is one request.
 *
 * <p>May use: protocol, client, host.real, kafka, kafka.admin, kafka.fetch, kafka.group, kafka.produce, server.
 */
@NullMarked
package braid.kafka.connection;

import org.jspecify.annotations.NullMarked;
