# Skipping one change

## The problem

The manual's way past a poison record was to stop all workers and seek to the bad change's cursor. A seek passes everything between the checkpoint and the cursor.
A worker that commits whole pages, as the manual's own does, has its checkpoint at the page's start. An independent test put one bad change among 100, and the group got 49 of the 99 good ones.

## Groups with cursors

| Option | Verdict |
| --- | --- |
| Allow the seek only if the checkpoint is right before the change | Safe, but a worker that saves whole pages never gets there. |
| Filter in the merger or the relay | Pages are encoded once for all teams. One group's skip would need its own flow. |
| Cut the batch before the change, and move the checkpoint when it arrives there | The coordinator would move a stream under its holder, which needs a new grant, and does nothing for own cursors. |
| Keep the position in the group's record, and let readers leave it out | Chosen. No checkpoint moves, so hand-offs, fencing and failovers need no new rule. |

The skips travel in the answer that also has the grants, so no worker starts a stream without them. A batch looks them up each time it is scanned, so a Java worker that retries the batch in its hand gets through.

Three traps showed up while reasoning about it:

- A worker counts empty batches as done once the last batch with changes is done. If a skip empties that last batch, earlier ones that were not done would have been passed. The worker now remembers the batch before, too.
- A batch that has only the skipped change looks idle, and idle progress is not saved. The checkpoint would have stayed before the change, and expired with it.
- With own cursors, a report may cover an empty batch that the database never saved. Forgetting the skip then would bring the change back after a crash. Such a group follows its last 100 skips.

A skip holds only for pages with the count of recoveries under which its change was read, since a later history can have another change at that position.

## Kafka groups

A fetch names no group, and matching it to one by host or client id would be a guess that could hide a record from another team.

| Option | Verdict |
| --- | --- |
| Move the offset and expel all members | Live, but a member that has not noticed yet works beside its successor, on partitions that have nothing to do with the skip. |
| Move the offset once, and keep the members | A stuck consumer commits its old offset again, which undoes it. |
| Keep the skip until the group commits up to it | A consumer that commits whole polls never does, so the command would succeed and do nothing. |
| Demand the commit up to the record, and from then on store that commit as the next | Chosen. It can pass no other record. The stuck consumer must restart, and the others run on. |

## Dead letters

The client asks the coordinator for a preview, saves the copy, and then stores the skip. A crash between the last two made a second copy when the command was repeated.
The command now reads the key's partition of that table first. Two attempts at once can still both write, since one copy exactly would need a write across two shards. A named writer would
fence the other attempt, but its positions must rise, and a name for each skip would need a right of its own. The copy names its origin, by which a reader can drop the repeat.
