/**
 * Braid as the system under test, reached only through its public client library or HTTP and, for faults, a local cluster.
 *
 * <p>May use: protocol, bench.load, bench.system, bench.workload, client, host.faults, host.real, host.tls, local, server.
 */
@NullMarked
package braid.bench.cluster;

import org.jspecify.annotations.NullMarked;
