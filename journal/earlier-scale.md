# The runs on many machines before 0.7.0

These figures stood in the manual until release 0.7.0. Most are of 0.3.0, whose routing was different. [The later runs](at-scale.md) are slower.

| Target | Measured | Met |
| --- | --- | --- |
| Tidewell's p99 at most 50 ms on separate machines | 32 ms on one core each, 31 ms on two | Yes, but not on busy hosts, or with one core on [slow machines](#sixty-teams) |
| p99 at most 100 ms with 900 servers, 1,000,000 partitions and 3,000 writes a second for each | 79 ms on 912 | Yes |
| CPU for each write within 1.5 times that of 48 servers | 1.12 times on 240, 1.34 on 912 | Yes |
| At most 3 s through the loss of a machine | 1.0 s on 48 and 240, 1.2 s on 912 | Yes |
| Writes, reads and failover go on without the catalog's majority | Longest wait 1.8 s on 240, 1.5 s on 912 | Yes |
| The catalog's leader under half a core | 0.18 on 912, with its six shards | Yes |
| A node's links to other nodes do not grow | The most: 37 on 48, 56 on 240 and 43 on 912. The mean: 9 to 14 at every size. | The mean; the most from 240 up, once the cluster has formed |
| A cursor does not grow | 48 bytes at every size | Yes |
| A table of 1,000,000 partitions in under 10 s | 0.9 s on 912 | Yes |

![Waits, CPU for each write and links, measured on 48, 240 and 912 servers](scaling.png)

## Measured on machines

### Machines

| What | Used |
| --- | --- |
| Servers | Virtual machines with one AMD EPYC core and 4 GiB, in three zones. An `fsync` takes under a millisecond. |
| Clients | Two-core virtual machines: one for each twelve servers, or 30 for 60 teams. |
| Network | Tunnels that use each machine's own core, with an MTU of 60,000 bytes. In a set of over 256 machines, the first packets to a new peer can take seconds. |
| Nodes | Default settings, without TLS. |

The machines came on two days, and differ by a factor of two: the same run on 48 servers took 34 µs of CPU for each write on one
day and 16 µs on the other. So **compare only within one kind**:

| Kind | Round trip | Error of a wait | Code |
| --- | --- | --- | --- |
| Fast | 1 ms or more | 2 ms | From before release 0.4.0 |
| Slow | 2 ms or more | 3 to 5 ms | From before release 0.4.0, and slightly different at each size |

These runs had three levels of proxies above 96 nodes, where there are now two. The present routing has only been [simulated](#simulated) at those sizes.

Each client machine runs one generator; see [Benchmarks](../docs/benchmarks.md):

```
experiments/many-machines/workload.py 240 > w240.json
BRAID_JAVA_OPTS='-Xms3g -Xmn1500m' braid bench w240.json --server db0:7400,db1:7400,db2:7400 \
    --generators 20 --generator 3 --meet-at load0:7300 --set warmup_s=20 --set measure_s=30
```

### Four teams, 3,125 writes a second for each server

Each column is one run of 20 to 30 measured seconds. For each server there are 1,100 partitions, and for each three servers four writers.

| Measured | 48, fast | 240, fast | 48, slow | 240, slow | 912, slow |
| --- | --- | --- | --- | --- | --- |
| Writes a second | 149,942 | 750,178 | 149,950 | about 750,000 | 2,850,174 |
| Partitions | 52,800 | 264,000 | 52,800 | 264,000 | 1,003,200 |
| Streams | 26 | 132 | 26 | 132 | 500 |
| Wait p50, ms | 20 | 37 | 29 | 43 | 47 |
| p99 | 33 | 51 | 47 | 73 | 79 |
| p99.9 | 38 | 65 | 60 | 87 | 108 |
| Longest | 68 | 115 | 103 | 130 | 434 |
| Server cores, without the tunnels | 2.4 | 13.5 | 5.1 | 31 | 130.4 |
| Server CPU for each write, µs | 16.1 | 18.0 | 34.2 | 41.5 | 45.7 |
| Most links from one node to others | 37 | 56 | 23 | 50 | 43 |
| Largest node's memory, MB | 340 | 342 | 337 | | 360 |

The wait steps up above 96 nodes, where writes make more stops and [reach the leaders once a tick](timetable.md).
When the whole load starts at once, the longest wait was 0.4 s on 48 fast servers, 0.8 s on 240, and **6 to 9 s on 912**.

### Sixty teams

Tidewell on 48 servers. The fast runs have the workload's full length, and checked 1.35 billion deliveries each. The slow ones
have 20 s, and used earlier builds that also timed each stage.

| Servers | Wait p50, ms | p99 | p99.9 | Longest | Server cores |
| --- | --- | --- | --- | --- | --- |
| Fast, one core | 21 | 32 | 37 | 172 | 3.1 |
| Fast, two cores | 19 | 31 | 35 | 75 | 2.8 |
| Slow, two cores | 29 | 45 | 54 | 95 | 7.1 |
| Slow, one core | | **62** | | | |
| Slow, one core, which lost up to half its time for 0.3 s in every 2 s | | **115** | | | |

On busy hosts, which withheld a tenth of the cores, three runs of 20 s of `035f561c` on two cores had a p50 of 19 to 21 ms and a p99 of 53 to 79, on 17 server cores.
Bare threads that only pass a message on and sync it had a p99 of 24 to 35 ms there. [The journal](where-the-time-goes.md) says where the time goes.

### Faults

The longest wait of any delivery, at the full rate, in single runs.

| Measured | 48, fast, 60 teams | 48, fast | 240, fast | 912, slow |
| --- | --- | --- | --- | --- |
| A replica set's leader destroyed | 0.9 s | 1.0 s | 1.0 s | 1.2 s |
| Then its zone cut off | 1.2 s | 1.5 s | 2.2 s | **15.7 s** |
| Two of the catalog's three nodes cut off, one of them a replica set's leader | not run | not run | 1.8 s | 1.5 s |

The cuts lasted about 10 s, but on 912 servers 44 s or more. The first column had two-core servers. Writers have since learnt to
[try another zone first](scaling.md#writers-that-scatter), and how much of the 15.7 s that removes is not known.
[The journal](audit.md#the-runs-of-030) has the audit of 0.3.0 on machines, with power cuts, pauses and lost disks. No later release has been audited so.

## Simulated

These are counts and simulated times from the real node and client code, with three zones and a round trip of 2 ms. Computing
takes no time in a simulation, so they say nothing of CPU or of waits under load. Each column is one run of
[`experiments/many-machines/probe`](../experiments/many-machines/README.md), with the four teams' load and values of a few bytes.

| Simulated | 48 nodes | 240 | 1,008 |
| --- | --- | --- | --- |
| Writes a second | 151,000 | 751,000 | 3,153,000 |
| Tick, ms | 15.5 | 20 | 20 |
| Messages a second to and from a node: mean, most | 1,036, 5,974 | 1,086, 3,935 | 1,222, 5,966 |
| Links to other nodes: mean, most | 11.7, 49 | 13.5, 84 | 14.0, 91 |
| Bytes on the network for each write | 297 | 366 | 363 |
| Memory for each node, with its simulated disk and its share of the clients | 9.2 MB | 8.9 MB | 12.0 MB |
| Longest wait with a replica set's leader cut off | 0.25 s | 0.33 s | 0.39 s |
| With a zone cut off | 0.44 s | 0.49 s | 0.39 s |
| With a replica set's leader and two of the catalog's three nodes cut off | 0.31 s | 0.45 s | 0.37 s |

The messages leave out the opening of producer sessions, which each writer does once for each shard. The cuts last 5 s, at a twentieth of
the rate.
