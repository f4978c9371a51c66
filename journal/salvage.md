# Keeping and salvaging what a forced recovery loses

## The problem

A node that a forced recovery had left out deleted its replicas if their last change seemed older than the recovery. Clocks decided that. Three expected-to-fail tests showed
acknowledged writes deleted under wrong clocks, and a fourth showed a node stopping though it had lost nothing. Each earlier patch had added a clock reading or a saved lag.
And with right clocks the node still deleted the only copy of the writes that the recovery had lost, seconds after it came back.

## Options

| Option | Result |
| --- | --- |
| Stop unless the last change is at or below the safe point | Safe, but not built. It stops for the tail that the survivor kept beyond its safe point, and a salvage would print that tail again. |
| Record the kept log's last term and stamp in the catalog | Not built. It is exact for one recovery from a log of the same term. History files have no terms, so it cannot place the fork after a deposed leader, or between two recoveries that knew nothing of each other. |
| Ask a replica of the present history for its terms' random ids | **Chosen.** Cursors already rely on these ids. The last id in both logs gives the exact fork, after any number of recoveries. |

The node saves the forks in the file `left-out` before it stops, so the salvage needs no cluster. Without that file it refuses to guess. Logs of release 0.3.0 have no ids, so nothing
of them counts as shared.

One case needs no consent though the logs differ: a later leader had committed other entries in their place before the recovery, so they were never acknowledged.

## What was not obvious

- **A consent was too wide.** It lasted for the life of the process, and covered shards that were recovered after the operator had looked. It now covers what the node had stopped for, and ends when the node has rejoined.
- **A table's id can mean two tables.** A recovered catalog reuses the id of a table that only left-out logs have. Naming changes by the present catalog would load salaries into a newsletter. Each recovery now
  records its highest table, and later ids are named only by the folder's own replica of the catalog, or else by number.
- **A lost table loses changes in shards that were never left out.** The salvage prints such a table whole, from any replica.
- **`go-back` had no job left.** After a recovery from the left-out logs, their siblings compare equal and rejoin. A recovery of the catalog is refused while it would drop anything.
- **JSON lost bytes.** An object of headers cannot hold their order across names, or a null value. `put` now also takes pairs.

## The wrong guess

Replicas whose era ranks above the cluster's, as after two recoveries under wrong clocks, first kept their old path: the leader's node stopped, and was to get an empty folder.
The new random run, `RivalHistories`, did not heal in 6 of 50 runs. Followers of such an era never stopped, and emptying two folders took the majority of shards that had no quarrel.
Such replicas are now left out like any other, and leave a tombstone without their high term. Then 160 of 160 runs passed. With the comparison taken out, 19 of 20 failed for a deleted write.

## The price

After a recovery that lost anything, even a write that was never acknowledged, a returning node needs an operator. It stops as a whole, since all its shards share one journal. So sound shards
lose that copy too, and two such nodes can stop one. The alert is critical for that reason.

## What a second reader found

Each was found by reading, and then shown by a test. The first two were also shown on real processes.

| Order of events | What happened | Now |
| --- | --- | --- |
| `accept-recovery` is made in the folder of a running node, as by a command sent to all hosts. Later that node dies and is left out. | With no `left-out` file the consent covered everything. The node deleted 30 acknowledged writes, and never stopped. | A consent covers only saved comparisons. A full disk cannot save them, so there it counts only once a stop has deleted the file `no-consent-asked`. Having the running node delete stray consents would miss one that is made while it is down. |
| The operator removes the dead nodes after the recovery. One returns. | It stopped as removed before it had compared, and asked for an empty folder. The salvage asked for another start. | It compares first. |
| The survivor has lost a history file. A node returns with an equal log. | Equal ids were taken for equal data, so the last sound copy of the file went. | It stays set aside while no present replica is whole. Repairs do not use it, since its files can differ after the fork. Damage that nobody has found yet is not covered. |

`OldRecoveriesTest.givenUpNodesFollowTheRecoveryAtAnOperatorsWord` gave its consent to nodes that had nothing to give up. They now write first, and must stop.

## A recovery that is heard of while the node stops

Seed 9002331 of `RivalHistories` left a folder that the salvage refused. The first guess was that the node and the salvage define "left out" differently. A log line showed a race instead: a stop takes up to
two seconds, to save the comparisons and report to the catalog, and meanwhile the node's copy of the catalog got and saved a second shard's recovery. The node now checks again just before it exits, and runs on
until it has compared that shard too. Freezing the copy would also have made the folder consistent, but the operator would then salvage and consent twice. `RecoveryWhileStoppingTest` fails without the check.

## Two more ways for a stray consent

| Order of events | What happened | Now |
| --- | --- | --- |
| A disk has been full since before the upgrade, so it has no `no-consent-asked`. | The missing file passed for a stop, and the node deleted an acknowledged write. | A stop renames the file, so only something that is there counts. The new name has the checksum of the last recovery, so a later one asks anew. A node with no file to rename takes the operator's, and stops once more. |
| A node with a left-out catalog has not stopped yet, and becomes the survivor of the catalog's recovery. | Any consent gave up its tables. | The refusal saves a comparison as a stop does, and the consent must cover it. |
