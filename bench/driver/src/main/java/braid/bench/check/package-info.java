/**
 * Checks every delivery without remembering any write.
 *
 * <p>The system under test keeps each key in one <em>log</em>, whose changes it numbers densely. Three checks together
 * give all that a workload demands:
 *
 * <ul>
 *   <li>{@link braid.bench.check.Ledger}: a write is numbered above every write of its log that was acknowledged before
 *       it was sent.
 *   <li>{@link braid.bench.check.TeamCheck}: a team's workers process each log's numbers one by one, from 1.
 *   <li>{@link DeliveryTally}: the sum of the fingerprints of (log, number, content) is the same for what a
 *       team got as for what was acknowledged.
 * </ul>
 *
 * The numbers are not taken on trust: a system that gives false ones fails one of the three. Sums merge, so writers and
 * workers may be in any number of processes.
 *
 * <p>May use: bench.load, bench.system.
 */
@NullMarked
package braid.bench.check;

import org.jspecify.annotations.NullMarked;
