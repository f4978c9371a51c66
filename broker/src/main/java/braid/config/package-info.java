/**
 * What a node is told when it starts.
 *
 * <p>May use: protocol.
 */
@NullMarked
package braid.config;

import org.jspecify.annotations.NullMarked;
