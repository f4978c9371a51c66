# Rolling upgrades

## The problem

The releases 0.4.0 and 0.5.0 each stopped all nodes. The greeting allowed a range of versions, but nothing said when a node might begin to use a
new message or entry. An unknown tag closes a link, and an unknown command stops a node. An unknown field is worse: it is skipped, so replicas diverge.

## The design

One number, the cluster version, covers messages, stored data and what replicas must do alike. It continues the link's protocol version, so 0.6.0 has 6.

| Question | Chosen | Rejected, by reasoning and without building it |
| --- | --- | --- |
| Who knows what a node speaks? | The node, asked by survey | Its record in the catalog: an old leader would drop a new field, and the node would rejoin for ever |
| What if a node goes back between its answer and the decision? | Each node first marks its folder durably, and an earlier release reads that mark before any other file | One round: the cluster could upgrade with a majority that then stops. The price is that a command which fails halfway leaves some nodes unable to go back |
| How does a log adopt a version? | An ordinary update of the register `version/N`. Checkpoints carry it, and every release can read it | A new command; or one register, which a move from an older log could lower |
| A log that a move makes? | It inherits the registers in the entry with which it begins | Only adopting later: it would hold data in a format that it does not have |
| A recovery that loses the decision? | A node's version is the highest in its catalog, logs and peers' greetings, and leaders put it back | Following the catalog down: other logs already have new entries |
| A backup from before the upgrade? | It restores with either release | |
| A new field that is not in use? | It is not written | Writing zeros: clients keep checksums of encoded recoveries, and sizes decide windows and the room of registers |

`@Since` marks an addition. Links refuse to send a marked value to a side that is too old, and to take one from a client before the upgrade.
Commands and catalog records are checked too. Values that are already bytes, such as a register's or a block's, are not: there the author must ask for the version.

## The list of formats

Each release has a list of about 3,000 lines, made from the compiled classes. The command that rewrites a list touches only that of the release in the making.
Against earlier lists no line may go, and each new one needs a version that is new and spoken. For formats that are written by hand, the list has the
calls that write them. That finds an added or reordered field, but not a changed width or meaning; the recorded data folders of each release must find those.
The made-up release below passes against the list of 0.6.0. With one `@Since` taken out it fails, also when its own list is rewritten.

## The second release

`testing/next-release/build` makes it from today's sources by substitution, since a patch would not survive edits nearby. It changes the entry of every write,
the checkpoint and the message of replication. Under 10,000 writes a second, four rolls with two kills took 41 s, and all 4.9 million deliveries to the earlier release's clients were right.

## The wait

Tidewell's load on three nodes, on one machine of 32 cores, with one roll and the command. Three alternating runs each, of 12 s of warm-up and 26 s:

| | Longest wait, ms | p99, ms | The roll takes, s |
| --- | --- | --- | --- |
| A restarted node starts cold | 342, 360, 204 | 109, 119, 84 | 8.9, 9.5, 8.8 |
| It first runs the warm-up of a new node | 207, 188, 154 | 54, 51, 47 | 13.5, 11.7, 12.2 |

The measured build warmed up at every start. The one that was kept does so only after SIGTERM, since shards may wait for a node that has crashed.
A second comparison, of 20 s runs on a host that was more disturbed:

| | Longest wait, ms | p99, ms |
| --- | --- | --- |
| As kept | 176, 237, 257 | 72, 103, 78 |
| A node also serves for 0.5 s after its handover; not kept | 178, 171, 213 | 64, 65, 66 |

**The goal of 100 ms is missed.** The remaining peaks, of 84 to 257 ms, mostly fall in the second in which a node stops. They were not traced. A stopping node hands over its
leaderships, but its readers and writers learn of the stop only when their connections close. Sending them away first is the next thing to try.

## The simulation

`ClusterUpgradeTest` has the scenarios. `Rollout` is for the random runs, which do not call it yet; the figures here are from a copy of `Simulation` that did.
It restarts each node with a wider range of versions, takes some back, and gives the command amid the faults. No log may have a version that nobody has
asked for or that its node does not speak, and in the end all must have one. At first that failed in 4 of 130 runs, for replicas of shards that a restored catalog no longer knows.
They serve nobody, and some have no leader. So the check covers the shards of the catalog.
Then 299 of the 300 seeds from 7700000 passed, each with a rollout, and 264 ended upgraded. In 7700226 the Kafka readers did not catch up within a minute, and a
kafka-go member had no partitions. That was not traced.

## Certificates

A node reads its three files every 2 s. If their text has changed, it runs the handshake with itself that a start runs, and keeps the earlier contexts if that fails.
So a certificate that arrives before its key does no harm.
