# With one full disk, an approved restart left shards without a leader

**Found by** a tester. `safe-to-stop` approved a node while another's disk was full. After the restart, shards had no leader until that disk had room.
With two full disks, status still said `available`.

**Cause.** Status counted a replica that could save nothing. And the handover raised the term, which the full replica could not save, so it held back all
that it said, also the answer that the restarted replica needed to become trusted.

**Fix.** A full disk counts neither for `safe-to-stop` nor for `available`. A replica whose disk is stuck answers an inquiry without waiting: an answer
promises nothing, and a term that is too high is safe. It does not do so in an era that it has not saved.

**Cost.** None.

A leader that crashes beside such a disk, and a disk that hangs, have [their own entry](crash-beside-stuck-disk.md).

**Tests.** `StuckVoterTest.aLeaderThatHasHandedOverIsTrustedAgainAfterItsRestart`, and in `SafeToStopTest` `withOneFullDiskBothOtherNodesAreNeeded`
and `withTwoFullDisksTheClusterIsNotAvailable`.
