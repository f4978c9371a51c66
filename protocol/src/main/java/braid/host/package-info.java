/**
 * What a node or a client is handed: a thread with a clock, a network, a disk and background workers. All other code
 * reaches the outside world only through these, so the same code runs on real machines and in a seeded simulation.
 *
 * <p>May use: wire.
 */
@NullMarked
package braid.host;

import org.jspecify.annotations.NullMarked;
