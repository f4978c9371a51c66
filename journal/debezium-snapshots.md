# Telling Debezium's snapshots apart

The manual's copy took every snapshot for the whole database. Once someone used Debezium's signals, that went wrong in three ways:

| Signal | The copy |
| --- | --- |
| A blocking snapshot of 10 of 500 rows | Had 10 rows |
| A blocking snapshot of another table | Stopped, and said that its own table was gone |
| An incremental snapshot, and later a whole one | Kept 100 deleted rows. Incremental rows have no position, and `lsn != ?` never matches null. |

Debezium 3.7 marks a blocking snapshot's rows exactly like those of the initial one, and its notifications call both "Initial Snapshot". Only
its stored position has the kind, and no consumer sees that.

| Option | Verdict |
| --- | --- |
| Turn signals off in the connector's settings | One line, but a signal would then be dropped without a word, and whoever turned them on would have all three bugs again. |
| Stop at any signalled snapshot | Right, but one team's snapshot would stop every other team's copy. |
| Apply signalled rows as upserts | They are ahead of the paused changes, so a later insert looks like a second row with the same key, at which the program must stop. |
| **Pass over signalled rows** | Chosen. A copy that has a whole snapshot and all later changes needs nothing of them. |

That still takes a way to tell them apart, in each topic by itself, since topics have no common order.

- **Notifications.** A blocking snapshot ignores `snapshot.select.statement.overrides`. So an empty table, `braid.snapshot`, gets a query that returns one
  row, and that row is routed among the notifications. A snapshot without it says nothing about empty or dropped tables. A real row would not do: a signal for `.*` reads it too.
- **Rows.** The connector's own snapshot comes before any commit, so the first half of `source.sequence` is null. That was the first guess for
  the whole rule, but Debezium acts on a signal inside its transaction, which may be the first. So the snapshot must also be the first thing that its run
  has sent in the topic, by the header `__debezium.context.runId`.
- **What is left.** If Connect restarts and the signal is the first transaction since the snapshot, both tests pass. The program then takes the rows for
  a whole snapshot, and stops as soon as the notifications show that they came during a signalled one. That uses Connect's clock within one run.
  `DebeziumTest.copyStopsAtABlockingSnapshotThatLooksLikeAWholeOne` brings it about.

## Bounds and offsets

`{7,8}` and `[0:1]={7,8}` give the same event, and so do `10:00+00` and `12:00+02`, so no consumer can copy them exactly. The heartbeat now names each such
column, and the program stops unless it is allowed. That is an option of the program and not a mark in the database: each team decides for its own copy,
and a stopped copy goes on without a new snapshot.
