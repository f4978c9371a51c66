# The first fixes after 0.7.0

Independent tests had left 111 scripts that show a bug of 0.7.0, and a list of leads. Three new testers added 28 finds, one of them with a record
against every promise. Each fix has a file in [bugs/](bugs/README.md). The cluster's version is 9, and 0.7.0's data is recorded for the upgrade tests.

## What is open

Losses and wrong answers, worst first. The README or `docs/limits.md` has each but those marked.

- A Kafka consumer of a compacted topic can miss keys after a restore or a forced recovery. New offsets for the partition ended the miss, but also refused consumers that had read everything. It needs a record in the catalog of what was compacted.
- A search by time passes removed records whose timestamps were ahead. A consumer without a group, or one that keeps committing, can miss a tombstone.
- A new table's first single changes are left out, with a notice. A `regclass` value keeps an old name.
- A feed of 0.7.0 with a progress table and several streams can still get progress before its rows.
- Any reader can raise `ROLLED_BACK`.
- Not listed: a shard that was recovered empty refuses snapshots only after `cluster upgrade`, and never refuses new Kafka consumers of a compacted topic. `put --doubtful save` was not tried for a retired shard or a lost recovery.

Hangs and limits: an erasure that waits for a dead node which never had the key, kafka-go's commit after an expiry, a `TRUNCATE` that holds up its source, a move onto a heap that is too small, and snapshots that keep 25 MB where the script allows 8 (the manual's bound was changed to say so).

## Regressions

Four more testers tried the fixes, and found 14 bugs in them. Ten are fixed or have an upgrade step; these are open, in the README's table of issues without a test:

- A new kafka-go group at the end is stopped if another with its client id reads from the beginning. What was sent is known by client, not by group. The check stays, since without it a first commit can skip in silence.
- Any erasure in a source's table holds its snapshots up until the source runs, and a malformed key copies the table (two finds). The source should owe a row only if the erasure took a live value.
- A pinned table that grew while empty, before the upgrade, has no whole snapshot. `--complete` could vouch for it.

`PostgresMirror` applies 477 updates a second where it applied 2,325, as a tester measured it. A declared group that is assigned a second topic now behaves there as an undeclared one. The changelog has each new refusal.

## Checks

| Check | Result |
| --- | --- |
| The scripts of 0.7.0's bugs, in one run near the end, without controls | 107 of 111 are right (21 were run again, since another cluster held their ports). Two still show their bug, one cannot run, and the one on another table's retention and erasures was stopped by the runner after 600 s; its fixer had seen it right. |
| Fresh seeds | 300 passed on the final code, from 820000000. The aim is 10,000. |
| The source's model test | 12 of 12 seeds on PostgreSQL 14, 10 of 10 on 15, and 11 of 12 on 18, whose failure is fixed. The aim is 300 each. Its oracle is [wider than the promise](what-a-source-can-prove.md). |
| Fuzzers | One fresh seed, for six minutes. |
| The audit | Not run. |

Some scripts are right only because Braid now refuses or tells: old releases of PostgreSQL, a grown topic's snapshot, a named writer's change that a moved shard lost, and a repair's deleted rows.
The script in which progress overtakes rows cannot run, since its feed now has one stream. Its port, in `SourceVouchingTest`, lacks a group and updates.
Testers read the changed tests and agreed, but for that port and a looser date in `AdminCommandsTest`. Nobody has tested the fixes for large values, or the fixes of the testers' own finds.

`StandingGroup.hasExpired` takes an empty first batch for a readable cursor, so `-Dbraid.erasures=true ./braid simulate --runs 1 --seed 2 --moves` fails though the coordinator is right. Sources are not in the seeded runs.

## Speed

Three runs each, in turn, on a quiet machine of 32 cores.

| | 0.7.0 | Now |
| --- | --- | --- |
| Tidewell on three nodes, p99 in ms | 18.2, 16.9, 17.3 | 17.4, 18.6, 17.2 |
| From PostgreSQL, p99 in ms | 10.2, 10.4, 9.8 | 10.9, 10.5, 9.9 |
| Out of a backlog, thousands of changes a second | 94, 70, 68 | 118, 73, 86 |
| The first copy of 500,000 rows, in seconds | 9.4, 8.4, 8.6 | 10.0, 9.6, 10.0 |

The first copy is about a sixth slower, and nobody has traced that. The Kafka frontend, snapshots and 48 nodes were not timed. A second sync, against damage to a last write, waits for the work on speed.
