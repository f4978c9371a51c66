# Every stream gets its turn

HTTP workers starved streams three times. Each fix covered one way: a stream that opened 25 ms late, or a page that was full.
The rule is now unconditional: **a page takes no changes of a stream while another that can go on is over 3 s behind it** (`OldestFirst`).

| Option | Verdict |
| --- | --- |
| Probe the hindmost streams before every page | Tried earlier: a live worker of 400 streams waited 1 to 3 s. A page that leaves streams out also stalls if its own have nothing. |
| Only open the oldest first | Not enough, by reasoning: idle streams stay the oldest, and a quiet prefix still gains one slice a page. Kept as a part. |
| Keep readers for longer | Not built. It fails when pages go to different nodes. |
| **Open all, hold back those ahead, and ask those behind to come up** | Chosen. It is what a merger does with its shards, compares only stamps, and needs no memory of earlier pages. |

One guess remains. Streams that are behind and give nothing for 1 s are not waited for during the next 10 s, since one that hangs must not stop the others.
So a stream that always takes over 1 s to answer, although it is opened first, can still lose.

A Kafka fetch is filled in the order of who has gone longest without records (`FetchTurns`). Ordering by stamps was rejected: a long backlog would
shut out live partitions, which Kafka's rotating clients do not expect. A consumer that makes a new connection for each fetch gets the order of its request.
