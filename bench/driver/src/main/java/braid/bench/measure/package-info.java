/**
 * Measures waits and the use of processors, memory and disks, in forms that can be added up across processes.
 *
 * <p>May use: bench.system.
 */
@NullMarked
package braid.bench.measure;

import org.jspecify.annotations.NullMarked;
