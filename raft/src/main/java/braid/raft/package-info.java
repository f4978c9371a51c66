/**
 * Raft for one shard, with pre-vote, learners, single-step changes of members, leadership transfer, and the rules for a
 * replica that returns with a disk that may be old or empty. {@link braid.raft.Raft} is the way in.
 *
 * <p>It has no threads, clocks or I/O: events come in as calls, and effects leave through an
 * {@link braid.raft.Environment}.
 *
 * <p>May use: wire, model.
 */
@NullMarked
package braid.raft;

import org.jspecify.annotations.NullMarked;
