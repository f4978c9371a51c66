# What a source can prove

## The problem

Independent tests showed that [the capture](postgres-capture.md) rested on three guesses: that a slot sends the same messages each time, that nothing is saved far beyond a checkpoint, and that a marker's number is above every commit sent before it. Each was false, and each lost changes in silence.

## Positions

| Option | Verdict |
| --- | --- |
| Count a transaction's messages | What 0.7.0 did. Two senders gave 501 and 0 rows of a newly published table. |
| Publish under a `SHARE` lock | Fails on a busy table, and does not cover a table that the user publishes. |
| Number a row by its record | Chosen. |

The index is 2^48 less the record's distance from the commit, plus two for each earlier row of the same record. A row takes more than two bytes of log, so indexes rise, and `source.position` keeps its form. The tables of a `TRUNCATE` count as its rows.

Stable numbers are not enough. A sender can give a row's insert and leave out its delete, if both precede the publication, and that row would be newer than the copy's sweep. So a newly published table's rows count only from the marker at which its copy begins. The copy's barrier is the next marker, whose number is above every transaction that had written by then. That takes no query for the log's position.

From PostgreSQL 15 a transaction with no published row is not sent at all. So a checkpoint is saved only at a marker, or at a commit that gave a change.

## Restores

Saving a checkpoint before each transaction would prove as much, but costs a round trip for each. The commit's time in the writer's position costs eight bytes, and each mark then carries its own proof.

## Memory

One budget for everything would deadlock: a source holds its chunk until the marker comes, and needs room for the rows before that marker. So there are four, and a holder of one waits only for a later one. Whoever finds any room gets all that it asks for. A strict limit would let one lagging source's small chunk keep all others from a small heap.

## What it costs

`bench/postgres/run braid 500 8 60000` with `SCALE=3`, alternately, on four cores of a crowded machine. The new build also has the fingerprints of tables. `pg_recvlogical` varied by more than the builds differ, so these figures rule out only a large cost.

| | 0.7.0 | With these fixes |
| --- | --- | --- |
| First copy of 300,000 rows | 9.0 and 10.0 s | 10.7 and 10.4 s |
| Wait p99 | 24 and 33 ms | 32 and 28 ms |
| Backlog, changes a second | 87,000 and 84,000 | 73,000 and 78,000 |
| `pg_recvlogical` in the same runs | 180,000 and 153,000 | 127,000 and 142,000 |

## The model test

`SourceModelTest` plays seeded steps against three nodes and a real server, while three writers run. A trigger enters each write in a ledger that the source does not follow, and the oracle holds the feed to that ledger.

Its hard part is the excuse for a missing change. Notices alone cannot be one, or a source that suspends everything would pass. Steps alone cannot either, or a silent gap would. So a gap runs from a step that can cause one, or from a suspension, to the table's next definition; each notice needs a step as its cause; and one table is never altered. Two first forms raised false alarms. A marker's time is earlier than its place in the log, so a gap ends at a place. And a definition can stem from a survey before the step, so it counts only after another marker.

A second reader found each of those corrections needed, and each wider than the promise:

- A gap excuses a whole transaction that began before the definition, though the source leaves out only the rows that were written by then.
- Any suspension with a cause is a gap, also for a migration that should leave the live changes whole, and for all partitions of the root. Progress records are not judged within it.
- If a definition follows its step before a second marker is seen, the gap runs on to the table's next definition, however much later that is.

So the model can miss a lost single change of a migrated table. The table that is never altered has such gaps only around an add or a repair, and the final comparison has none.

All three of CI's seeds fail on 0.7.0: with lost inserts, a false progress record, an unannounced gap and a stale enum label.

It has no forced recovery, erasure or mirror among its steps, and its standby is one that never answers. The seed fixes the steps but not their timing, so a failure may need several runs to show again.

## Later runs

These came with the fixes for [a new table's first changes](new-tables-first-changes.md) and [unfinished sweeps](bugs/checkpoints-waited-for-a-sources-deletes.md). A seed took 80 to 200 s on the crowded machine, so the aim of 300 for each version was not reached.

| Fresh seeds that passed | PostgreSQL 14 | 15 | 18 |
| --- | --- | --- | --- |
| Before those fixes | 16 of 16 | 20 of 20 | 20 of 20 |
| On three builds in between | 60 of 60 | 47 of 48 | 48 of 48 |
| With all but the last check of `--replace` | 24 of 24 | 16 of 16 | 28 of 28 |

The one failure was [a needless refusal](bugs/dropped-source-left-half-a-copy-complete.md) that one of those fixes had brought. The machine was too loaded to time them with `bench/postgres/run`.
