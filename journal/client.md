# How the client rides through faults

**Problem.** No delivery may wait more than 0.9 s through a killed node, or 2 s through a paused or cut-off one. Links notice
silence in 0.75 to 0.9 s, so the budget allows two such waits in a row and no third. A node that is cut off from its peers
still answers its clients, so a link alone does not show it.

**Choices.**

| Question | Chosen | Rejected, by reasoning and not built |
| --- | --- | --- |
| What moves when a write stalls? | The one lane, after 0.8 s | The district's gateway: one shard without a majority would make all 96 lanes resend every 0.8 s. |
| Which refusals cause a resend? | Those of a lane's oldest batch, from its present link | Any: a fault that catches 16 batches brings 16 refusals, each of which would resend all 16. |
| What if a gateway stays silent? | Double the patience, to 3.2 s | A steady 0.8 s: under overload it resends the whole window into the queue that caused the delay. |
| What if the next node is paused too? | Give a new link 0.3 s to greet when another link works, but not twice running | The full 0.9 s: with the first wait, it uses up the budget. |
| How is the buffer shared? | A shard may add while it holds less than is free | A fixed share: 64 MiB over 2,000 shards is less than one value. |

**Measured** in the simulation: three nodes, four streams, a group of three workers, 500 writes a second, 12 seeds, each node
in turn the victim. These are simulated milliseconds, so they show the protocol's waits and not a machine's.

| Fault | Longest wait of a run, least to greatest |
| --- | --- |
| None | 13 to 17 ms |
| Node killed | 19 to 29 ms |
| Node paused | 760 to 877 ms |
| Node cut off from everyone | 760 to 876 ms |
| Node cut off from the other nodes only, first version | 782 to 1,722 ms |
| The same, final (24 seeds) | 782 to 1,495 ms |

**A wrong guess.** All the waits near 1.5 s were first blamed on the writer: a lane stalls on a cut-off leader, leaves its sound
gateway, and may land on that very node for a second stall. Now a lane that has stalled once moves on at each refusal. That
removed the 1,722 ms run and left the others. A trace of one showed writes saved again after 794 ms, while the cut-off node told
its reader only after 1,474 ms. The reader had subscribed elsewhere within a millisecond.
