# Where rights are enforced, and what TLS runs on

## The problem

Three doors lead to the same data, and two of them hold state that their callers share. Rights written once for each
door would drift apart. Tidewell delivers 9 million changes a second, so nothing may be checked for each delivery.

## One guard in the node

| Option | Outcome |
| --- | --- |
| Each door checks rights and then acts with full ones | Not built. It makes three copies of the rules, and a forgotten check grants everything. |
| A whole Kafka broker, with its cache, for each token | The first plan, dropped unbuilt. Sixty teams would encode each change sixty times and hold sixty caches of 64 MiB. |
| Doors show their caller's token to the node, which has one table of rights | Chosen. A message missing from the table is refused. The Kafka cache stays shared, behind one request made with the connection's own token. |

Rights never change, so a check holds until the token is revoked, and revoking closes the connection. Only writes need a
look at each change, because a batch may mix tables. That walk took 19 to 22 ns a change once compiled (batches of two
changes of 50 to 350 bytes, thread CPU time), which is 0.003 cores at 150,000 writes a second. A right on `*` skips it.

## A node's copy of the catalog decides

Asking the catalog's leader at each greeting would make every reconnect wait for an election, just when a node has died.
So a known token is accepted from the local copy. For an unknown one the node catches up, keeps nothing that the stranger
sent, and closes with "wrong" or "try again".

The first version assumed that a stale copy could do no lasting harm. It could: a revoked admin reached a node that had
been cut off, which forwarded its request for a new token as a trusted node once the cut healed. `LaggingNodeTest` shows
that, and fails without the catch-up that now comes before every change of tokens.

## BoringSSL or the JDK

Netty can use either; `--node-java=-Dio.netty.handler.ssl.noOpenSsl=true` picks the JDK's. Each round ran the three side
by side: `bench workloads/tidewell.json --set nodes=3 --rate-scale 0.05 --time-scale 0.25`, on 32 cores with a load
average of 110 to 150 from other work. The generator used BoringSSL in both secured runs.

| Round | No TLS | BoringSSL | JDK |
| --- | --- | --- | --- |
| 1: server cores, p99 wait | 2.06, 297 ms | 2.29, 311 ms | 2.64, 428 ms |
| 2, starved of CPU | 1.17, 6.6 s | not done after 100 s | not done after 100 s |
| 3, starved of CPU | 1.18, 4.0 s | 1.99, 22 s | 2.68, 37 s |

BoringSSL was cheaper in both rounds that finished, so nodes ship with it. The client library leaves it out, to stay
small, and uses it if it is on the class path.

## Why a starved cluster falls further behind with TLS

The first guess was a storm of handshakes: links close after 0.9 s of silence, and each new one costs a handshake. That
was wrong. The same workload ran for 20 s with the nodes and the generator on two cores, under a profiler:

| | p99 wait | Links of clients closed for silence | CPU in handshakes, nodes and generator |
| --- | --- | --- | --- |
| No TLS | 4.8 s | 0 | |
| BoringSSL | 12.8 s | 6 | 4% and 3% |

Both runs fall steadily behind. A backlog grows with the shortfall of CPU, not with its whole cost, so a cost that is a
fifth higher can double it. With enough cores the two behave alike through faults. These are the longest waits of
`workloads/faults/` with `--set nodes=12 --rate-scale 0.2`, one run each on 12 cores:

| | `kill` | `pause` | `cut` |
| --- | --- | --- | --- |
| No TLS | 150 ms | 971 ms | 1,245 ms |
| BoringSSL | 225 ms | 1,114 ms | 1,278 ms |

## Where TLS spends its time

On 12 nodes at a quarter of Tidewell's load, 16% of the nodes' samples were in TLS: 9% sending and 7% receiving. AES-GCM
itself was 1.6%, the rest of BoringSSL about 5%, and the remainder Netty's engine, handler and buffers, with no single
step above 1%. Driving the engine without Netty's handler seemed able to gain about 5% at most.
[tls-records](tls-records.md) shows that it gained more.

## A forbidden write

A batch is refused whole, because its number must be used once. One forbidden change therefore failed the allowed ones
beside it, and the manual warned of that. Splitting a batch at the gateway would need an outcome for each change. A writer
looks each table up before its first write, so it now says there that it means to write, and is refused early.
