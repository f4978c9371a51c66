# Every stream gets its turn

HTTP workers starved streams three times. Each fix covered one way: a stream that opened 25 ms late, or a page that was full.
The rule is now unconditional: **a page takes no changes of a stream while another that can go on is over 3 s behind it** (`OldestFirst`).
It compares only checkpoints, so it holds at any pace and on any node.

| Option | Verdict |
| --- | --- |
| Probe the hindmost streams before every page | Tried earlier: a live worker of 400 streams waited 1 to 3 s. A page that leaves streams out also stalls if its own have nothing. |
| Only open the oldest first | Not enough: of 3,000 streams a page reached about 800, and a quiet prefix still gains one slice a page. Kept as a part. |
| Keep readers for longer | Not built. It fails when pages go to different nodes. |
| **Open all, hold back those ahead, and ask those behind to come up** | Chosen. It is what a merger does with its shards. |

The first draft only sent `Await`, and stalled: that does not make an idle shard close, nor one whose clock is behind. Letting `Await` do so
would let any reader push stamps into the future. The page locates the streams' end instead, which brings their shards up to the foremost.

## Slow, or hanging?

A stream that hangs must not stop the others, and one that is slow must not lose. No fixed wait tells them apart: the draft's 1 s starved a stream
that always took longer, and cost a hanging one's neighbours 1 s in every 10. Doubling the wait (not built) would make the neighbours wait ever longer.
So a page waits 0.4 s, and then leaves a probe to wait instead (`StuckStreams`). Once that answers, the next page on that loop waits twice as long as it took.
Behind a load balancer each loop learns this by itself, so the bound is one page for each loop, plus two. A stream that is silent for 15 s counts as down.

## Kafka

A fetch is filled in the order of who has gone longest without records on the connection (`FetchTurns`). Stamps alone would let a long backlog
shut out live partitions, which Kafka's rotating clients do not expect. They break ties, so a consumer that reconnects gets the oldest first.
`SlowOpenings` does for fetches what the probe does for pages.
