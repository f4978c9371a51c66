/**
 * Judges a run by what its clients saw, and knows nothing of nodes. Writers and readers report to a
 * {@link ClientHistory}, which throws an {@link java.lang.AssertionError} that names the broken
 * promise.
 *
 * <p>May use: protocol.
 */
@NullMarked
package braid.simulation.check;

import org.jspecify.annotations.NullMarked;
