/**
 * The {@code braid} command. A command parses its options, calls the client library or the local launcher, and prints;
 * it holds no logic of its own. Nothing depends on this package.
 *
 * <p>May use: protocol, authority, bench.cluster, bench.crew, bench.run, bench.system, bench.workload, client,
 * host.real, host.tls, json, local, recovery.salvage, server, simulation.
 */
@NullMarked
package braid.cli;

import org.jspecify.annotations.NullMarked;
