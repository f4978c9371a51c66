/**
 * Judges a record against the promises. Uses {@code braid.audit.record} only, so it cannot share a mistake with Braid.
 */
@NullMarked
package braid.audit.check;

import org.jspecify.annotations.NullMarked;
