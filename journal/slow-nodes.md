# Nodes that are slow but alive

**Problem.** A leader with 100 ms of delay, 5% loss or a capped link kept its roles, and the p99 stayed at 280 to 830 ms. Doctor saw nothing.

## Who judges

| Design | Result in the simulation (12 nodes, a leader ails, 10 s) |
| --- | --- |
| A node judges itself by its best link, against its neighbours' best | Found a delay. Missed the three others: loss, since the spare follower's link has too few packets; short pauses, since a paused node asks for no echoes; and a cap, since its questions sat in its own queue. |
| Any of a replica set's three nodes judges any other, from the figures of all three, asked once a second | Found all four within 3 s. Taken. |
| Each client judges its own relay and proxy | Not built. A client has one link, and cannot tell a slow node from its own distance. |

The mark is a record of the catalog, so that all nodes agree on one set of roles, and doctor only has to read it.

## Mistakes

- **When all turned slow at once, three were marked.** A node's own figures are up to a second newer than its neighbours'. A verdict now needs figures that
  were asked for after the suspicion began. That put short pauses over 3 s, until a node's own late sweeps counted as a delay on each of its links.
- **A capped leader cannot hand over**, as the order queues behind its entries. After a second its followers give it up, four times at most.
- **Cuts in one direction were taken for slowness**, since an echo stayed overdue while pings arrived. Doubted links now give no figure.
- **Overload looked like sickness.** On 48 machines of two cores that were evenly overloaded, 7 nodes were marked in 15 s. A healthy run had three marks,
  at 30, 32 and 71 ms. The floor went from 30 to 40 ms, and a delay no longer than the node's own CPU time in a look is excused.

## Measured

`faults/slow-nodes.json`, 48 nodes on one shared machine, one run, before slow disks were judged. The healthy p99 was about 36 ms.

| Fault | p99 in the first three seconds, ms | Afterwards |
| --- | --- | --- |
| 100 ms of delay | 230, 262, 49 | 34 to 40 |
| 5% loss | 160, 205, 50 | 34 to 52 |
| 20 Mbit/s | 2,424, 1,851, 864 | 35 to 57 |
| Paused for 120 ms in every 500 | 193, 175, 33 | 34 to 41 |

A second run, on a busier machine and with slow disks judged, marked five nodes for its five faults. The p99 was high for two seconds under delay, loss and pauses, for
three under the cap, and for one under a disk of 1 MiB/s.

On separate machines delay, a cap and a capped disk were over within 2 s. **Real loss of 5% was not found**: the p99 stayed at 50 to 117 ms,
against 50 to 55, with a longest wait of about 300 ms each second. The fault switch charges 200 ms for every loss, but TCP mends most within a few
round trips, so ten echoes a second seldom meet one. The kernel's count of retransmissions for each socket would show it. That is not built.
The miss did not repeat on three nodes in network namespaces, with the kernel dropping 5% of one's packets. At 2,000 and at 50,000 writes a second, one run each, it was marked within 2 s.
