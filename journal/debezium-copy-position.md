# Where the Debezium copy resumes, and how it takes a new snapshot

The copy had two records of its position, its file and its group, and trusted whichever was further. That was on purpose: the manual's steps for a new
snapshot moved the group past the event at which the copy had stopped. So a file that fell behind [skipped in silence](bugs/copy-resumed-ahead-of-its-file.md).

| Option | Verdict |
| --- | --- |
| `synchronous=EXTRA` | Mends the power cut, but not a backup, a deleted file or two hosts. |
| Stop if the group is ahead of the file | Cannot tell that from the manual's seek, and stops where it could catch up. |
| Store each fault, skip on, and clear it at a new snapshot | Topics have no common order. A row that is read before its snapshot's notice looks like a fault, and would then be skipped. |
| **The file alone. A table stands at an event that it cannot apply, until a whole snapshot covers that event.** | Chosen. No seek is needed, and no restart can pass the event. |

**Covers** is judged by the log, where it was by Connect's clock. The write's position must be below the snapshot's, and its transaction visible to it. The position
alone would drop a transaction that wrote before the snapshot and committed after it, so the row of `braid.snapshot` now has `pg_current_snapshot()`.
A log can go back too, in a restore of PostgreSQL. The clock is kept as a cross-check: if the two disagree about an empty table, the copy asks for another snapshot.

**When to stop.** A first fault ends the program once it has read all notifications and no snapshot is under way. Started again, it says why and waits, since Connect may be
about to start. Three heartbeats show that Connect has gone on without a snapshot. A fixed wait would have been a guess.

## A stop within one change

Debezium gives a delete, its tombstone and the insert of a changed key one position. If Connect stores it after the first, the next run leaves out the rest.
These options were judged from the sources of Debezium 3.7 and Connect 4.3, and only the last was run.

| Option | Verdict |
| --- | --- |
| `task.shutdown.graceful.timeout.ms=0`, so that a stop stores no position | A race, and a periodic store can fall there too. Each restart would replay up to a minute. |
| `offset.mismatch.strategy=trust_slot` | It only moves the position forward. |
| A stock transform that makes a delete one record | Changes the events that every consumer gets, and leaves the insert. |
| A transform of our own that sets the position back | Should mend both. It is a plugin to build and ship, and relies on Connect not copying a map. Left to try. |
| **The copy checks that each such delete gets its insert** | Chosen. It stops at a later event, or after 30 heartbeats in a quiet table. The tombstone stays a known issue. |
