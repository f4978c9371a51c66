package braid.client;

/** Where a write was saved, on a majority of its shard's disks. */
public record Saved(int partition, long sequence, long stamp) {}
