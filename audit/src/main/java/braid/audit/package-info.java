/**
 * The audit's command: makes a record, then checks it. Uses the three packages below it.
 */
@NullMarked
package braid.audit;

import org.jspecify.annotations.NullMarked;
