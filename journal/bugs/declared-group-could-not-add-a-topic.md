# A group that was declared for one topic could not begin another

**Found by** an independent test. It was sent to offset 0, and got the error for a record that had expired before it existed.

**Cause.** The rule for partitions that a declared topic gains held for every topic.

**Fix.** It holds only in a topic whose founding partitions all have offsets. A cluster that has had a loss keeps the old rule, since the loss may have taken a declaration; dropping that failed the test of just this case.

**Cost.** None.

**Test.** `DeclaredStartsTest.inATopicThatWasNotDeclaredTheClientDecides`.
