/**
 * Conducts a run against any {@link braid.bench.system.Target}: writers, teams and events by the clock, then the
 * verdict and the report. This is a tool that measures real time, so it uses threads and the system clock.
 *
 * <p>May use: model, bench.check, bench.crew, bench.load, bench.measure, bench.system, bench.trace, bench.workload, host.real.
 */
@NullMarked
package braid.bench.run;

import org.jspecify.annotations.NullMarked;
