/**
 * Turns records into bytes and back, for sockets and for files. Reading never trusts its input: bad bytes throw
 * {@link braid.wire.MalformedException}.
 *
 * <p>May use: nothing.
 */
@NullMarked
package braid.wire;

import org.jspecify.annotations.NullMarked;
