/**
 * A cluster of node processes on this machine, for trying Braid, for benchmarks and for tests. All that is known of a
 * cluster is in its folder, so one process can start it and another stop it.
 *
 * <p>May use: protocol, authority, client, host.faults, host.real, host.tls, server.
 */
@NullMarked
package braid.local;

import org.jspecify.annotations.NullMarked;
