/**
 * What the cluster consists of, as this node last heard it. Reading it never waits, so it is safe on the data path.
 *
 * <p>May use: core, config.
 */
@NullMarked
package braid.catalog;

import org.jspecify.annotations.NullMarked;
