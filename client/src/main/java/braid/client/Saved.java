package braid.client;

import java.time.Instant;

/** Where and when a write was saved, on a majority of its shard's disks. */
public record Saved(int partition, long sequence, long stamp, Instant time) {}
