/** Changes the catalog, and brings each node in line with it. */
@NullMarked
package braid.control;

import org.jspecify.annotations.NullMarked;
