# Serving 240 Kafka consumers

Sixty teams of stock Java consumers at Tidewell's load fell seconds behind in every run. The guess was a busy machine, but
they did so on an idle one too. There were three causes. Unless noted, figures are single runs on 12 cores of a busy
32-core virtual machine, with three nodes, 45,000 writes a second and `fetch.max.wait.ms=30`.

## The benchmark's own JVM

For the first half minute the generator delivered almost nothing, and even its writes slowed to a tenth. Its 240 consumer
threads were all running Kafka's record parser while that was still to be compiled, and the compiler got one thread's
share of the machine. Real teams do not share a JVM. The generator now rehearses with two teams first, for Kafka too. With
that and the convoys below, a run that had hung for over 35 s was live after 6.

## Consumers that are behind

A consumer that had fallen out of the cache needed a flow of its own, read from history. A door has 48, each moved at
the pace of its fastest consumer and shed the others, and so no history read was shared. In one run the nodes read 17 GB of
history to send their doors 4 GB of pages.

| Option | Verdict |
| --- | --- |
| A larger cache | It was 1 GiB, which is 24 s of Tidewell, and a node is to stay within 400 MB. |
| Spool the batches to files, and use `sendfile` | Not built. It moves the same cliff further out, and takes disk space that nothing accounts for. |
| Always move at the slowest consumer's pace | Not built. One slow team would hold up all that it meets. |
| **Convoys, only while many flows trail** | Chosen. A flow waits for its slowest consumer for less time than its contents took to write, so it still gains. |

| Cache | 40 teams join 20 s behind: live after | 48 nodes, full load, 60 teams join 6 s behind |
| --- | --- | --- |
| 1 GiB at most, no convoys | 22.9 s | |
| 128 MiB; flows of 1 MiB hold for 0.5 s, once 36 trail | 14.4 s | Not run. From a cold start it did not recover in three runs of three on an idle machine. |
| **192 MiB; flows of 2 MiB hold for 1.5 s, once 12 trail; convoys lose their turn last** | 18.8 s | The lag grew. |
| The same, with the fix below | 19.3 s | Live after 38 s, with the machine 96% busy |

The generator's collector took 3 to 6 s of each run in the first column, so its differences say little. The fix was again in
the generator: each batch of a consumer that was behind flushed a histogram under one lock, and 74 of 240 threads were seen
waiting there. So the second column does not separate the two sizes of cache. While the crowd caught up, a few consumers
waited up to 26 s, although the median was down to 1 s. From a cold start on 48 nodes, the last row's consumers were live
after 7 to 12 s in three runs of three, on the busy machine.

## The cost of a fetch

At 8,000 fetches a second the door spent 220 microseconds on each, mostly in waking threads and in cache misses over many
small batches.

| Step | The doors' threads, cores | Nodes in all |
| --- | --- | --- |
| Each fetch has its own timer, and each page is a batch | 1.8 | 4.8 |
| Fetches that gather end on a common tick | 1.4 | 4.2 |
| The same, with the sockets on the door's own thread | 1.1 | 4.3 |
| **The common tick, and all of a tick's pages as one batch** | 1.0 | 3.9 |

The socket threads stay, though one thread costs less: at the full load they use 1.4 cores over three nodes, and a single
thread would have little left for catching up, or for TLS.

Batches are not compressed: kafkajs reads only gzip, and every consumer would pay to expand them. 
