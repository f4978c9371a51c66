/**
 * What clients sent and got back, as a file of JSON lines. Uses nothing of Braid.
 */
@NullMarked
package braid.audit.record;

import org.jspecify.annotations.NullMarked;
