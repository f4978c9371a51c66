# The doctor did not know of hung disks

**Found by** a tester.

**How it showed.** With most disks frozen and no write saved, it pointed to the network and to a forced recovery. On a lone node it said "Nothing is held up".

**Cause.** Status had a hung disk only as a sentence among its problems, which the doctor does not read.

**Fix.** A node's status has `disk_hung`. The doctor reports that as `DISK_HUNG`, and names those disks as the remedy for shards without a leader.

**Cost.** None.

**Test.** `DoctorTest.hungDisksAreNamedAndNoRecoveryIsProposed`. With three hung disks and without the fix, it got no finding at all.
