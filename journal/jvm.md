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

## Socket threads

One thread owns a node's state, and at first it did the socket calls too, so that no message crossed threads. On three
nodes that thread had to copy 330 MB of pages a second into sockets. It ran at 85%, each turn took 19 ms, and the p99
was 128 to 174 ms under every collector. With accepted connections on three other threads it was 31 ms, for about one
more core in all. A node uses them only if it has three cores or more.
