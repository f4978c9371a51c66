# Slow readers of many streams exhausted a heap

**Found by** the fixer of [the bug before](mergers-credit-has-no-sum.md).

**How it showed.** 1,500 slow readers held 206 MiB of a simulated heap of 64.

**Cause.** A merger that found no room still got 64 KiB of credit, and rings had 96 MiB whatever the heap.

**Fix.** Ported from [the work that was set aside](../work-set-aside.md). Lean credit is claimed from the mergers' budget too, a quarter of which is kept for it. Without room a merger has 2 KiB, so its entries take turns as large ones. Rings get at most a tenth of the heap, and are trimmed as soon as they pass that.

**Cost.** A merger without room needs a round trip for each entry over its credit. Below a heap of 1 GB, rings are smaller. Neither was measured.

**Test.** `SlowReadersTest`: all cases keep within 32 MiB, not 48, and the two that were expected to fail pass.

**Left.** The sum of all shares was [dealt with later](floods-at-once-ended-a-node.md).
