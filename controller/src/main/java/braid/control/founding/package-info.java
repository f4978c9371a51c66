/**
 * Forms the cluster and makes nodes its members. At each start it checks that a node is the one that the catalog knows,
 * and that its copy of the catalog is current.
 *
 * <p>May use: protocol, catalog, config, control.settings, metadata, peer, placement, raft, recovery, recovery.forced,
 * replication, shard, shard.loss.
 */
@NullMarked
package braid.control.founding;

import org.jspecify.annotations.NullMarked;
