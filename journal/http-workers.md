# Sharing and fencing over HTTP

[The first design](http.md#groups) left an HTTP team to divide its streams, and refused a session on one node, since that dies with the node.

## Where a worker lives

| Option | Verdict |
| --- | --- |
| A Java `GroupWorker` in the frontend, for as long as a streamed answer lasts | Fast, but a commit may reach another node, and the worker must hear of it before it lets a stream go. A cut connection would be a crash. |
| The coordinator's protocol as JSON: heartbeats, grants and a read for each stream | Fast, and little code here. But each team would write a client with threads, revocation and hand-offs. |
| **The coordinator has all the state; a page is of all the worker's streams, and comes with its commit** | Chosen. The client is a loop of two requests, to any node. |
| A worker that is only a name | It saves the request to join, but a restarted worker and its zombie would be one member. |

Only the chosen one was built. The coordinator did not change for it. Two of its rules mattered. It ignores a report with a lower revision
than the last, so a worker names none. And it ignores one with no cursor after one that had a cursor, which made the first version repeat a
release until the heir's session ran out; a release now names the checkpoint.

Streams are let go when the worker asks for a page, not when it commits. A read starts at the checkpoints, so asking shows that the last page is
done with, committed or not.

## The price

Each page takes two writes to the group, and opens its streams anew. Single runs on three nodes of a crowded machine, at 15,000 writes a second, with
four workers a team and every delivery checked:

| Teams | p99 | Server cores | As lines without a group |
| --- | --- | --- | --- |
| 6 | 78 ms; 261 in a starved run with the profiler | 6.4 | |
| 60 | 918 ms | 7.9 | 19 to 22 ms on an idle machine, 99 to 151 on this one |

So workers do not reach the 25 ms that lines do. Their profile is flat: no one step stands out. Catching up, one takes 44,000 changes a second in pages of 1,000, and 243,000 in pages of 10,000.
The next thing to try is to keep a stream's flow for a moment after its last reader, as a whole feed's is kept. Answering the read from the
coordinator's memory would save a write, but a deposed coordinator could then repeat committed changes to a healthy worker.

## A group of the whole feed

| Option | Verdict |
| --- | --- |
| Move every stream's checkpoint to the whole feed's position | A cursor's epoch is a sum over its view's shards, so it would be lost, and with it the refusal after a restore. A stream that a resize makes would also start too early. |
| **A kind of group with one checkpoint** | Chosen. Lag, seek and doctor work on it nearly unchanged. It has no workers, so no fencing. |

## A commit that rides on the next read

`POST /v1/feeds/{feed}/pages` sends a page's commit with the coordinator's `READ`, so a page takes one request and one write. A stream that the worker has lost gives `committed: false` and not `FENCED`:
the first try may have let that stream go, and a worker that then joined anew would leave its other streams held for a whole session. Half of the simulated workers' commits go this way.

| 60 teams at 15,000 writes a second, three runs in turn | p99, ms | The writes' own p99 | Server cores |
| --- | --- | --- | --- |
| 0.6.1, with two requests | 87, 79, 83 | 56, 47, 53 | 9.3 to 9.4 |
| 282aad5f, with one | 70, 74, 78 | **64, 65, 67** | 8.7 to 9.1 |

I had guessed that this would halve the cost. It did not, and the build's other changes are in these figures too. The target of 25 ms on 4 cores is missed. Writes alone take over 60 ms there, so the nodes are probably saturated
by 240 workers that ask as fast as they can, and a cheaper page only brings more pages. No profile was taken. A least time between a worker's pages is the next thing to try.
