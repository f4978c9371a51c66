/**
 * Erases keys. The shards that may have a key log the erasure, and give its earlier changes as deletes from then on. Each replica
 * rewrites its own files. The catalog's leader has the journals cleared, and records when no node has the values any more.
 *
 * <p>May use: protocol, catalog, compaction, fanout, history, metadata, partition, peer, replication, shard, shard.move, source, topic.producer.
 */
@NullMarked
package braid.erasure;

import org.jspecify.annotations.NullMarked;
