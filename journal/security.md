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

Starved nodes fell much further behind with TLS than without. The cause was not found. A guess is that links close after
0.9 s of silence, and each new one then costs a handshake.
