/**
 * The real clock, network, disk and threads behind {@code braid.host}. The simulation replaces this package and nothing
 * else.
 *
 * <p>May use: protocol.
 */
@NullMarked
package braid.host.real;

import org.jspecify.annotations.NullMarked;
