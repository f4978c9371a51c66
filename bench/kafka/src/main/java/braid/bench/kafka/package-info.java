/**
 * Apache Kafka as the system under test: what a user would run instead of Braid, one topic with a partition for each
 * stream. The generator, the checker and the report are those of {@code braid bench}.
 *
 * <p>May use: protocol, bench.cluster, bench.crew, bench.run, bench.system, bench.workload, client, local.
 */
@NullMarked
package braid.bench.kafka;

import org.jspecify.annotations.NullMarked;
