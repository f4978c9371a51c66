# The catalog

**Problem.** Every node needs the catalog on the data path, at 1,000 nodes, with its leader idle or dead. Yet some acts,
such as dropping a replica or holding a shard's first election, destroy data if they rest on an old copy.

The options below were weighed by argument. Only the chosen ones were built and measured.

## Spreading

| Option | Why it lost or won |
| --- | --- |
| Every node polls the leader | 1,000 links and their pings on one node, and 1,000 messages for each change. |
| Gossip | Constant traffic when idle, and no way to ask for the present. |
| Every node is a Raft learner | The leader sends each entry 1,000 times, also the empty ones that prove a read current. |
| **Held polls along a tree** | Two messages a node for a change, and one poll in 10 s when idle. |

Removed records stay as empty values. A delta is then "all facts above your version", which any copy can answer for any
older one with no log and no snapshot case. The price is about 20 bytes for each dropped feed or layout.

In the simulation a new table cost the leader's node 42, 44 and 42 messages at 48, 250 and 1,000 nodes, and reached every
node in 0.7, 1.1 and 1.4 ms. Forming is not flat: that node handled 929, 3,119 and 11,229 messages, once.

## Slow first packets

On some networks the first packets to a new peer take seconds, and a link is given up after 0.9 s. Three things made a node talk to
new peers, or the founders to everyone. Each column is one run of [the probe](../experiments/catalog-scale/README.md) at 912 nodes,
with first packets 1.5 s late.

| Simulated | At first | With surveys on the tree, and a foreseen tree | And joins in turns |
| --- | --- | --- | --- |
| New pairs of machines until the cluster has formed | 11,987 | 5,695 | 5,611 |
| Polls at the founders while nodes start | 11,222 | 107,424 | 5,633 |
| Formed after the last start | 9.6 s | 10.5 s | 10.4 s |
| Nodes that a status finds up, of 912 | 14 | 912 | 912 |
| The same without a zone, of 608 | 187 | 510 | 510 |
| Surveys at the founders for 100 statuses at once | 2,400 | 26 | 26 |

- A survey split its nodes into eight runs, and asked eight more for each that failed. So its asker came to dial every node. It now
  follows the tree, whose paths are in use. The price is more silences in a row: without a zone, a status of 48 nodes takes 2.4 s
  where it took 0.9, since a founder's children tend to share its zone.
- The tree ranked the nodes that had joined, so each join gave many a new parent. A forming cluster now uses the tree that it will have.
- We expected that to spare the founders, and it multiplied their polls by ten: a node whose parents have not joined falls back on
  them, and is told of every join. Joins are now admitted in turns, a millisecond apart for each node.

Forming also needed one survey in which every shard had a leader. It now adds up what several have seen.

## Whether a shard has had a leader

The first plan was a flag for each shard, set when its leader reports. That leaves a moment in which a shard has
acknowledged writes while the catalog calls it new, and costs 2,000 updates at 1,000 nodes. Instead there is one flag for the
cluster, and no table can be made until it is set. A node also acts on "never led" only after it has heard from the leader.

## Recovering the catalog

A forced recovery can leave the catalog's log behind the copies, which never go back. So the new leader states every fact
again from the newest copy, under a new epoch that voids what other copies hold. This usually loses nothing.

## What the tests found

- Nodes could not all return at new addresses. The check for a second node with the same id surveyed that id; for the
  leader itself the survey answered, and it refused itself. A report now carries its address. The first guess, that
  addresses heard in person were forgotten too soon, was not the cause.
- A write sent after a move had returned could follow the old layout, since shards in the same tick were still below the
  move's stamp. The command now closes the moved shards there before it answers.
- A resize from 32 to 31 streams moved 1,666 partitions where 1,250 must, chasing differences of one. A gift now has to gain
  a twentieth of the mean.
- A survivor whose copy was old could not reach the node with the newest. The facts now travel with the order.
- The seeded simulation found a rebalance that failed for good when a trim came between two of its questions, and a founder
  with an empty disk that never rejoined after a power cut in the first 200 ms.

Eleven rules were removed one at a time. Ten made a test fail: one open proposal, made from the last layout; its stamp above
every fence, and above the last; an abort using up its number; fencing a revived stream; the two conditions for a first
election; asking before dropping a replica; and the entry that proves a refresh. Founding after one founder's answer instead
of all did not, since a first election needs every founder's vote anyway.

## Rolling restarts

Twelve nodes at 15,000 writes a second, on a shared machine, were each stopped with SIGTERM and started again. The longest
wait was 578 ms, with a peak at the stop of most nodes that were in use.

The first guess was that a cold process took its leaderships back too soon. Following for 5 s under load first changed
nothing (590 ms, with the restarts further apart), and was dropped. The peaks match a silence at exit: a node's sockets stayed
open for 392 to 463 ms after the signal, and for 111 to 133 ms if it closed its host before the JVM began to exit (three stops
each). The one rolling restart with that change ran on an overloaded machine, and its waits say nothing.
