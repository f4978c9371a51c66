/** Looks after history files: copying them, repairing them and trimming them. */
@NullMarked
package braid.upkeep;

import org.jspecify.annotations.NullMarked;
