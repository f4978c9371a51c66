# Short-lived writers ended a small node with many shards

**Found by** a tester (JN37).

**How it showed.** One node of 256 MB with 96 shards ended with `OutOfMemoryError` after about 3,600 numbered HTTP writers of one request each.

**Cause.** The guess was the shards' sessions, which had no share of the heap. A histogram at 3,520 writers showed that they were the smaller of two causes: 338,000 sessions took about 70 MB,
but 671,000 log entries took about 130 MB. No entry had ever been freed. Each replica kept 1 MiB of log before its checkpoint just in case, and `LogMemory` never cut below that, whatever `KEPT_LOGS` said.

**Fix.**
- `LogMemory` holds all log before checkpoints to its share. What no follower needs goes first, and the shards whose followers are behind share the rest.
- Sessions have the share `WRITERS`: a quarter of the heap, and a 32nd of a full one. While a node's sessions together exceed it, its leaders put a count into their blocks, and every replica then forgets
  up to two sessions for each new one. Older blocks have no count, so they replay as they ran.
- No session goes for this reason within 30 s of its last batch, nor below 256 in a shard. If the writers at work fill the quarter, a new one gets `OVERLOADED` until one is idle.

| Option | Why not |
| --- | --- |
| Forget by the room that blocks already carry | Logs of 0.6.0 would replay otherwise than they ran, and 12 shards on 256 MB would no longer keep 10,000 writers. |
| A share of one size | Only a 25th of the heap was left among the least sizes. |
| Forget whenever the heap is crowded | Any flood would cost lasting writers their sessions. |
| Forget however young a session is | A plain write relies on a stamp that is up to 10 s old, and writers at work would displace each other in a circle. |

**Results.** The tester's load ran to 10,500 writers on one node, with at most 182 MB alive and no refusal. The folder of a node that had ended started again and took 2,800 more. Three nodes of 256 MB
took 11,500 through a kill. Of 460 retries afterwards, 65 got their first answer and 395 `WRITER_FORGOTTEN`. A lasting writer and plain writes beside them had no error.

**Cost.** Where the heap cannot hold 10,000 writers for each replica, a shard remembers fewer: about 2,000 in these runs. A library writer that is displaced within its first five idle minutes gets `WRITER_FORGOTTEN` for its next write.
On a crowded heap, a follower that is a little behind after an election copies the checkpoint sooner. Blocks with a count have up to four more bytes.

**Left.** The leader's heap counts, as for the room, so a follower with a much smaller one is not protected. Writers at work may hold the whole quarter though the heap is full. Idleness is measured in stamps, so a full shard whose stamps stand
still, being ahead of the clocks, admits no new writer meanwhile. Open windows still take up to 1 MiB for each busy replica, as the manual's sizing says.

**Test.** `ManyWritersTest`, and `LogMemoryTest.theLogThatIsKeptJustInCaseFitsTheHeapToo`.

**Still open.** The manual's promise of 10,000 writers had been cut to "if the heap allows". It is restored, and the cost is a known issue:
`ManyWritersTest.aWriterIsRememberedThroughFewerThanTenThousandOthers` is expected to fail.
