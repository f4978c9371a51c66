# Any reader could raise `ROLLED_BACK`

**Found by** an independent test on real processes.

**How it showed.** One read with a changed epoch made the doctor report a rollback for an hour.

**Cause.** A cursor has only a checksum, so it proves nothing.

**Fix.** A log can go back only when most of its replicas start from their disks, and it records that. The node now asks the cursor's shards and the catalog, and raises the alarm only if one has had such a start. Rolling restarts are none.

**What no fix can end.** After such a start, a reader can make up the very bytes that a rollback there would have lost, and the nodes' disks are the same in both cases. Clients compute cursors from pages, so nodes cannot sign them. Demanding a stamp within the outage would stop no deliberate reader, and would miss a true rollback with slow clocks. Demanding two owners would miss it in a cluster with one team.

**Cost.** One message to each of those shards for such a cursor. Before `cluster upgrade` the alarm is raised as it was.

**Test.** `RollbackAlarmTest.aCursorThatAReaderHasMadeUpRaisesNoAlarmThoughNodesHaveRestartedInTurn`.
