# After a restore, Kafka consumers, HTTP writers and old cursors went on unaware until one more command

Found by a review, and shown on real nodes by a tester. Fixed for copied files, and **open for a rollback of whole disks**.

**How it showed.** A consumer at offset 30 of a lost history got 30 of 50 new records and no error, until `cluster recover --restored --force`, and for good if all
nodes restarted first. Until then HTTP workers were not told either, the backup's retention applied, and a late intake saved old Kafka writes over newer ones.

**Cause.** Nothing marked a restore, and these clients carry no epoch.

**Fix.** A folder notes the inode and birth time of an empty file (`Anchor`). A replica that starts from a copy saves that, and says so in its votes until it has caught up.
A leader whose election rests on copies says so in its first entry. From that entry on every replica refuses clients, until its catalog has the record for which the
leader asks (`Restores`). One copy beside sound replicas marks nothing. No rule of elections or trust changed.

**Cost.** After a restore nothing is served until every shard has a leader. A node syncs up to three times more every 10 s. A replica's state, a term's first entry and a
checkpoint have a new field. A cluster that is moved by copying counts as restored unless a file `moved` says otherwise: its folders are the same, byte for byte, whether or not the originals ran on.

**What cannot be noticed.** After all disks go back to a snapshot of their blocks, every byte and every inode is as after a power cut at that moment, so a node must do the same in
both cases. A folder that was set aside by renaming and later renamed back is such a case, and so is one from before anchors. Only clients know more, and a Kafka offset has no room to say it.
Taking every start of all nodes for a restore would cover it. But each restart would then fail all HTTP writers and workers, leave a gap in every
partition, and stop retention, and a lone node could restart 9,000 times. So a file `restored` marks such a start.

**Tests.** `RestoreTest`, Kafka's `RecoveryTest` on real files, and the simulation and the audit, which no longer excuse or announce such a restore.
The known issue `rollback-unnoticed` is expected to fail.
