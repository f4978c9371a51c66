# Rolling upgrades

## The problem

Four releases in a row stopped all nodes. The greeting allowed a range of versions, but nothing said when a node might begin to use a
new message or entry. An unknown tag closes a link, and an unknown command stops a node. An unknown field is worse: it is skipped, so replicas diverge.

## The design

One number, the cluster version, covers messages, stored data and what replicas must do alike. It continues the link's protocol version, so 0.7.0 has 8. The design was first built in 27879dc0, and ported by hand.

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

`StoredVersion` cannot do this job: a node writes it into its journal as soon as it starts, so a node that merely tried the new release could not go back. It stays at 5.

The first build looked at every log four times a second for one that was behind. `LogUpgrader` acts on a raised version, a new leadership or changed registers, and has no timer otherwise.

## The list of formats

Each release has a list of about 1,400 lines, made from the compiled classes: one sorted line for each record, enum, message and constant. Git merges it by union, and
`testing/pin-formats` then rewrites it, so parallel branches do not conflict. The first build had a line for each field, 3,000 in all. The comparison still goes field by field (`FormatChanges`).
The command touches only the list of the release that the changelog calls unreleased. Against earlier lists no fact may go, and each new one needs a version that is new and spoken.
For formats that are written by hand, the list has the calls that write them. That finds an added or reordered field, but not a changed width or meaning; the recorded data folders of each release must find those.

## The second release

`testing/next-release/build` makes it from today's sources by substitution, since a patch would not survive edits nearby. It changes the entry of every write,
the checkpoint and the message of replication. It compiles only the changed classes into a copy of the jar, where the first build ran Maven on a copy of the tree.
`RollingUpgradeIT` takes about a minute. Its load runs until the rolls are done, not for a time, so a busy machine cannot fail it. No real feature has used `@Since` yet.

## The wait

**The goal of 100 ms is missed in the one full-size measurement, which came before the last change.**

Tidewell's load (150,000 writes a second, 60 teams) on three nodes, on a quiet machine of 32 cores, at 5e82d4ff. Three runs of `testing/next-release/bench --set warmup_s=10 --set measure_s=19`;
the host withheld 0.4 to 0.8 CPU seconds of about 390. All 783 million deliveries were right.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| p99, ms | 61 | 64 | 66 |
| Longest wait as node 0, 1 and 2 stop, ms | 124, 213, 159 | 150, 192, 138 | 159, 229, 162 |
| Longest wait in the other seconds, returns included, ms | 81 | 105 | 77 |

The longest acknowledgement took 183 to 229 ms, so the wait is the writers'. The first build had guessed that readers had to be sent away before a stop, which would gain little.

| Change | How it was found | Gain by itself |
| --- | --- | --- |
| A node that was stopped in good order warms up before it starts | Measured in 27879dc0, three alternating runs each | Longest wait 342, 360, 204 ms to 207, 188, 154; a roll takes 12 s instead of 9. After a crash there is none, since shards may wait for the node. |
| A proxy asks the node that refuses a write who leads | In the simulation, where computing is free, a *return* cost up to 170 ms. A try reached the successor a moment early, and the proxy went round all replicas again, a tick for each. | 130 ms to 70 on three simulated nodes, and 110 to 40 on twelve (`RollingRestartTest`) |
| A stopping node stays for 0.3 s after its handover | The handover and the loss of the proxy came 20 ms apart | None alone: longest 196, 192, 240 ms against 242, 195, 212 |
| With that pause, a new leader's `TIMED_OUT` goes back at once, and a writer's first retries do not wait for its tick | A log of one session showed four or five tries for one stop: the successor is not ready, a wrong replica, the proxy is lost, the deadline is of the old term. Each cost one or two ticks of 20 ms. | Median of nine stops 174 ms to 104; see below |

The last two were measured at 4,500 writes a second on three cores of a machine with a load of 100, where seconds without any stop reached 110 to 160 ms. Three alternating runs:

| | Longest wait at each stop, ms | p99, ms |
| --- | --- | --- |
| Before | 266, 174, 183; 191, 171, 164; 140, 170, 199 | 94, 81, 80 |
| As kept | 81, 255, 139; 104, 92, 174; 103, 93, 170 | 75, 70, 74 |

A trial that hurried *every* refusal and every retry had longest waits of 107, 102 and 99 ms for whole runs, against 185 and 198. It was not kept, since an overloaded shard would then take its writers off their tick.
The third node's stop stays slow, and was not traced. What is left in any case is the election, about 20 to 30 ms, and one refused try. The successor could hold writes while it takes over, but
their deadlines are of the old term, so it would also have to carry on the old leader's stopwatch.

A wrong guess: that a closing process is silent for long before its sockets close. That takes 4 to 13 ms.

## The simulation

`ClusterUpgradeTest` has the scenarios, and one seed in six has a `Rollout`. It restarts each node with a wider range of versions, takes some back, and gives the command amid the faults.
No log may have a version that nobody has asked for or that its node does not speak, and in the end all logs of the catalog must have one. The two releases differ in no format there.
With a rollout in each, 120 seeds from 8800000 and 240 from 1 passed. Seed 92 had failed at 9c51088d, in the harness: a relocated node rightly stopped as too old, and its handler expected only a twin's refusal.

## Certificates

A node reads its three files every 2 s. If their text has changed, it runs the handshake with itself that a start runs, and keeps the earlier contexts if that fails.
So a certificate that arrives before its key does no harm. Removing a node ends its certificates, and reloading met that in four places:

| Trap | Rule |
| --- | --- |
| A node declared one hash, at its start | It declares each one that it has shown, the present one last |
| A member could revive an ended certificate by declaring it | It refuses to load one |
| Links outlive a reload. Removing a node that once shared a certificate would refuse the others' old links, and that refusal stops a node | A member's link is only closed, and it dials again |
| After a restore, a node whose certificate is unknown judges no other's | Any certificate of this process counts as known |
