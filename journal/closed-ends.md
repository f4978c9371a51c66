# When one shard's age holds for another's changes

**The problem.** A Kafka partition over several shards begins after the highest stamp that any of them has given up. That passes over lower stamps that the other shards keep.
It is right only if those changes are past retention too. Release 0.6.0 assumed so, since the catalog's leader closed all shards at the highest stamp a hundred times in a retention.
[Three tests and a seed](bugs/kafka-earliest-trusted-stamps-for-age.md) broke that.

| Option | Outcome |
| --- | --- |
| Each shard answers by its own old files only | Not built. Files lapse up to an eighth of the retention apart, so nearly every start would be refused. |
| Each replica keeps a timeline of its stamps by its running clock | Not built. That clock stops with its node, so an hour's outage would refuse starts for a day. A moved replica has no timeline. |
| Leaders sample the ages of writes, share them and log some | Built once, unreleased, in about 200 lines. It still trusts stamps for the last hundredth of the retention. |
| Trim nothing while a shard is out of reach | One dead shard would fill all disks. |
| **All shards close the end of each file, and its age counts from then** | Chosen. |

**The rule.** Once a shard has closed a stamp, it saves nothing below it. So all its changes up to a file's end are at least as old as that closing. The file's leader has every shard close
the end, and records in a register how long after the ending that was, and who stayed silent (`EndCloser`, `ClosedEnds`). Only running clocks are involved, and only those of the file's own replicas.
For a silent shard only its own old files count. Kept changes that no record covers make `earliest` fail aloud.

**Costs.**

- Each ended file takes a round to all shards, shared with other files, and an entry in its own. The periodic round (`StampSync`) still runs, though this rule does not need it.
- A file passes retention up to half a second later. If a shard is silent, the leader waits for it for a sixteenth of the retention, and the file stays that much longer.
- After a longer outage, Kafka's `earliest` is refused for a while, one retention later, in partitions that span both the silent shards and others. That lasts until a later file passes retention.
- Files from before the upgrade are taken as closed, as their release took them.
