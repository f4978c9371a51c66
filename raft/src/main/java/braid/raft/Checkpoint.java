package braid.raft;

import braid.wire.Bytes;

/** A state machine's state after the entry at {@code index}, which stands in for the log up to there. */
public record Checkpoint(long index, long term, long stamp, Members members, Bytes state) {}
