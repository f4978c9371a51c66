/**
 * What the cluster consists of, as this node last heard it. Reading it never waits, so it is safe on the data path.
 * Depends on {@code braid.config} and the core packages.
 */
@NullMarked
package braid.catalog;

import org.jspecify.annotations.NullMarked;
