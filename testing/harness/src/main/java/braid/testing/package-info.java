/**
 * A simulated world for tests: machines with a loop, workers, a network and a disk, all on the calling thread and all
 * driven by one seed. The same seed and the same calls give the same run. Start at {@link braid.testing.World}.
 *
 * <p>May use: wire, host, model.
 */
@NullMarked
package braid.testing;

import org.jspecify.annotations.NullMarked;
