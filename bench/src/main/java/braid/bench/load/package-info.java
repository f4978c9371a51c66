/**
 * Draws the writes of a workload. Each writer's writes follow from the seed alone, so any process can produce any
 * writer's without seeing the others. Depends on {@code braid.bench.workload} and {@code braid.bench.system}.
 */
@NullMarked
package braid.bench.load;

import org.jspecify.annotations.NullMarked;
