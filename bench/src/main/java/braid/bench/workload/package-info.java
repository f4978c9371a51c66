/**
 * A workload file, read and validated: traffic and faults, with nothing about the system that will bear them. Depends
 * on no other part of the benchmark.
 */
@NullMarked
package braid.bench.workload;

import org.jspecify.annotations.NullMarked;
