# The nodes' JVM, and their threads

## The compiler

48 JVMs on one machine each compile the same code. Tidewell from cold, on a quiet 32-core machine, 25 s of warm-up and
12 s measured, run alternately:

| Compiler | Wait p99, ms | Server cores | Until the wait settled |
| --- | --- | --- | --- |
| Both tiers | 5,866; 74; 71 | 17.4; 11.0; 11.1 | 25 s or more |
| The quick one only | 77; 73; 73 | 12.4; 11.6; 11.3 | under 5 s |

I had expected optimised code to be far cheaper. It was not, since the time goes to cache misses. A local cluster with
fewer than two cores for each node now uses the quick compiler only. A node on its own machine uses both.

With more cores the optimising compiler runs, and it was the largest user of CPU in a node's first half minute: 53% of the
samples in the first 8 s. Its time went into a few huge units. Three nodes under Tidewell's load, from cold:

| Inlining | Compiler's CPU in 13 s, quiet machine | In 20 s, 12 busy cores | Longest wait there |
| --- | --- | --- | --- |
| The JVM's defaults | 18.0 s | 26.7 s | 13.7 s |
| **Six levels, 100 bytes, no unrolling** | 6.5 s | 10.6 s | 2.6 s |

The nodes' own threads used about the same CPU afterwards (3.1 against 3.2 cores on the busy machine). With such small units I
tried the optimising compiler on crowded nodes again, with thresholds a tenth of the usual. On 24 nodes and 12 cores the loops
fell from 2.56 to 2.03 cores, but the compilers still took 0.87 after 30 s, the start was 6.5 s late instead of 1.8, and a node
had 399 MB instead of 346. Crowded nodes keep the quick compiler.

## The collector

Windows, the log's tail and pages all live for about a second, so they outlive any small young generation. With the serial
collector that meant a whole-heap pause of 35 to 95 ms every few seconds on each node, and a change passes four nodes.
Single runs of Tidewell, 10 s measured, on a busy machine:

| Collector | p99 | Server cores | Largest node |
| --- | --- | --- | --- |
| Serial, 16 MB young, 96 MB heap (an earlier pair of runs) | 105 ms | 9.6 | 197 MB |
| Serial, 32 MB young, 256 MB heap | 59 ms | 9.4 | 352 MB |
| Shenandoah, 256 MB | 52 ms | 11.6 | 412 MB |
| **G1, 32 MB young** | 48 ms | 9.2 | 372 MB |

On three nodes ZGC gave 29 ms on 6.0 cores against G1's 31 ms on 6.5. That was too little to have two settings for, and
JDK 17 reports its memory three times over. Keeping windows and pages outside the heap would remove the copying
altogether; it was not tried.

## The heap

A young generation of 32 MB suits a node of 48. Each of three nodes filled it every 50 ms and promoted a quarter of it. The
heap then grew toward 1 GB, also at a third of the load, because G1 keeps 40% free after marking and counts garbage as used.
Under a hypervisor the first touch of memory is slow, and a growing heap touches new memory all the time. That is the likely
cause of a p99 that once rose to 266 ms at a third of the load. That run was not reproduced, but a like one had nodes of
972 MB and seconds with a p99 of 128 ms.

Three nodes under Tidewell's load, a tick of 5 ms, single runs on a quiet machine:

| Collector | p99 | Server cores | Of which the collector | Largest node |
| --- | --- | --- | --- | --- |
| G1, 32 MB young | 23 ms | 4.7 | 0.34 | 584 MB |
| **G1, 256 MB young** | 19 ms | 4.4 | 0.12 | 689 MB |
| ZGC, 1 GB | 20 ms | 5.1 | 0.09 | 2,305 MB, counted three times |
| Shenandoah, 512 MB | 32 ms | 5.9 | | 1,146 MB |

The host was noisier in the last two. So the heap now follows the machine: 4% of its memory and at least 224 MB, a fifth of it
young, all touched at the start. Letting the load decide was the other option, but growing is what stalls. The price is that an
idle node holds its whole heap: 341 MB in a local cluster of 48, against 129.

A node of 48 had 25 to 35 MB live as a follower. Outside the heap it committed 60 to 69 MB for G1, not all of it touched, 32 MB of
shared classes, 8 to 37 MB of socket buffers and 9 MB of code. None of these was worth a setting. An idle partition costs a replica 94 bytes: the live heaps of
three nodes after one write to each of 400,000 partitions, less those after as many writes to 1,200.

## Socket threads

One thread owns a node's state, and at first it did the socket calls too, so that no message crossed threads. On three
nodes that thread had to copy 330 MB of pages a second into sockets. It ran at 85%, each turn took 19 ms, and the p99
was 128 to 174 ms under every collector. With accepted connections on three other threads it was 31 ms, for about one
more core in all. A node uses them only if it has three cores or more.
