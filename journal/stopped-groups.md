# A group that cannot rule out a loss stops

## The problem

Whoever may have been given a lost change must get an error before its next success. A group remembered its departed workers for that, which left five ways to go on in silence:

| Hole | Found by |
| --- | --- |
| The loss took the group's record of the worker too. | The manual said so, and the simulation excused it. |
| A reader that is no worker crashed before its commit. | The same |
| The loss took the whole group, and a restarted worker made it anew. | Reading |
| A seek between two recoveries of one outage forgot the abandoned work. | Reading |
| A stream passed a hand-off, and then its giver's history was lost. Only the giver's worker was told. | Seed 993162 at the time |

In the last, the recovery kept an uncommitted change that the lost history had dropped, and the taker delivered newer changes of its key first. A cursor just past a hand-off has the epoch of the stream's old shards only.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| One refused join, as for Kafka | A supervisor restarts the program, and nobody may see it. Native groups have a lasting stop already. |
| Record each reader's pages in the group | A write for every page, and the loss can take that too. |
| Stop every group at every recovery | A power cut with one dead node would stop all, though two logs show that nothing is lost. |
| **Stop if the feed may have lost changes and the group cannot account for its readers** | Chosen. The catalog now records whether a second survivor ruled out a loss. |

The stop is worked out from the record and the catalog, so a recovery writes to no group. The price is that a restore stops running workers that lost nothing, and new groups until `accept-new`.
On three real nodes of a busy machine, one command resumed 60 groups in 7.0 s, and 61 in 3.2 s.

## Tests that changed

Tests in which a group went on by itself after a loss now resume it first. The audit demands an error for every group that got a lost change, and accepts a stop unless every partition was spared.
