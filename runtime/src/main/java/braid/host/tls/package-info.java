/**
 * TLS below a connection's frames, and the files from which nodes and clients know one another. A cluster has its own
 * certificate authority, and whoever holds a certificate from it is a node.
 *
 * <p>May use: protocol, host.real.
 */
@NullMarked
package braid.host.tls;

import org.jspecify.annotations.NullMarked;
