# `group show` on a feed of many prefixes and streams caused elections

**Found by** a tester.

**How it showed.** A feed had 16 tables, 1,000 prefixes and 1,000 streams. Two `group show` on nodes of 256 MB each failed after 17 s, with 53 elections. With one table each took 5 s.

**Cause.** Each stream hashed every prefix for every table, again for each step of the search for its oldest change, and all streams did so in one turn of the loop.
Each stream then sent all 1,000 prefixes to each of its shards. `GET /v1/feeds/FEED` and monitoring hashed them for each stream too.

**Fix.** `StreamShares` places the prefixes once. A count carries only the prefixes of its own partitions. A step ends at 512 counts, since each may walk through its shard's
partitions. The same commands now take 3 to 4 s, with no election.

**Cost.** A group of 4,096 streams is measured in eight steps, one after the other.

**Test.** `PrefixLagCostTest`.
