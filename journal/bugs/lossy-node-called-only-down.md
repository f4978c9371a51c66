# The doctor called a lossy node down, and not slow

**Found by** the simulation, in CI, after an unrelated change had shifted its timing.

**How it showed.** A node that lost 5% of its packets was marked slow, and the doctor said only `NODE_DOWN`.

**Cause.** The node's answer to one survey came late, and the doctor left out the mark of any node that had not answered.

**Fix.** It reports the mark either way.

**Cost.** A slow node that then dies has both findings.

**Test.** `SlowNodesTest.aLeadersWorkMovesStaysAwayAndComesBack`, unchanged, where its timing makes the answer late.
