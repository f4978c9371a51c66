# Balancing by load

## The problem

[Moves](moving-partitions.md) were made only on an order, or to even out the number of shards. This ports the policy of 27879dc0.
