/**
 * Captures the changes of a PostgreSQL database, through a logical slot and the built-in pgoutput plugin.
 *
 * <p>{@link braid.postgres.SourceCheck} says whether a database is ready. {@link braid.postgres.Capture} hands its rows
 * and changes to a {@link braid.postgres.ChangeSink}. Two rules hold the rest together:
 *
 * <ul>
 *   <li>What is read from the slot has the same position each time, so a sink can drop what it already has.
 *   <li>What is read by a query, such as a copied row, can differ the next time. So it takes its position from a
 *       marker: a message that the capture writes into the log after the query, and heeds only once.
 * </ul>
 *
 * <p>May use: nothing.
 */
@NullMarked
package braid.postgres;

import org.jspecify.annotations.NullMarked;
