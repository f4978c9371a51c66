/**
 * Works out a feed's next layout: which slots a move, a resize or a rebalance gives to which stream. It only computes;
 * {@code braid.control} makes the result take effect.
 *
 * <p>May use: wire, model, protocol.
 */
@NullMarked
package braid.reshape;

import org.jspecify.annotations.NullMarked;
