# Compacted topics after a loss

A consumer of a compacted topic is spared records that later ones have replaced. If a restore or a forced recovery takes the later ones, it [lacks keys](bugs/compacted-consumer-misses-keys-after-a-loss.md).

No rule on its offset alone can be right. A consumer that was spared records and stands at the kept end sends the same fetch as one that had read everything before the backup, and the lost history leaves no trace. So either nobody was spared anything, or both must be told.

| Option | Verdict |
| --- | --- |
| Refuse offsets between the beginning and the kept end | A consumer that begins after the loss has the same offsets, and could never resume. |
| The same, unless this client has read from the beginning since | Clients share names, and one that moves to another host would be refused for good. |
| Record how far the topic was compacted | That record is lost with the history. |
| Leader epochs | Flink, Spark and most programs store only the offset. |
| Send or write the kept values again | Repeats in silence, which a program that counts gets wrong. |
| Renumber at every loss, and take old offsets at the kept end | Built (`b9e87945`), and undone. See below. |
| Spare nobody within a margin, and beyond it renumber and take no old offset | Chosen. |

## The attempt that was undone

A tester broke it in three ways, each after a loss that had lost nothing. A Streams table ran with half of its rows, since it restores up to its group's offset, which was an old one. A global table could never start again. And Connect's workers rebalanced without end, since they compare their offsets of one record. It also left the consumer at the kept end without its keys.

All three came from old and new offsets being in use together. Now no consumer goes on under an old offset. A group's is translated or refused before any fetch, the global consumer gets the error on which Streams empties its store, and Connect's own consumers get the topic again, since they retry any error for ever.

## The margin

Consumers read the values as of the last trim, so they already got a replaced row if a merge had not dropped it. Keeping all such rows would copy the history into the values, and rewrite all files at each trim. So two kinds still go: a row whose replacement is in the oldest quarter of the history, and one that was replaced within a quarter and is not being read yet. Either is missed only when its replacement is three quarters of the history old.

The first version measured one loss for all shards of a command. One idle shard then renumbered the topics of all, so each shard has its own beginning.

A tester then found five faults on real nodes:

| Find | Cause | Now |
| --- | --- | --- |
| Keys were missed after a history was lengthened during the loss. | The stamp of the settings stood for their last change, and a recovery of the catalog dates all facts ahead. | Each change of the catalog that changes a margin notes the time and the earlier margin, in `MarginChanges`. |
| Any `cluster set` in an outage renumbered. | The same stamp. | The same record. |
| A fresh backup of an idle cluster renumbered. | A loss is dated by its last kept entry. | While a topic has a margin, idle shards log an entry about eight times in it. |
| Under a size limit, a group that had committed 45 s before a failure was refused. | The same, without a margin. | Then they log one every 10 s. |
| A consumer named `mailer-order-statuses` got the topic again. | Connect was known by the suffix alone. | The name must also begin with that of a group of Connect. |

## A check that was changed

With the new rewrites, one seed of the storm of settings took another path. A new consumer passed over a tombstone that had gone while the table kept its values only for snapshots, which the manual allows and the model did not. The model now allows that, only for a consumer that holds no value of the key.
