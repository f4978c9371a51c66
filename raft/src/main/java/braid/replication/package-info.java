/**
 * Runs all of a node's replicas on one loop and one journal, so that they share their messages, their syncs and their
 * knowledge of which nodes are alive. {@link braid.replication.Replicas} is the way in, and each replica drives a
 * {@link braid.replication.StateMachine}.
 *
 * <p>May use: protocol, journal, raft.
 */
@NullMarked
package braid.replication;

import org.jspecify.annotations.NullMarked;
