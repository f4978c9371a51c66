/**
 * Judges a record against the promises. It cannot share a mistake with Braid.
 *
 * <p>May use: audit.record.
 */
@NullMarked
package braid.audit.check;

import org.jspecify.annotations.NullMarked;
