/**
 * A simulated world for tests: machines with a loop, workers, a network and a disk, all on the calling thread and all
 * driven by one seed. The same seed and the same calls give the same run. Start at {@link braid.testing.World}. Depends
 * on {@code braid.host}, {@code braid.model} and {@code braid.wire}.
 */
@NullMarked
package braid.testing;

import org.jspecify.annotations.NullMarked;
