# A node at its limit of connections failed its liveness probe

**Found by** an independent test of the core.

**How it showed.** `/health` got 429 while the node served hundreds of readers, so an orchestrator would restart it.

**Cause.** A connection without a place was refused whatever it asked.

**Fix.** It may ask for `/health` once, and is then closed.

**Cost.** None.

**Test.** `EventSourceTest.aNodeAtThatLimitPassesItsLivenessProbe`.
