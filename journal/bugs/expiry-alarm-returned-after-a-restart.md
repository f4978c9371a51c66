# The alarm of a raised size limit returned after a restart

**Found by** a tester of the operator's tools. With 20 MB of 500 GB used, a group was said to expire in 9 s.

**Cause.** Which trims had come before the raise was known only in memory.

**Fix.** A trimmed shard's leader keeps the limit, and its last trim before a raise, in the register `size-limit`. A limit of `none` leaves it alone.

**Cost.** One entry in each trimmed shard for each change of the limit. A raise by an earlier release has no record, so its alarm lasts up to one retention.

**Test.** `DoctorTest.theAlarmOfASizeLimitDoesNotReturnWithARestartOnceThatIsRaised`.
