/**
 * A real PostgreSQL server for tests.
 *
 * <p>May use: local.
 */
@NullMarked
package braid.testing.postgres;

import org.jspecify.annotations.NullMarked;
