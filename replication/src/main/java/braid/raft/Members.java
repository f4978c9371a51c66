package braid.raft;

import java.util.List;

/** The nodes that hold a shard. Learners get the log, but do not vote. */
public record Members(List<Integer> voters, List<Integer> learners) {}
