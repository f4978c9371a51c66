# Many HTTP readers

One thread made the JSON of every change for every reader. The targets were sixty teams at 15,000 writes a second with a p99 of
25 ms, one team at 1,000,000 a second, and 5,000 open readers on a node.

Unless a table says otherwise, each figure is one run of 12 + 10 s on three nodes, with fsync and every delivery checked, on about 20
cores of a 32-core virtual machine whose other cores were full. CPU per change is therefore up to twice that of an idle machine.

## The benchmark was the first limit

With its usual two threads for 900,000 deliveries a second, sixty teams waited 3.6 s before the change and still 2.1 s after it. I
looked at the server first. But writes were acknowledged in 22 ms, and the waits grew steadily: the readers' threads were
full, parsing JSON. All figures below have six or more.

## Sharing the work

| Option | Verdict |
| --- | --- |
| A flow in the frontend, with one subscription and a ring of JSON, as Kafka's has | Not built. It would repeat the node's rules for falling behind, joining, checking cursors and tokens. It would save the node's message to each reader, which is under a tenth of the profile. |
| **A memo, keyed by a page's span and lineage** | Chosen (`Excerpts`). Each reader keeps its own subscription, so a hit needs no check. |
| One memo for all loops | Not built. All loops get a page at the same moment, so they would wait for each other. The repeats cost 0.4 of 3.7 cores. |
| Read streams through a relay, as before | Dropped. Through the frontend's own node, a page crosses the network once for all its readers. |

The key first had only the page's last cursor. A cursor forgets that its reader began at `earliest` once it has passed that
point, so two readers could have shared text with the wrong cursors in it. The key has the page's own lineage too.

| Load | One thread | Memo and four loops |
| --- | --- | --- |
| Sixty readers of the whole feed, p99 | 1,098 ms on 5.7 cores | 15.6, 16.4 and 15.0 ms, on 4.0 to 4.6 |
| The same in gzip | | 18.8 ms on 3.7; all traffic fell from 5.4 to 2.4 GB |
| The same in pages | | 20.6 ms on 8.2 |
| One team at 1,000,000 a second, 32 connections | 10 s behind after 22 s | 23, 57 and 258 ms, on 4.8 to 8.9 |
| 5,024 connections to one node, 2,400 writes a second | refused beyond 512 | 33, 27 and 36 ms, on 5.5 to 5.8 |

The memo and the loops were not timed apart. By the profile, the memo cut the making of JSON from 60 times to 12; and the one team
shares nothing, so its gain is that of the loops and of the next paragraph. In its run of 258 ms the writers themselves were 47 ms late.

A change's JSON took 2.7 µs at first, of which 0.43 went to decoding text only to learn that it is ASCII, 0.44 to the cursor, and
0.3 to escaping names and cursors. Those were cut. Escaping the value, 0.6 µs, is Jackson's and stays. One connection
takes 410,000 to 550,000 changes a second from history; at 1,000,000 live it fell behind until its cursor expired.

## A connection for each stream

Tidewell's teams have four workers and 32 streams, which makes 1,920 connections, each with about one change a tick. Two fifths of the loops'
time is then the kernel's `writev`. On an idle machine, three alternating runs each:

| Loops | p99, ms | Server cores |
| --- | --- | --- |
| **4** | 21.9, 20.6, 18.8 | 11.2 |
| 8 | 24.3, 23.3, 21.0 | 12.0 to 13.4 |

I expected eight to shorten the queue on each. They make the same JSON twice as often, and wake more threads. On the crowded machine the
same load waited 99 and 151 ms. Several streams in one answer would cut the writes by eight, but a reader would then resume from several cursors.

## Compression

Netty's compressor would take one line. But most libraries ask for gzip by themselves, and it would compress each change again for each reader
(5 µs, so 4.5 cores for these sixty teams; computed) and keep 256 KiB for each. Gzip members in a row would be simple, but not every client
reads past the first. So each text is deflated alone, once, and ends with a sync flush, and an answer puts its own header and checksum around such
texts. Lines shrink to a fifth in bulk. One connection is then limited to 200,000 changes a second.

## Memory

The limit of 512 readers had bounded what their subscriptions could buffer. Now a reader is charged its whole credit while a batch waits for it,
and nothing while it keeps up, and pages are expanded in one buffer for each loop.

## A node that is cut off

A stream's heartbeats kept its reader on a node that would never send it a change. The node now ends and refuses whatever needs the cluster as soon
as it knows that others would serve better, and closes the connection for the sake of load balancers. `/v1/status` and the page go on.

## In the simulation

Breaking one rule at a time, in 100 random runs each:

| Broken | Runs that failed |
| --- | --- |
| The memo ignores where in a page its reader is | 41 |
| A retried request gets new batch numbers | 11 |
| A group passes hand-offs without waiting | 1 |
| A worker's commit of a stream that it gave up counts as done | 0. Nearly all fencing there is by an expired session. `WorkersTest` has this case. |

About 1,900 runs with the rules intact found nothing in the frontend. Two failures were the simulated reader's own. One chose a destroyed
node six times in a row. The other waited for its first page through a forced recovery, was rightly refused, and had not told the checker of its start.
