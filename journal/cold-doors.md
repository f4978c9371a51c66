# The first request through a door

On 48 machines of one core, the audit's HTTP reader waited up to 2.4 s on a healthy cluster, just after all nodes had
restarted. It sends each request to a random node, so it meets 48 doors that nobody has used.

## The cause

Three nodes, each pinned to one core, were restarted, left idle for 5 s, and then asked once through each door. The JVM's
log of loaded classes showed 2,000 more after those requests, and nearly all of the time went between two of its lines. The
largest part was Kafka's `ApiKeys`, whose start loads about 500 classes for every request that Kafka has. Next came lambdas,
Netty's HTTP codec and Jackson.

The other suspect was a timer: a reader of the whole feed makes its node dial many others. With 48 idle local nodes after
a restart and the fix below, the first such read took 103 to 184 ms on each of 16 nodes, so no back-off was in its way.

## Options

| Option | Verdict |
| --- | --- |
| Send real requests through each door once the node is up | It needs a feed to read, and runs when the cluster already counts as healthy. |
| Run a scratch cluster inside the process first | It would cover every path, but a node would need spare ports and disk space to start. |
| Do without `ApiKeys` | Done. The door reads the headers itself, and a test compares that with Kafka's table. |
| **Start each door's libraries before the node joins** | Done. It needs nothing from the cluster, and health cannot come first. |

Only the last two were built. One run each, on a busy 32-core virtual machine, with the class-data archive; the ranges are
over the three nodes.

| On one core | Before | After |
| --- | --- | --- |
| First HTTP read | 288 to 578 ms | 166 to 287 ms |
| First HTTP write | 209 to 252 ms | 74 to 82 ms |
| First Kafka record: versions, metadata, offset and fetch | 833 to 1,082 ms | 201 to 327 ms |
| From the start of the process until its ports are open | 1.0 s | 1.4 s |
| Resident, before any request | 146 to 148 MB | 148 to 151 MB |

What is left is the first run of Braid's own code.

## Under the audit

`audit/run --server`, with each node pinned to one core and all killed and restarted once. One run each. The later commit
also has other work on cold starts, so not all of the gain is the doors'.

| Nodes | Commit | Longest healthy wait, HTTP / Kafka | Longest through the restart | The 1 s check |
| --- | --- | --- | --- | --- |
| 9, busy machine | `45ced72` | 3,148 / 4,268 ms, before the restart | 3,148 / 4,268 ms | Broken |
| 9, busy machine | `ae0e871` | 313 / 90 ms | 2,775 / 1,209 ms | Kept |
| 27, own machine, noisy host | `45ced72` | 472 / 91 ms | 4,322 / 5,102 ms | Kept |
| 27, own machine | `fb96450` | 145 / 34 ms | 1,940 / 1,577 ms | Kept |

The failure after a restart did not recur at these sizes even without the fix: so few doors have all been used within the
5 s that the check leaves out. The run on 48 machines has not been repeated.
