# A Debezium recipe that loses no deletes

The manual's new snapshot dropped the replication slot. An independent test deleted 10 rows while Connect was stopped, and a reader of the table got
none of those deletes, and no error. Debezium's source showed that keeping the slot is not enough: without a stored position it takes a snapshot
and goes on from the log's end. So a crash in Connect's first minute, or one that emptied its file, lost deletes too.

| Option | Verdict |
| --- | --- |
| Keep the slot, and delete only the position | Not run. It passes over the same changes. |
| A snapshotter of our own, which goes on from the slot | Not built. The copy would get old changes, and old migrations, after each snapshot. It also turns on Debezium's catch-up streaming at every restart. |
| Build the copy from signalled snapshots | Not built. They say nothing of empty or dropped tables, and [cannot be told apart](debezium-snapshots.md) from partial ones. |
| **Two connectors** | Chosen. The teams' one has `snapshot.mode=no_data`, so without a position it goes on from its slot, and rows come by a signal. The copy has its own slot and topics, and may drop them. |

It costs one more step for the first rows, and whoever keeps a copy stores its tables twice. In return, capture alone needs no superuser's triggers, and a copy's
new snapshot no longer sends every row to every team. `DebeziumTest.noDeleteIsLostToANewSnapshotForTheCopyOrForATeam` follows the new steps.

## A stop within one change

[Earlier](debezium-copy-position.md#a-stop-within-one-change) a transform was left to try. `WholeChanges` gives each delete the position one byte before its
own. No record lies there, so Debezium replays that transaction from its start. Remembering the previous record's position would replay less, but the first record of a
run has none. The transform changes Connect's map in place, since Connect stores the position of the record that it passed in. The copy keeps its check for a missing
insert, in case someone leaves the transform out.

## A new copy of a quiet table after a restore

| Attempt | Result |
| --- | --- |
| Compare the copy's position with the topic's end | Failed. The guess was that the end jumps with a restore. On real nodes it stayed at 1 until the next record. |
| Watch the heartbeats' offsets | Not built. They have no place among the snapshots, so the copy could not tell whether one has mended the loss. |
| **The heartbeat's query logs one note a minute, and at each start** | Chosen. It goes to the notifications, where the copy already knows what a jump means. The program did not change. |

A forced recovery of only the quiet table's shard still shows to a new copy at that table's next record. And since the notifications are never quiet now, a copy
that stands still for longer than the retention always needs a new snapshot.
