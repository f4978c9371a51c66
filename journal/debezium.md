# A copy of PostgreSQL that ends equal to it

The manual of 0.3.0 said that an upsert ends up right, and that a consumer may drop events whose `source.lsn` it has passed.
Followed to the letter, that left 2,065 of 2,075 rows after a crash of Connect: a replayed tombstone has no position, so it
deleted a row whose later insert was dropped as a repeat. And an upsert stored Debezium's placeholder for a large column that
had not changed. The advice had no test. Now the manual shows a program, and `DebeziumTest` runs that file.

| Problem | Options | Chosen |
| --- | --- | --- |
| Replays | Drop by position, with tombstones off. Or apply everything in order. | Apply everything. It needs no state, and does not rely on positions rising in the order of commits. |
| Unchanged large columns | Keep the old value where the placeholder stands. Select the column again. `REPLICA IDENTITY FULL`. | `FULL`, which Debezium sets itself. The placeholder differs by type, and after a change of the primary key there is no old value under the new key. Selecting again gives a later value than the event's. It costs log space, and doubles an update's size. |
| `TRUNCATE` | Debezium leaves it out by default. It has no key, so it needs one order for the table. | One partition for each table. |
| A second snapshot | Connect stores its first position after a minute. A crash before that takes a new snapshot, which says nothing of rows deleted meanwhile. | At a snapshot's end the program removes the rows that it did not bring. |
| Tables with no key | Tell repeats by position. But all rows of a snapshot share one. | Braid carries the events in order. The program refuses to copy such a table. |

The last three were not in the first report. They came from asking what else makes a copy differ.

## The other programs

MirrorMaker 2 with its defaults runs a whole distributed Connect worker on the *source* cluster, for heartbeats, and exits
if that fails. So "reading from Braid" needs five compacted topics there, while Kafka Streams must be refused its compacted
changelogs. MirrorMaker 4.3.2 does not run on Connect 4.4.0 (`NoClassDefFoundError`), and Maven found no 4.4.0 of it, so its test
has jars of its own.

## Connect that would not end

A test once waited 19 minutes for standalone Connect to end after SIGTERM. I suspected a request that Braid had left unanswered, but Connect had gone on storing positions all that time.
It happened again in one of 59 stops. The shutdown hook was waiting in Jetty's `QueuedThreadPool.join`, and had not come to the connector.
