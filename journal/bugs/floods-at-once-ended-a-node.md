# Several floods at once ended a small node

**Found by** a reading of the code: the heap's shares came to over twice the heap. A fixer then reproduced it.

**How it showed.** Three nodes of 256 MB had all the groups that fit. Tiny changes, large values, Kafka and HTTP writes, slow readers, fetches, unfinished requests and
requests for lag came at once, and one node was paused now and then. Node 0 ended with `OutOfMemoryError` after 47 s.

**Cause.** Each flood had its own share, and nothing had their sum. In the dump of 238 MB no holder had over 32 MB, and much had no share: 27 MB of history reads that waited for
the loop, 24 MB of partitions, Kafka's buffer of 12 MB, and 7 MB of checkpoints.

**Options.**
- *Fixed shares that add up.* Groups, connections, subscriptions and receipts have documented sizes that come to nine tenths. All others would always get a sixteenth of theirs, and what has no share would still come on top.
- *A ledger from which shares borrow.* It is blind to what nobody charges, which was a third of that dump.
- *Measuring.* Chosen. It also sees small receipts, decoded layouts and idle partitions.

**Fix.** `HeapShare` lists every share, with an ample and a least size. They shrink from one to the other as the last collection leaves 60% to 90% of the heap in use. The least sizes add up to less than the heap.
Reads of history have a share now (`ReadLane`), and so have writes that are let in. The simulation crowds heaps in a third of its runs.
With only the broker's shares converted, the node still ended, after 64 s. With the connections' and history's too, full collections left at most 210 MB, and with all 200 MB.

**Cost.** What a collection leaves includes garbage, so a small node under one heavy flood shrinks its shares too. It then reads ahead less, gives 429 and closes stalled connections sooner, and keeps less log
for a follower, which must copy instead. Speed was not measured. Under all floods at once node 0 made over a hundred full collections in a minute, and lost its leads for a while.

**Left.** Each share may be overdrawn by one unit of work. Groups, subscriptions and replicas' rooms do not shrink. What is stored without a share squeezes the shares, but is itself never refused:
90 bytes for each partition that was written, and up to 4 MB a shard for 10,000 writers' small receipts. After 10,500 HTTP writers of 400 changes each, one node with 12 shards held 108 MB in all, and went on.
The floods also ran once beside 290 groups of 4,096 streams: no node ended, but one held 226 MB.

**Test.** `FloodsTest`, which ends a node without the fix, and `HeapShareTest`.
