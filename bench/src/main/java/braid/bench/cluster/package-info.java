/**
 * Braid as the system under test, reached only through its public client library and, for faults, a local cluster.
 * Depends on {@code braid.bench.system}, {@code braid.client} and {@code braid.local}.
 */
@NullMarked
package braid.bench.cluster;

import org.jspecify.annotations.NullMarked;
