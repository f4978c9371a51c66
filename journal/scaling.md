# From 48 nodes to 1,000

## Version 0.1.0 on machines

**Problem.** The target is 1,000 nodes, with a p99 of 100 ms and at most 1.5 times the CPU for each write of 48 nodes. The
simulation counts messages and links, but computing takes no time in it, so only machines can show the cost.
[docs/scaling.md](earlier-scale.md) describes the machines, and has the present figures.

**What ran.** We asked for 249 servers. Fourteen did not start, which left 76 in the smallest zone, so the cluster had 228.
There was no time for 1,000, and it was not run. Neither was a catalog without a majority on these machines, nor load on
1,000,000 partitions. The 48-node and 228-node runs used the same build, on different machines of one kind.

| Target | Seen | Met |
| --- | --- | --- |
| Nothing lost, repeated or out of order | In every run | Yes |
| Tidewell's p99 at most 50 ms | 153 ms or more, on one-core servers | No |
| p99 at most 100 ms with four teams | 78 ms | At 228 |
| CPU for each write within 1.5 times | 69 µs against 41 and 43 | No, already at 228 |
| At most 3 s through the loss of a machine | 1.1 s and 1.5 s | At 48 and 228 |
| The catalog's leader under half a core | 0.30, with its six shards | At 228 |
| Links between nodes do not grow | The counter includes clients: 79 to 90, then 132. After a zone cut, 108 against 220 and 381. | Not shown |
| 1,000,000 partitions created in 10 s | 0.7 s | At 228 |

**Why a write costs more.** A writer sends one message a tick to each district. With writers and districts both in proportion
to the nodes, a district hears from 304 writers instead of 64, for the same changes. To test that, we ran 304 writers against
48 nodes: 51 µs for each write. So it explains about 9 of the 27 µs. The rest is not explained, and no profile was taken. We
suspected slower machines, but 48 of the 228 took 39 and 43 µs as a cluster of their own, on a later build. That leaves the larger
number of gateways in a district, each of which sends to every leader; it is untested. Two later runs on 228, with faults, took
60 and 69 µs.

The writers' share grows with the cluster, so expect 1,000 nodes to cost more again. A tick that lengthens with the number of
districts would trade that CPU for wait. It was not tried.

**A wrong experiment.** The first fault run on 228 destroyed a machine in one zone and then cut off another zone. The longest
wait was 12.1 s, against 2.2 s on 48, where both faults had been in one zone. The two faults together leave one cell with one
node of three, and its shards must wait for the cut to end. With the destroyed machine's own zone cut, the longest wait was
5.1 s. That is still more than twice the 48-node figure. This network delays a machine's first packets to a new peer once it has
over 256 machines, by seconds if many start at once, and we could not separate that from Braid's own failover.

**The audit failed twice.** The first run shared its nodes with a load of 75,000 writes a second. It broke "an idle partition
is never read", which that load would explain, and the 1-second promise, with 8.4 s through HTTP, 4.4 s through Kafka and 1.1 s
through the library. The second ran alone and kept the first check, but broke the 1-second promise in 1,936 of 275,348 checks, all
through HTTP. The record shows the HTTP reader 4.7 s behind as the cluster became healthy after the cut of all power, and under 1 s
nine seconds later. It asks a random node for each page, so it keeps meeting a door that is still cold, on a single core. That
cause was a guess.

## Version 0.2.0, without machines

No machines could be had for this version. So this part rests on the simulation and on processes of one machine.

### Writers times districts

At 912 nodes each of 1,216 writers has 47 changes a tick, for 19 districts: two or three in a message.

| Option | Writers' and gateways' messages a tick at 912, on paper | Against it |
| --- | --- | --- |
| A message to each district, as in 0.1.0 | 26,000 | Grows with the square of the cluster |
| Four large districts | 9,400 | A gateway has links to 76 leaders, and both figures still grow |
| A tick twice as long | 14,000 in the same time | Adds 10 ms to the mean wait, and still grows with the square |
| **One entrance for each writer** | 3,200 | Every batch makes one more stop |

The first and the last were simulated on one build, the first by switching entrances off and restoring the old number of gateways.

| Simulated | 48 nodes | 240, without | 240, with | 912, without | 912, with |
| --- | --- | --- | --- | --- | --- |
| Messages a second for a node: mean | 753 | 2,087 | 807 | 3,814 | 955 |
| The most | 4,786 | 5,161 | 3,862 | 10,523 | 5,054 |
| Links to other nodes: mean | 10.6 | 18.2 | 10.9 | 18.5 | 12.2 |
| The most | 41 | 55 | 49 | 70 | 76 |
| Bytes for each write | 261 | 294 | 326 | 300 | 336 |

So the 228 machines had nearly three times the messages of 48 for each node, which may be the CPU that was left unexplained above.
Entrances stay. That they pay from three districts up is an estimate, not a measurement.

The extra stop has a price, which real processes show. These are 48 nodes with 288 shards, so three districts, at 150,000 writes a
second. They shared 12 cores of a busy machine with their generator, and nearly filled them. With only 64 writers, a third of what three
real districts have, there are few messages for entrances to save.

| Two runs each, of 15 s | Server cores | Wait p50 | Wait p99 |
| --- | --- | --- | --- |
| Without entrances | 9.8, 9.9 | 81, 58 ms | 209, 149 ms |
| With them | 10.2, 10.3 | 95, 76 ms | 221, 156 ms |

One 32-core machine could not hold 144 nodes at their full rate while other work ran on it: twice the waits reached many seconds. Every
delivery was right. In a rolling upgrade from 0.1.0, with 12 nodes, three districts and 2,000 writes a second, the longest wait was 240 ms.

### Links

I expected entrances to lower the most links on a node, and at 912 they raised it. Two causes had nothing to do with them. The
district's clock was read from a gateway, which gave that node about 15 more links; it now has a node of its own. And a node kept a
stand-in for its parent in the catalog's tree for good, so one gateway had some 23 children instead of 8. The most fell from 76 to
63, and then to 48.

What still grows is one link for each district, at gateways and entrances, up to 24. Six gateways in a district would take nine links from
each at 912 nodes, for about a fifth more messages. A third stop would keep links nearly flat, and handle every batch once more. CPU for
each write is the tighter target, so neither was built.

### Relays

In 0.1.0 a reader went to a random leader of its streams. The leaders sent 60 MB/s each on average, and on paper the unluckiest half as much
again, while the followers idled. Random followers would not do: with 7.5 readers on average the fullest gets about 14, and each
relay fetches most streams. So one node of each district deals readers out, and keeps readers of the same streams together.

Eight to a relay gives Tidewell 29 relays. On one shared machine their extra messages took about 0.7 of 6.1 cores, so nodes with
two cores or more seat sixteen. Neither number has been tried on separate machines.

### Waiting twice for one silence

| Simulated | Before | After |
| --- | --- | --- |
| A lane that was idle through a zone cut went back to its lost entrance after 5 s | 1.2 s | No wait over 0.1 s at that time |
| A reader at a silent leader moved to a relay, which then tried that leader | 1.7 s | Under 1.3 s |
| The zone cut itself | 1.8 s | 1.8 s |

A zone cut takes two silences of 0.9 s at every size. So the 5.1 s on 228 machines came from something that the simulation
lacks: load on one core, or that network's slow first packets.

### The catalog

The simulation hid one cost, since computing is free there. Timed alone on one busy core, placing the shards of 912 nodes took 2 to
3 s, and a plan after one lost node 2.3 s. Both ran on the loop of a node that also leads shards, and 0.9 s of silence costs it every
link. Searching less brought them to 0.5 and 0.2 s. A plan for 1,000 nodes with a zone lost still took 3 s, so plans now run on a worker.

The founders used to form the first cell. The catalog could then never lose its majority without six shards losing theirs, and a
writer's buffer fills behind any shard that is down. They are now in three cells.

## Version 0.3.0, on up to 912 machines

### What the machines add

Their network runs through tunnels on each machine's own core. A message costs about 115 µs there, more than Braid spends on it, so
counting messages mattered even more than on loopback.

Tidewell's p99 on 48 one-core servers was 62 ms one day and 115 ms the next, and in the second run every other second was bad. I looked for a
timer of 2 s in Braid, and found none. With nothing of ours running, a spinning loop lost 10 to 55% of its core for 0.3 s in every 2 s, on all
machines at once. The cause is outside Braid, probably the tunnels' own upkeep: that set had 126 machines, the first 78. Above 256 machines, where
tunnels open only on demand, the pattern is gone. So figures are comparable only within one set of machines.

### Junctions

The entrances of 0.2.0 held 240 machines at a p99 of 73 ms and 47 µs a write, but they were the fullest nodes: 70% of the core inside the machine,
and all of it as its host counted. A zone cut then overloaded the remaining ones, and the longest wait was 13.5 s. At 912 each would have had
19 districts to send to and hear from.

| Messages a tick at 912 nodes, on paper | Entrance | Junction | Gateway |
| --- | --- | --- | --- |
| An entrance sends to every district, as in 0.2.0 | 80 | | 70 |
| **Twice the entrances, and a junction for each five districts** | 30 | 26 | 42 |

That is the third stop which I had turned down above, for its CPU. It did cost: 52 µs a write, until [leaders proposed once a tick](timetable.md).

### Writers that scatter

Three faults of the client showed only with many entrances. Each has a test that fails without its fix.

| Fault | Seen | Fix |
| --- | --- | --- |
| A lane whose leader had died took its entrance for dead, and moved. Each link in use costs its entrance a message a tick. | Part of the 13.5 s above | It waits 2 s with an entrance that works for other shards. |
| Fallbacks were shuffled, so that a lost node's writers would not all go to one other. After a zone cut, a third of the tries met another dead node, for 0.9 s each. | 3.6 s on 240 machines, 4.5 s in their simulation, and 15.7 s on 912 | The zones take turns in that order: 1.2 s in that simulation. |
| A node that did not greet in 0.3 s was passed over, but never twice. With 114 entrances there was always a new one. | Found by reading, after each start of the load on 912 had waits of 6 to 9 s. 3.8 s against 1.35 in a test. | At most two are passed over in a row. |

The second was my own doing: the shuffle came with the first fix. The last two fixes came after the run on 912 machines, so how much of its
15.7 s and 9 s they remove is not known. That network also delays first packets to a new peer, by seconds if many start at once.

### Tidewell's last milliseconds

Single runs on the same 48 two-core servers, with the quick compiler unless noted. A relay's *linger* is how long it holds the pages that
it has for one that is late.

| Readers at a relay | Linger | Other change | Wait p50 | p99 | Server cores |
| --- | --- | --- | --- | --- | --- |
| 32 | 10 ms | | 33 ms | 54 | 6.9 |
| 8 | 10 ms | | 30 | 48 | 7.7 |
| 8 | 2.5 ms | | 29 | 45 | 7.8 |
| 8 | 2.5 ms | Both compilers | 28 | 43 | 8.2 |
| 8 | 2.5 ms | Gateways and leaders linger 2.5 ms too | 28 | 44 | 9.7 |
| 16 | 10 ms | A tick of 15 ms | 28 | 44 | 8.2 |
| **16** | **2.5 ms** | | 29 | 45 | 7.1 |
| 16 | 2.5 ms | A heap of 512 MB | 29 | 46 | 7.1 |

On loopback 32 readers were 5% cheaper at the same wait. On a network such a relay sends 2.9 MB a tick, one reader after another. A short linger
is cheap only at the last stop: earlier ones multiply the messages after them. On one-core servers a tick of 10 ms made things worse (129 ms
against 62), and so did six gateways with the short linger (151 against 115, in the noisy set).

With one core the optimising compiler gave 25 s of waits in the seconds, and then 7.1 cores against 7.5. Such a node now uses the quick one alone.

### The same runs on another day

With commit `4c79be8`, on machines of the same description, 48 servers took 16 µs a write instead of 34, and Tidewell on one core had a p99 of
32 ms instead of 62. On one machine, the code between the two days saves far less than that, so most of it is the machines. I had taken the one-core miss for a
property of Braid, and it is one of slow cores under a costly network. It also means that 912 servers can only be compared with the 48 of their own day.

On 240 of these faster servers a zone cut took 2.2 s, against 3.6 s before the zones took turns, and the load started with a longest wait of 0.8 s.
Since both the code and the machines changed, that shows that the fixes do no harm, and not how much they gain.

In [Scaling](earlier-scale.md), the fast machines ran `4c79be8`. The slow ones ran `296ab07` on 912 servers, and builds close to it on 48 and 240.
