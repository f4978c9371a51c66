/**
 * What the benchmark needs of a system under test, so that one generator and one checker can drive any.
 *
 * <p>May use: model, bench.workload.
 */
@NullMarked
package braid.bench.system;

import org.jspecify.annotations.NullMarked;
