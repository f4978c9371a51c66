/**
 * Lets several generator processes act as one: a common clock, a division of the work, and a way to pool figures. They
 * exchange only measurements.
 *
 * <p>May use: model, bench.workload.
 */
@NullMarked
package braid.bench.crew;

import org.jspecify.annotations.NullMarked;
