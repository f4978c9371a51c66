/**
 * Lets a benchmark cut a real node off the network, with no proxy in the way and no privileges. Off unless a node is
 * started for that.
 *
 * <p>May use: wire, host, link.
 */
@NullMarked
package braid.host.faults;

import org.jspecify.annotations.NullMarked;
