/**
 * Runs the tests of all modules from one queue. Maven would let a module's tests wait for those of the modules that it uses.
 *
 * <p>May use: nothing.
 */
@NullMarked
package braid.runner;

import org.jspecify.annotations.NullMarked;
