# `--force` without a preview gives up a survivor that stalls

**Found by** a review of what [an earlier fix](force-ignored-its-preview.md) had left. It is **open**.

**How it showed.** Of three real nodes, one had missed 100 writes, one was killed, and one was paused. `recover all --force` went on from the first. After the paused one woke, 100 of 200 acknowledged writes were left.

**Cause.** A node that has been silent for 3 s counts as lost. No longer wait would tell a stall from a dead machine.

**What was tried.** A plan that nobody had seen was refused if it gave up a node that was silent, but did not refuse connections, unless a second survivor ruled out a loss.
That also refuses `--force` alone for machines that have lost power or are cut off. 67 tests that recover in that way failed, and so would operators' scripts. It was taken back.
A narrower rule, for a process that accepts connections and does not answer, needs the state of the socket, which `Connection` does not give. It was not tried, and would miss a frozen machine.

**Test.** `KnownIssuesTest.aRecoveryWithoutAPreviewKeepsTheWritesOfASurvivorThatStalls`.
