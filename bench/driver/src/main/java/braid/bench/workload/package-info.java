/**
 * A workload file, read and validated: traffic and faults, with nothing about the system that will bear them.
 *
 * <p>May use: model.
 */
@NullMarked
package braid.bench.workload;

import org.jspecify.annotations.NullMarked;
