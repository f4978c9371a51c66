# Recovering all shards with one command

## The problem

A forced recovery took one shard at a time, and each call surveyed the cluster and waited for the dead nodes: about 1.8 s a shard in the
simulation, with preview. Reading the code for a power cut of the survivor showed three more faults.

- The client retried the call, and the retry chose again. With the survivor down for a moment it found no log, and started the shard **empty**.
- If nobody retried, the catalog named a survivor that had forgotten the recovery, and the old voters dropped their replicas on its word.
- With two survivors, the second deleted its copy at once. For as long as the history took to copy back, there was one.

## The choices

**The client carries the plan.** One survey makes it and a second checks it. A retry sends the same plan, so it waits for the same survivors.
Recording the choice in the catalog would not do: the catalog may be among the lost, on the same survivor. The plan names how many recoveries there
had been, which makes a repeat harmless without a ticket.

I first required the survivor's log to be exactly as previewed. About 1 in 500 random runs then never recovered: a leader that reaches only an untrusted
follower keeps its role and goes on appending. A log now fits the plan if it has only grown in its term.

**The survivor acts on a record.** One change of the catalog has all recoveries and a takeover for each. My first thought was to let the survivor
force whenever the last recovery names it and its log is unchanged. But a disk from before the recovery would then force again, years later, and
overrule the others. So the record is removed when the takeover is saved, and until then the shard does not grow.

**The second survivor keeps its log.** The simulation showed the need: the survivor lost power after the takeover, and the next preview offered
only an empty replica, where a whole copy had been a second earlier.

| Option | Why not |
| --- | --- |
| Let the operator vouch for both disks, and elect with no new era | If one was old after all, the third node's return would meet another history in the same era. |
| The controller gives the second a permit to survive the new era | A permit can outlive the log that it was given for. |
| **The survivor's first message in the era says where its log ended** | Chosen. The receiver decides from its own log, and is then just like a blank replica that has copied that much. If the message is lost, it is discarded as before. |

A log that ends in an earlier term is discarded even if it is a prefix, since the message cannot show that.

## Measured

Three real nodes with 45 shards, 5,000 writes a second and one reader, on a shared machine; one run. Times include the start of a JVM.

| Event | Until the reader had caught up |
| --- | --- |
| A restart with all nodes up, for comparison | 1.5 s |
| Node 0 dead for 10 s; node 1 killed and started on its own disk | 1.6 s |
| Then node 2 on an empty disk | 1.7 s |
| Then node 1 on an old disk | 1.7 s |

Node 0 then returned, all three were killed, and two were started. `braid cluster recover all` took 1.5 s, and 2.7 s with `--force`, for the
catalog and 45 shards. No replica was discarded. All 198,000 changes were read once, live and again afterwards, and in order in the second read.
