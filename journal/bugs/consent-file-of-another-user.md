# A consent file that root had made kept its node from starting

**Found by** a tester, on real nodes that ran as their own user (t4ops/02), 3 of 3. 0.6.0 was right.

**Cause.** A start renames `accept-recovery` to `no-consent-asked`, and then opened that for writing in order to make it. The operator's `touch` had made it root's, so this and every later start failed.

**Fix.** A file that is there is not opened. The simulated disk has files of other users now.

**Cost.** None.

**Test.** `ConsentTest.aFileThatTheNodeMayNotWriteToCounts` failed without the fix. The tester's script is right now.
