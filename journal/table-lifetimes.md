# A lifetime for each table: trim points, not chains

## The problem

A shard had one chain of history files and one trim point. So no table could be dropped or have its own retention, and a user's trial
under a size limit showed a flood of clicks erasing every invoice.

## Options

**A chain of files for each retention.** This was the plan. It was not built, because reading the code showed that it misses most of what was asked:

- Tables without a setting share chain 0, so the flood still erases the invoices, and a dropped table's bytes wait for retention.
- Raising an existing table's retention does not save the history that it has in another chain.
- Each chain costs a sync for each window, on the write path. Their number must be limited, and a limit of size needs a chain for each table.

**One chain, a trim point for each table, and files rewritten without the trimmed tables.** Chosen. Blocks already belong to one table,
and each file's header already has every partition's last position. So expiry stays exact as long as a table's trim point is the end of a file.
The write path is unchanged. A rewrite copies compressed blocks and expands nothing. Its price is a second write of whatever outlives its neighbours,
which is worst for a small short-lived table beside a large one: then all of the large one is written twice.

**Holes punched into files** would copy nothing, but Java has no call for that, and small tables share pages.

## What keeps it safe

- Replicas rewrite in their own time, and copy parts from each other. So a replica can hold a file that lacks a table before its log has the trim.
  Each header, window and summary names what it lacks, and such a read is refused until the trim comes. `PlainTwinTest` reads every change as that replica would.
- A file is rewritten only once the trim is in a checkpoint, since a restart would otherwise seal its last windows again.
- `TableStamps` replaced the single stamp in wishes, trims, lapses and starts, so that majorities, head starts and the catalog's confirmation work for each table with no second path.
- Four places took "the last trimmed change" for "everything before is gone": trim notes, the pruning of layouts, Kafka's earliest offset, and the
  coordinator's memory of checked checkpoints. Only Kafka's was seen to fail first: it reported none of 20 kept changes as stranded.
- An intake retries a committed round for ever. So shards take a dropped table's changes from intakes, and trim them like the rest.

## Wrong guesses

- That the random runs would pass unchanged. Their checker allowed a reader from `earliest` one start for each shard, and now there is one for each table in a shard.
- That the pruner could count kept changes with one question in place of two. The old second question failed if a trim came between, and the pruner relied on that unawares:
  it asked for no note from a shard that had said it had trimmed nothing. A random run showed a cursor skipping a change. It now asks again after counting.
- That a shard's trim point shows how soon a group expires. Empty files go whole, so that point can be recent for a table that has lost nothing. It now counts only under a limit of size.

## Measured

One run of three real nodes on four busy cores, with `retention.size = 100MB`, 800,000 clicks and 10,000 invoices of 500 bytes. Bytes are those of one node.

| After | History | Rewritten so far | Kept |
| --- | --- | --- | --- |
| The flood | 98.7 MB | 2.5 MB | All invoices, 241,578 clicks |
| A size of 20 MB for clicks | 21.6 MB | 3.3 MB | 44,353 clicks. The preview said that 200,987 would go, and 197,225 did |
| Dropping clicks | 4.1 MB, in about 160 files | 3.6 MB | All invoices |

A third table's one value was in no file of any node 4 s after its drop.

## What remains

- Merge what is left of neighbouring files. A quiet table with a long retention keeps one small file for each that a flood has filled, and each second walks that list.
- Forget a dropped table's end positions and starts. Until then its partitions count toward the limit.
- On a full disk nothing can be rewritten, so the size limit takes whole files. Some reserved room would end that exception.
- Hurry the kept segments after a drop. They follow the rule for size trims, up to a quarter of the retention.
- Sizes take 12 bytes for each table in each file, and a node with any table's own rule visits the tables that it retains once a second. Neither was measured with thousands of tables,
  nor was the wait of live readers during a rewrite, which is not paced.
- A prefix feed over tables of different retentions can expire in vain, since its trim note has one stamp for all tables.
- A preview names a group by its oldest unprocessed change of any table.
- A library writer fails all writes in a batch that has one to a dropped table.
- Kafka's `DeleteTopics` and `retention.ms` need only `Admin.dropTable` and `changeRetention`. `DeleteRecords` needs more: trim points are ends of files and cover a whole table, so it needs a start for each partition.
- The audit has no scenario for any of this, and random runs have no restore or forced recovery together with it.

## A name that is used again

A review found a loss. A leader that was cut off from the catalog still had the dropped table under its name. It acknowledged writes that began after the
new table was made, and they were erased with the old one. `ReusedTableNameTest` showed it for the library, and for hashed and pinned Kafka batches.

| Option | Verdict |
| --- | --- |
| Take no write without a current catalog | Not built. Writes must go on while the catalog is down. |
| Have a drop wait for every shard | Not built. A drop must work on full disks. |
| **Have the name's next use wait until every shard has logged the drop** | Chosen. Until then, a write can only be meant for the old table. |

A shard's successors do not inherit the note. That must change before moves are on by default.
