/**
 * Makes a cluster's certificates and its first token, as files. No node runs it.
 *
 * <p>May use: model, host.tls.
 */
@NullMarked
package braid.authority;

import org.jspecify.annotations.NullMarked;
