/**
 * The real clock, network, disk and threads behind {@code braid.host}. The simulation replaces this package and nothing
 * else. Depends on the core module and Netty.
 */
@NullMarked
package braid.host.real;

import org.jspecify.annotations.NullMarked;
