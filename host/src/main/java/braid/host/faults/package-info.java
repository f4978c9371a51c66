/**
 * Lets a benchmark cut a real node off the network, with no proxy in the way and no privileges. Off unless a node is
 * started for that. Depends on {@code braid.host} and {@code braid.link}.
 */
@NullMarked
package braid.host.faults;

import org.jspecify.annotations.NullMarked;
