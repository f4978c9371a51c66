# After a restore, Kafka consumers, HTTP writers and old cursors went on unaware until one more command

Found by a review, and shown on real nodes by a tester. Fixed for copied files, and **open for a rollback of whole disks**.

**How it showed.** A consumer at offset 30 of a lost history got 30 of 50 new records and no error, until `cluster recover --restored --force`, and for good if all
nodes restarted first. Until then HTTP workers were not told either, the backup's retention applied, and a late intake saved old Kafka writes over newer ones.

**Cause.** Nothing marked a restore, and these clients carry no epoch.

**Fix.** A folder notes the inode and birth time of an empty file (`Anchor`). A replica that starts from a copy saves that, and says so in its votes until it has caught up.
A leader whose election rests on copies says so in its first entry. From that entry on every replica refuses clients, until its catalog has the record for which the
leader asks (`Restores`). One copy beside sound replicas marks nothing. No rule of elections or trust changed.

**Cost.** After a restore nothing is served until every shard has a leader. A node syncs up to three times more every 10 s. A replica's state, a term's first entry and a
checkpoint have a new field. A cluster that is moved by copying counts as restored unless [the operator](moved-file-in-a-backup.md) says otherwise: its folders are the same, byte for byte, whether or not the originals ran on.

**What cannot be noticed.** Take two runs. In one, all nodes lose power and start a day later. In the other their blocks are copied at that moment, they run on, and the blocks are put back for the same
start. Every byte, inode and clock is then the same. So is a folder that was renamed and later renamed back, or one from before anchors. Until a client comes, a node must act alike in
both: it trims by the backup's retention, honours its tokens, and saves the Kafka writes that it held unfinished. A client is told if it has evidence:

| Client | Told by | Not told, since the first run can bring the same request |
| --- | --- | --- |
| A cursor of 64 characters, a Java worker | Its epoch, or a stream that the feed lacks | |
| A writer of the library | Its last acknowledged batch | |
| An HTTP worker | The end of its group's log when it joined, which is in its id; or the cursors that it commits | One from before the snapshot that has committed every page |
| A numbered HTTP writer | A cursor of the moment when it was made, which is in its id | One from before the snapshot. Its numbers may skip. |
| A Kafka consumer | An offset beyond the end | One that returns once the partition has grown that far, or that joins anew |
| A cursor of 48 characters | | Any. It has no epoch. |

A frontend checks a writer's cursor once, against one shard, and waits 250 ms at most for that. If the shard is down, a later request is told.

One client's evidence does not record a restore for all. Any token that may read could make it up, and the clients without evidence may come first. Kafka's leader epochs could tell newer clients, but librdkafka 2.0 and kafkajs do not use them; that was not built.
Taking every start of all nodes for a restore would cover everything. But each restart would then fail all HTTP writers and workers, leave a gap in every
partition, suspend all tokens and stop retention, and a lone node could restart 9,000 times. So a file `restored` marks such a start.

**Tests.** `RestoreTest`, `RestoredGroupsTest`, Kafka's `RecoveryTest` on real files, and the simulation and the audit, which no longer excuse or announce such a restore.
The known issue `rollback-unnoticed` is expected to fail.
