/**
 * The audit's command: makes a record, then checks it.
 *
 * <p>May use: audit.check, audit.drive, audit.record.
 */
@NullMarked
package braid.audit;

import org.jspecify.annotations.NullMarked;
