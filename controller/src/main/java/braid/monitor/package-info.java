/**
 * Readiness, metrics, the page's overview and the doctor. It has no timer: it works only when somebody asks, and all
 * who ask share the answers. It only reads, so a wrong figure here can harm nothing else.
 *
 * <p>May use: protocol, catalog, compaction, control, group, history, metadata, partition, peer, placement, raft, readiness, replication,
 * retention, shard, source.
 */
@NullMarked
package braid.monitor;

import org.jspecify.annotations.NullMarked;
