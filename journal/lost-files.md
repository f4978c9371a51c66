# A returning node saves what was lost, and needs no consent

**Problem.** In 0.6.1 a node that a forced recovery had left out compared its logs with the cluster's, stored the result, and stopped until an operator made the file
`accept-recovery`. The stored comparison and the consent both outlived the state that they described. Tests showed six bugs of this one cause:

- A salvage went by the comparison of a first recovery, and silently left out what a second had lost.
- A salvage of a node that had not run since the recovery found nothing, and succeeded.
- An open consent deleted the writes of a later recovery that was overruled.
- `accept-loss` covered damage that had come after its refusal.
- The node stopped whole, so its sound shards could lose their majority.
- On a wholly full disk, status asked for a consent that could not help.

Each earlier fix had added a state: the files `left-out`, `no-news`, `no-consent-asked` and `consent-asked-*`, a record in the catalog, and a way to cancel a stop.

**Chosen.** The running node writes a left-out replica's changes after the fork to a file, syncs the file and the folder, and only then discards the replica. A comparison
lives for one round, and is checked against the replica and the era once more after the write. The replica is read as a stopped node's is, from its checkpoint and log on
a worker, so one reader serves both. A salvage makes no claim about what the cluster lacks: it prints the files that it is given, or with `--all` whole replicas.
A consent to a damaged journal is tied to where the sound journal ends, and copies the journal first.

| Option | Outcome |
| --- | --- |
| Move the whole folder aside | Not built. The node's sound shards would lose a copy, and two such nodes would take their majority. |
| Rename the history files, which takes no room | Not built. They may point into the journal's kept segments, and the newest changes are only in the journal. |
| Name a file by its shard and last term id | Dropped on paper. A second recovery can keep less of the same term, or leave out a shorter copy of it, and one file would replace the other. The name is a checksum of the log's end and the fork, so equal names mean equal changes. |
| Print all of a shard's files at once | Dropped on paper. They can overlap, and only clocks could order two histories. The command takes one file for each shard. |
| Let a salvage of a folder succeed while its node runs | Dropped. A running node can be cut off from the news of a recovery. Only the cluster can say that all is compared, so status does. |
| Skip damaged history, and discard the replica | Dropped. The rest of that file may be the only copy. The replica stays, and status says why. |
| Write until the disk is full | Dropped. Each retry would fill the disk under the node's other shards. A first pass adds up the size. |

**What failed.** A replica that could not be saved kept two moves open, its own and the catalog's, since the catalog's replica goes last. A node takes two copies at a time,
so it got none of its other eleven shards back. Such a move now counts as stalled, and gives up its turn.

**Checks.** In `RivalHistories` a third of the nodes return to a full disk, and half of those that were down to as many as five power cuts. The invariant is held for each node alone,
since a second node's file would hide a loss on the first. It was written together with the fix, so it was tried on the fix with one step taken out:

| Step taken out | Runs that failed |
| --- | --- |
| None | 0 of 120 |
| The sync of the file | 27 of 30 |
| Keeping the replica when its file could not be written | 6 of 40 |
| The sync of the folder | 1 of 40 |

Three real nodes of 0.6.1 lost 20,050 changes and a table, and two stopped for them. One was given `accept-recovery`. After the upgrade both wrote equal files, the cluster
was healthy within 12 s of its start, and `put` brought each change back once.

**Costs.**

- Nothing stops a wrong recovery from winning, as one whose survivor's clock was ahead. The other side's changes are then in files, and its groups' checkpoints are gone. Going back to that history whole takes copies from before the meeting.
- Lost files escape retention and erasure.
- While one of a node's replicas cannot be saved, its replica of the catalog waits too.
- The product's code is about as long as before. The file's format and the reports took the place of the consents.
