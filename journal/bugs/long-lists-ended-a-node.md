# Thirty HTTP requests with long lists ended a node

**Found by** a tester.

**How it showed.** Thirty requests to make a feed, each with 262,000 names in 1 MiB, ended a node of 256 MB with `OutOfMemoryError`. A token that may only see one table could send them.

**Cause.** Only the bodies of writes were counted once they were parsed. Any other became up to fourteen times its size in objects, which stayed until the cluster had answered.

**Fix.** A body is measured before it becomes objects. It may have 40,000 names, values and brackets, which is room for the largest commit. It counts as work in the memory budget until
its answer is known, also if its client has left. Three hundred such requests at once now get 413 or 429.

**Cost.** These bodies are parsed twice. They get 429 beyond an eighth of the budget on each loop, or a quarter for small ones.
At first they shared their limit with writes. A tester showed that a flood then refused a wide worker's commits; that run now saves 143 of 143.

**Test.** `LargeBodiesTest.longListsThatComeTogetherAreRefused`. A review saw it fail without the whole fix, but pass with the limit of 40,000 alone.
So `HttpNeighboursTest` was added. `longListsTakeRoomUntilTheyAreAnswered` fails if bodies are not counted, and `aCommitIsSavedThoughWritesFillTheBudget` if they share the writes' limit.
