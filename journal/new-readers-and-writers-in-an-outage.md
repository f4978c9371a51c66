# What new snapshots and HTTP writers still need in an outage

An independent test found that both wait for shards which they do not use. The options below were reasoned, and none was built.

## A snapshot while the catalog is down

A record without a key lies in one shard and concerns all streams, so a new snapshot must meet some replica set that the record's writer has met. Today the writer tells the catalog. The snapshot asks that, or else every shard.

A note in every shard would let a stream's own shards answer. But a table's first such record would then wait for every shard, and its producer's later writes with it. That moves the outage from new readers to writers. A node's own copy of the catalog may be stale, and would give a wrong snapshot.

## A numbered HTTP writer while a shard is down

Its id has one stamp, which must lie below all of its writes and above all forgotten sessions.

- The stamp of the shards that answer may lie above the absent shard's. If that shard later forgets the writer, it could save a retry twice.
- Closing each shard past the stamp before its first write would mend that. But the stamp comes from the client, which could then move any shard's stamps.
- A stamp that is surely low enough has the healthy shards refuse the writer as forgotten.
- A stamp for each shard, added at its first write, is lost with that write's answer, just when the retry needs it.
