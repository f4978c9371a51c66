# After a restore, a lost Kafka offset was accepted if the backup held uncommitted entries

**Found by** a tester.

**How it showed.** A backup had 50 records on the leader's disk alone. That disk was then lost, and a consumer read 20 other records at the same offsets. After the restore the 50 were back,
and the consumer went on among them with no error.

**Cause.** A restore counted the whole of the winning log as sure to be kept. The lost history may have had another winner.

**Fix.** Votes say where their logs end. A winner without a trusted voter notes in its first entry how much of its log any election among those disks would keep (`SharedPast`): what is known
to be committed, or what a majority holds and no other log could displace. The restore's record uses that, also when an operator asks for it.

**Cost.** A field in votes, in a term's first entry and in checkpoints. An offset among such entries is refused even if the lost history kept them too.

**Test.** `RestoreTest.anOffsetAmongWritesThatOnlyOneDiskOfTheBackupHadIsRefused`.
