/**
 * What a node is told when it starts.
 *
 * <p>May use: nothing.
 */
@NullMarked
package braid.config;

import org.jspecify.annotations.NullMarked;
