# After a restore, Kafka consumers, HTTP writers and old cursors go on unaware until one more command

Found by a review, and shown on real nodes by a tester. **Open.**

**How it shows.** A consumer at offset 30 of a lost history gets 30 of 50 new records and no error, until `cluster recover --restored --force`.
If all nodes restart before that command, it records the wrong point and the offset is accepted for good.

**Cause.** Nothing marks a restore. A shard keeps only the point of its last start without a trusted voter, and these clients carry no epoch.

**What cannot be noticed.** A node reads only its disk. After all disks go back to a snapshot of their blocks, every byte is as after a power cut at that
moment. Only the clients know more, and a Kafka offset has no room to say it.

**What could be done.** None of these has been tried.

| Option | What it takes |
| --- | --- |
| Notice a folder that was copied file by file | A file's inode or change time, noted in the folder. An inode can be reused, and `chown` moves the change time, as Kubernetes does at each mount. A false alarm fails every HTTP writer after a plain restart. Nodes must take no write until the catalog has recorded the restore. |
| A restore command that marks the folders | The same holding back, and no false alarm. Whoever copies the folders without it is no better off. |
| New offsets after every start without a trusted voter | It covers snapshots too, and needs no operator. Offsets must then rise [by time](restore-after-a-recovery-told-nobody.md), and every restart of all nodes shows as a jump. It does nothing for HTTP writers. |
