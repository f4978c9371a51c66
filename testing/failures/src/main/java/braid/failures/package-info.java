/**
 * What a failed test says about its processes. JUnit finds it on the class path.
 *
 * <p>May use: nothing.
 */
@NullMarked
package braid.failures;

import org.jspecify.annotations.NullMarked;
