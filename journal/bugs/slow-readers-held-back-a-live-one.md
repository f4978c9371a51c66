# Slow readers held back a live reader of large values

**Found by** a tester.

**How it showed.** Thirty teams caught up at 400 KB a second on nodes of 384 MB. A live reader of another table, with values of 200 KB, waited up to 3.3 s.

**Cause.** All of a node's mergers took turns for one room of large entries, and a slow reader's merger keeps its turn at that reader's pace.

**Fix.** A quarter of that memory is kept for entries of the last 1.5 s. Those may also use the common room. The tester's script then gave a longest wait of 0.01 s, in one run.

**Cost.** Half as much may be fetched ahead in large entries. Speed was not measured.

**Left.** Slow readers that were up to date count as live for the first 1.5 s of a burst, and keep that one turn at their own pace. The test's first form showed that: its history had only just been written.

**Test.** `SlowReadersTest.aLiveReaderOfLargeValuesDoesNotWaitForThem`, which fails without the fix.
