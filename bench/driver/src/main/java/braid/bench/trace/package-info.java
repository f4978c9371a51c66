/**
 * Joins the marks of servers and the deliveries of generators into the ways of single changes, and says where they waited.
 *
 * <p>May use: model.
 */
@NullMarked
package braid.bench.trace;

import org.jspecify.annotations.NullMarked;
