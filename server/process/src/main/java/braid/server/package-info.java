/**
 * One node as a process: reads its configuration file, hands the node a real host, and opens its frontends. The
 * frontends depend on this package, and are found as services.
 *
 * <p>May use: protocol, access, catalog, client, config, control, host.faults, host.real, host.tls, monitor, node,
 * peer, shard.loss, shard.move, source, topic.broker, topic.producer.
 */
@NullMarked
package braid.server;

import org.jspecify.annotations.NullMarked;
