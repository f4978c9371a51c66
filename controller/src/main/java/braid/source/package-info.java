/**
 * Sources, which capture databases into tables. The catalog keeps each {@link braid.source.Source} and gives it to one
 * node, whose {@link braid.source.Connector} runs it. A wrong guess about a node only costs time, since each run of a
 * source is a named writer that fences the runs before it.
 *
 * <p>May use: protocol, catalog, metadata, peer, shard.session.
 */
@NullMarked
package braid.source;

import org.jspecify.annotations.NullMarked;
