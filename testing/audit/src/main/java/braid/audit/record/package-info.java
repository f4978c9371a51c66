/**
 * What clients sent and got back, as a file of JSON lines.
 *
 * <p>May use: nothing.
 */
@NullMarked
package braid.audit.record;

import org.jspecify.annotations.NullMarked;
