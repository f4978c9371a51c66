# An HTTP worker's errors come from its coordinator

## The problem

A worker's page opens all its streams anew, so a quick stream can fill it before a slow one is refused. Release 0.5.0 made each page wait
up to 1 s to hear from every stream, and then patched that wait three times. Outside scripts showed what was left:

| Fault | In 0.5.0 | Now |
| --- | --- | --- |
| A refusal that takes over 1 s | Hidden for as long as other streams have changes | Told within 2 s, simulated with 110 ms each way |
| A resize from 1 stream to 2 | 4.3 to 5.2 s for 5,000 changes | 0.2 s |
| A resize from 400 streams to 600 | Waits of 12 to 82 s | 0.35, 0.35, 0.39 and 1.09 s |
| A backlog across resizes, in an outage | Up to 2 s a page | No page over 0.8 s in 22 s |
| The wait dropped a hand-off unseen | A final `CONFLICT` within 12 s | None in two minutes |
| A coordinator that has not heard of a resize | `finished` with 50 of 200 changes | Not finished until the group has the streams |

The times are of single runs on four cores of a busy machine.

## Who finds an expired checkpoint

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Keep the page's question open after the page, as before | The answer stays on one loop of one node, and the next request may go anywhere. |
| The coordinator subscribes to each stream that stands still | Exact with no new rule. But each subscription may fetch a megabyte ahead, and one at a hand-off has no prompt answer. |
| The coordinator measures the lag, which fails at an expiry | It counts in every shard for every stream, and reads a prefix feed's backlog. |
| **It asks each shard how far it is trimmed, and sends it only the checkpoints below that** | Chosen. A node asks a shard at most every 0.4 s for all its groups, and only while a worker reads. For 2,000 streams, the exact question was one message. |

The same question shows which shards are silent, and the answer to each read names their streams. A page neither probes those nor is held for them. With half the shards
down, pages of the others took a median of 9 to 21 ms, and 33 to 57 ms with `until_now`, which used to end in 503.

The price is that an expiry can come up to 2 s and one page late. Nothing is skipped meanwhile, since the expired stream gives nothing. A lost checkpoint must not
come late, so after a recovery the coordinator checks the streams that it concerns before it answers.

A read's request to the coordinator is a commit that can also fail. So a commit can later ride on it, and a reader can stay open between pages.

## Finished

The coordinator's count of streams may be stale, and so may the frontend's. A last page therefore takes the feed from the catalog's leader. If that does not answer, the shards
vouch: they refuse to locate a feed's end by an outdated layout.

## Wrong guesses

- Streams were not the only wait. Each page also asked the catalog's leader for the feed, and waited while that was down. It now uses the node's copy.
- A hint about silent shards does not cover every stream that cannot open, such as one in the middle of a move. The choice of the hindmost streams can still wait 1 s for
  that. It then rests for 10 s.
- A random run's team can hardly show a hidden expiry, since the writes end and the refusal then wins the race. So each run with trims ends by comparing a coordinator's word with real reads.

## Streams that stay open

A wide resize still cost a worker several pages when the nodes lacked processor time, and each opened all streams anew. With four such clusters on four shared cores, the longest wait
after going from 400 streams to 600 was 4.0 to 5.7 s, and that of a Java worker 0.4 to 0.9 s. The first pages after it took 0.3 to 0.6 s, and had only part of the changes.
Holding a page for up to 0.8 s while streams keep arriving gave 3.8 to 7.1 s, and was dropped.

Now a loop keeps a worker's reader for 2 s, and uses it again if every stream stands at its checkpoint. A page also waits for a stream that has just passed a hand-off; before, the hand-off itself counted as its answer.
The two changes were measured only together, on a busy machine:

| Clusters on four cores | Before | After | A Java worker beside it |
| --- | --- | --- | --- |
| One | 0.69 s | 0.29 s | 0.19 s |
| Two | | 0.45 and 0.59 s | 0.25 and 0.32 s |
| Four | The 4.0 to 5.7 s above | 0.9 to 1.4 s | 0.5 to 0.9 s |

A full page, and one with `until_now`, still close their reader. So a worker that is behind opens its streams for each page, and its choice of the hindmost can still wait 1 s.
