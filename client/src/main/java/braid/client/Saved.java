package braid.client;

import java.time.Instant;

/**
 * Where and when a write was saved, on a majority of its shard's disks.
 *
 * @param sequence 0 in the rare case that a long-delayed retry found the write saved, and its number could not be told any more
 */
public record Saved(int partition, long sequence, long stamp, Instant time) {}
