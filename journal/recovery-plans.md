# A forced recovery applies a plan, and never makes one

**Problem.** `cluster recover --force` planned anew. To keep it to what the operator had seen, every node saved each preview, and a node counted as lost only after 3 s of silence.
Three tests showed what that missed. Without a preview, a survivor that stalled for 10 s was given up with its writes. A node that had been down during the preview knew nothing of it.
And a cut-off majority of *another* shard was never looked for, so it gave newer changes to a reader of lost ones.

| Option | Why not, or why |
| --- | --- |
| Wait longer than 3 s | Any stall can be longer. |
| Keep previews in the catalog | The catalog is often one of the shards that are down. |
| Print a digest of the plan, and have `--force` plan again and compare | It stores nothing, and works from any machine. But "preview, then `--force`" would stop working, and a leader without a majority still appends, so the digest would have to leave out where the log ends. |
| **The client keeps the plan, and sends it back** | Chosen. The Java library already could. The nodes remember nothing, so there is nothing that one can miss. |

**The rule.** Each node is either named as silent by the plan, or takes part. One that fell silent since is waited for. One that the cluster does not reach and the operator's client does
fails the command, whichever shards it has. All others have the record before the operator is answered. What is left is a node that is cut off from the operator too, which nobody can tell from a dead one.

**Where the command line keeps it.** Among the temporary files: the container's user has no home, and the working folder may be read-only.

**What a saved plan brings with it**

- If a refused `--force` saved its own preview, a script that retries would apply a plan that nobody saw. So it saves none.
- A preview of an earlier outage may fit again, and "no log is left" then empties a shard whose nodes only stall. So after an hour a plan must be named. That clock can only cause a refusal.
- A repeat counted as done if the shard had had *any* recovery since. An old plan was then reported as applied, though another had given up its survivor, or the shard was stuck again. Both are now `CONFLICT`.

**Wrong guesses**

- Each step was to carry the addresses of all silent nodes. With 1,000 nodes and a zone down, that is about the 16 MiB of a frame. Steps carry ids, and the client asks for the addresses.
- It first took them from the status, which waits a second for a catalog that is down. Recovering 46 shards then took 4.4 simulated seconds, against a test's limit of 4. A request of its own does not wait.
- One look from the operator's side refused a node that had just started. There are two.

**Checks.** In half of the recoveries of a series of losses, a node is paused, loses power or is cut off between the preview and the command. With a command that plans anew, 9 of 100 series lost what
the preview had kept. With the plan, none of 500 did.
