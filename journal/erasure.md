# Erasing what has expired

On three quiet nodes with `retention = 60s`, a value was still in a journal file of each after 19 minutes. Retention
trimmed history only. Journal files are reused, not cleared, so a value left them only when later traffic wrote over it.
Reading the code showed four more places.

| Where | Why it stayed |
| --- | --- |
| Spare journal files | Up to twelve wait their turn, and a large last record leaves the end of a reused file untouched. |
| The log and checkpoint of a shard with no changes of its own | A Kafka producer's batch passes through a register there. Only changes led to a seal, so no checkpoint ever replaced it. |
| History of a removed replica | A crash between the tombstone and the deletion left the files for ever. |
| Copied history | A copy's age began at its arrival, so each move of a shard added a whole retention. |

## When to clear the journal

A purge starts a blank segment, copies forward what is needed, and writes zeros over all other files: 32 to 100 MiB on a
usual node. These costs are estimates. Only the last option was built.

| Option | Cost, or why not |
| --- | --- |
| Zero each file when it is released | Doubles the journal's bytes, and a quiet node releases nothing. |
| Purge after each trim | A busy shard trims once for each 64 MiB of log, so this too about doubles the bytes. |
| Purge every few minutes | An idle node never falls silent, and no fixed time suits both 60 seconds and 7 days. |
| Purge within half the retention of any write | Chosen. Twice a day by default, and nothing when idle. |

The first plan was to purge after the trim, because the request reads "gone after retention". But the journal does not
need a value once it is checkpointed, long before it expires. Purging early means that the journal adds nothing to a
change's life, and that no trim has to be tracked. A quarter of the retention for the checkpoint and a half for the purge
leave a quarter spare.

The checkpoint has to come through the log. One replica cannot take it alone in the middle of a window, since all must cut
windows at the same entries. Timers start again with the process, so a node that restarts more often than every twelve
hours would never purge: hence one checkpoint and one purge in the first minute after a start.

With real nodes the value was gone from all files after 70 s. A very short retention under load pays a purge every few seconds.

## The age of a copy

| Option | Result |
| --- | --- |
| The time of arrival | Rebuilding all three replicas kept history for a second retention (`CopiedAgeTest`). |
| The sender's age | One clock that has leapt ahead becomes two votes, and deletes fresh changes. |
| The sender's age, capped by the file's last stamp | A leader whose clock was slow and then corrected defeats both at once. |
| The age that two replicas agree on | Chosen. One request to each for a whole copy, and nothing waits for the answers. |

Left open: a node that loses its journal while one of its shards moves away has no tombstone for it, and keeps those
files. Deleting every file without a replica would also delete what the next copy could reuse.
