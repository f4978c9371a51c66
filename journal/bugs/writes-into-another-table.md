# After a restore, a running writer's writes were saved in another table

Found by testers, twice, and a third time as a hang.

**How it showed.** A Java writer outlived a restore that lost its table. The next new table got the lost one's id, and 200 of 200
acknowledged writes went into it. If no table took the id, the writes were retried for ever and held up those to other tables.

**Cause.** A batch named its tables only by their ids, which a restored catalog hands out again, and a writer never looked a name up twice.

**Fix.** A batch carries the sum of its tables' random identities, one for each change. A leader that comes to another sum, or lacks a
table, refuses it with `FENCED`. That may only mean that the leader is behind, so the writer decides: it looks the names up again
(`Destination`). If a table is gone or is another, its writes fail with `NOT_FOUND`, and later ones use the table that has the name now.
The same mistake was in the Kafka frontend of a node that outlives a recovery of the catalog. Its batches carry the identity too, and it drops the tables
that it has looked up when the catalog starts a new epoch, as a node does with a token's rights.

**Cost.** Up to ten bytes in a batch, and an addition for each change. Writes to sound tables that share a batch with a lost table's
fail with it, once.

**Tests.** `LostTablesTest.aWritersLostTableIsNotTakenForTheOneThatHasItsIdNow` and `aWriteToALostTableFailsAndHoldsUpNoOther`, `KafkaLostTableTest`, and the
simulation's `LossSeries`.
