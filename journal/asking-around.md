# Nodes ask around after a silence

**Problem.** Nodes that a forced recovery gave up learnt of it in a race with their own election. With the survivor's messages delayed by 150 ms, they acknowledged writes first.

**Chosen.** A replica waits for `NewsCheck` wherever it may have been given up:

| After | What waits |
| --- | --- |
| A start for which no trusted majority vouches | The end of its inquiry |
| 2 s without a leader | Its standing for election |
| A pause of its process for 2 s | All Raft messages to its node, which are dropped as lost |

The check greets the founders, the catalog's nodes, the replicas' members and 12 others, and takes any newer catalog. Only a new link that fails, or 5 s without an answer, counts as silence.
An only voter also listens for 1 s, and fetches the catalog of any caller that it does not know.

| Option that lost | Why |
| --- | --- |
| Ask once, at the start | The network may come up later. So it asks when the election could go ahead. |
| Ask on the usual links | Built first. After a pause they look alive, though the other side has closed them, and writes were acknowledged. |
| Ask all nodes | A start of 912 would take 830,000 links. |
| Wait until the absent voter answers | A dead node would then stop every restart of the other two. |

**Cost.** A round trip, or about 1 s if a node is silent, after such a silence. One node's restart beside two sound ones, and a failover, ask nobody. A single node restarts 1 s later.
It replaced the survivor's own check of the founders.

**Tests.** `SlowSurvivorTest`. All six runs were seen to fail without the fix. `evenIfThePauseCameWhileItWasAskingAround` loses writes if a round older than 2 s counts. The fixer ran it only in the simulation. What is left is in [lookalikes](lookalikes.md).
