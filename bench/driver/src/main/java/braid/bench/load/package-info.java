/**
 * Draws the writes of a workload. Each writer's writes follow from the seed alone, so any process can produce any
 * writer's without seeing the others.
 *
 * <p>May use: wire, model, bench.system, bench.workload.
 */
@NullMarked
package braid.bench.load;

import org.jspecify.annotations.NullMarked;
