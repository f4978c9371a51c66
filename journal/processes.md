# Processes: the real host, and how nodes and commands start

All figures are from one shared 32-core virtual machine with JDK 17, while other work kept its load between 20 and 55.
They are rough, and only the differences were relied on.

## Timers

Ticks are 5 to 20 ms and aligned across nodes, so a timer that is a millisecond late costs that much on every stage.
The guess was that Netty would round long waits up to whole milliseconds, and that we would need a timer thread or its
`epollWaitThreshold` setting. Measured as how late a timer fired, over 100 to 400 timers:

| Transport | 0.3 ms timer, p50 / p90 | 4.3 ms | 19.3 ms |
| --- | --- | --- | --- |
| epoll | 117 / 247 µs | 160 / 246 µs | 196 / 250 µs |
| epoll, threshold raised to 1 s | 122 / 242 µs | 183 / 257 µs | 179 / 253 µs |
| NIO | 879 / 1,011 µs | 892 / 1,060 µs | 909 / 978 µs |

The guess was wrong on this kernel, so the loop uses Netty's timers as they are. NIO is only the fallback.

## One write a turn

Netty's usual choices are a flush for each message, or a flush task at the back of the queue. The second still splits a
turn whose tasks queue more tasks, which is what a node does all the time. The loop instead flushes in Netty's hook after
the task queue has run dry, or after 5 ms of tasks. `NettyNetworkTest` counts the writes. The alternatives were not
measured.

## Class-data sharing

A command spends most of its second loading classes, and a local cluster does so once for each node.

| | Without an archive | With one |
| --- | --- | --- |
| `put` of one change, three runs | 0.96, 1.05, 0.84 s | 0.55, 0.65, 0.65 s |
| `cluster up --nodes 48`, one run | 5.5 s, and 128 s of the nodes' CPU | 4.4 s, and 83 s |
| Memory of an idle node (PSS) | 153 MB | 150 MB |

It was expected to save memory too, and does not: most of an idle node is its pre-touched heap. Making the archive
takes a short run of a one-node cluster and a 4.6 s dump, which `./braid` adds to each build. Doing that in the
background was rejected, because a command should leave no process behind.

## Building in a copy

`./braid` could run Maven in place and the jar from `target`. Then a rebuild would replace the jar under running nodes,
which load classes late, and two commands at once would build into the same folders. It builds a copy of the sources
into a folder named by their checksum instead. That gives up incremental builds: one took 16 s.
