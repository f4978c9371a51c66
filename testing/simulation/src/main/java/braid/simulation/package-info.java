/**
 * Runs the real node and client code in a simulated world. A {@link braid.simulation.Simulation} is one seeded run: a
 * {@link braid.simulation.SimCluster}, clients that write and read, random faults, and then the check that all heals
 * and that every promise was kept. A {@link braid.simulation.Campaign} is many.
 *
 * <p>May use: protocol, catalog, client, config, control, group, host.real, json, node, partition, peer, metadata,
 * placement, raft, recovery.salvage, replication, server, shard, shard.loss, shard.move, shard.subscription,
 * simulation.check, testing.
 */
@NullMarked
package braid.simulation;

import org.jspecify.annotations.NullMarked;
