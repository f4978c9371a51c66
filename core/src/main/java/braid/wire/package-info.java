/**
 * Turns records into bytes and back, for sockets and for files. Reading never trusts its input: bad bytes throw
 * {@link braid.wire.MalformedException}. Depends on nothing else in Braid.
 */
@NullMarked
package braid.wire;

import org.jspecify.annotations.NullMarked;
