# Writers and readers waited 5 s when a leader's link was narrowed

**Found by** the audit's `slow`. It is fixed **in part**.

**How it showed.** A leader's link was narrowed to 4 Mbit/s. Its shards had a new leader after 2 s, but some writes were acknowledged only after 3.6 to 5.4 s. Nothing was lost.

**Cause.** Traced with a build that logged each step of the library's sessions. The proxies of the other replica set went on sending to the old leader.
A guess is corrected only by a refusal, and the old leader's refusals stood in its queue for 3 s, on a link that still carried bytes and so was not doubted.
Kafka's intakes waited in the same way, and their reserved keys held up writes to healthy shards. The writer's growing patience with a proxy, the earlier lead, was not the cause.

**Fix.** `SlowLeaders`: while a node is marked slow, a node whose guess names it asks the shard's other replicas ten times a second.
Once it knows better, it asks the slow node one question. If no answer comes in 0.1 s, all who wait on that link are told to send again, as for any doubt.

**Measured.** Five narrowings in one run each, on a machine at a load of 40 to 65. The longest wait for an acknowledgement, in ms: 1,910, 1,004, 2,355, 5,398, 2,477 before, and 2,551, 2,478, 2,591, 2,919, 1,990 after.
That is too few to show more than that the traced case is gone. The second run still broke 9 checks of the 3 s, by readers, with up to 4.4 s.

**What is left.** Both were traced in the simulation, and have tests that are expected to fail.

- The word that tells a slow relay's readers to move waits behind up to 4 MB of their pages: 6.8 s with values of 5 KB. Hanging up would need a reset that overtakes the kernel's buffer, and the readers would return after 5 s. Not built.
- A node that gets its catalog from the slow one learns of the mark late.

**Cost.** Nothing while no node is marked.

**Test.** `SlowNodesTest.aProxyFindsTheNextLeaderThoughTheRefusalsOfTheSlowOneAreQueued` failed without the fix.
