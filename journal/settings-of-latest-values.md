# Settings of latest values

Independent tests found that a changed setting gave stored values another meaning. The first design refused five things that worked. The rule now is that no setting removes a value before its time, and only `--keep changes --force` discards any.

## From compact to delete

| Option | Verdict |
| --- | --- |
| Refuse it | Kafka allows it, and tools do it. |
| Treat it as `compact,delete` for good | Not built. Records from after the change would be compacted in silence whenever a size limit trims them, and the table would be flushed for ever. |
| Stop flushing in each shard | Not built. A move needs the values up to the shard's end, and compacting again later would find a gap. |
| **The catalog notes a stamp that all shards have closed** | Chosen. The shards go on as under `compact,delete`. A partition is read from the values only while its last trimmed change is not above that stamp. The catalog's leader discards them once no partition needs them. |

## The operator's wish and the topic's

`--keep latest` on a `compact,delete` topic could be refused, or could change the policy. Neither is needed: the rows stay in the files, and Kafka's beginning passes over the old ones. The same flag lets a kept table be made a compacted topic and back.

A snapshot of a topic whose keys have expired cannot have each key's latest value, so it is refused like any incomplete one.

## Keys in two partitions

Resolving a key across partitions was worked out, and not built. The partitions lie in different shards, so a snapshot would be a join across shards, where it now reads one partition after another and resumes from 48 bytes.
A delete would have to stay until every other shard had dropped the key, while Kafka's consumers of the old partition are still owed its last record there. And stored tables have given their deletes up, so no reader can tell which of their rows count.
So these snapshots are refused, but for single partitions, and for tables that were empty when they changed.

## What snapshots keep

The manual said that the values take twice their size, and also that a row's cursor resumes for a retention. With 22 snapshots of a table whose keys all change, that takes 22 values of each key.
Most of those are in the history too, but by stamp: a page of a snapshot would have to sort up to a retention of log. Letting the points of finished readers go would break the promise of cursors, which a team may have stored. To shed those rows and rebuild them on demand, each trim would first have to compact the history that it takes once more for every live point. That was not built, so the manual states the real bound, and the rest is a known issue.
