# The simulation, and what it found

Promises about faults need very many faults to test. Real processes give a few a minute and cannot replay one. So the
real node and client code runs in a simulated world, one seed a run. [Testing](../docs/testing.md) describes it.

## Choices

- **The checker sees only clients.** It needs no change when a node's insides do, and it cannot share their mistakes.
  The replication layer has a fuzzer of its own that does look inside.
- **Every reading is checked, against all that anyone saw.** Comparing with one final read would be simpler, but
  retention removes the evidence, and a change that was shown and then lost would pass.
- **Connections behave like TCP.** Dropping single messages of any type would report bugs that no network can cause.
  Only replication's messages are dropped, repeated and reordered, because that protocol outlives its connections.
- **Each run draws 2 to 9 kinds of fault,** not all, so that one kind can pile up. This was not compared with an even mix.
- **Runs are short, with tiny sizes.** One costs about 80 ms of CPU and covers about 9 simulated seconds.

## Bugs found

| Found by | Bug | Fix |
| --- | --- | --- |
| The first run | A request that reached a node before the cluster had formed stopped the node. | It is refused with a retry hint. |
| The quiet-feed scenario | 60 teams opened idle streams at once. Each kept a flow of its own, these used up all places, and one team never got a change. | Flows are also joined on a timer. |
| The stored-files fuzzer | With one shard's history file under another's name, repair kept its windows, since shards share stamps. A reader silently missed 208 of 1,285 changes. | A window names its shard. |
| 1 of 25,000 runs | A file was trimmed just as its copy ended, and the failed sync stopped the node. | A missing file is not a failed disk. |
| 2 of 25,000 runs | Power failed everywhere just after forming, and one founder's disk was emptied. No copy of the catalog named that founder, so the cluster stayed down. | A founder needs no record to hold the catalog. |
| 3 of 600 runs | A trim between two counts failed a rebalance with `CURSOR_EXPIRED`. | It counts again. |
| The silent-node scenario | A node that could not hear reported that all the others were down, and suggested a forced recovery. | Status says whose view it is. |
| 1 of 50,000 runs | A node that had missed a resize told a reader, for good, that the new stream did not exist. | The client has that confirmed against the present catalog. |
| 3 of 25 seeds of the silent-node scenario | A node that had gone deaf kept pinging, so a relay's subscription to it was lost for 20 s. The scenario's one seed missed that until another change shifted its dice. | A node stops pinging one that it no longer hears, and the link closes within 6 s. |
| The probe of a zone cut | A gateway that had already turned to a shard's new leader did not ask for what it had sent to the old one. Writers waited 3 s. | It remembers every node that a shard's batches went to. |

Only the third lost a change for a reader, and no random run has lost, repeated or reordered one. The replication fuzzer's finds are in
[the replication layer](replication-layer.md).

## Wrong guesses

- The checker first judged retention by stamps. Replicas measure a file's age on their own clocks, so it now goes by when
  a write was sent, and by how far two clocks have stepped.
- One expiry test demanded that a cursor survive the trimming of a partition that its stream had once owned, if the
  trimmed change came after the partition left. A node keeps only each partition's last trimmed position, and cannot know.
- The quiet-feed test first let teams choose their relays at random. That alone moved the bytes sent by 22%. With fixed
  relays they are 36,986, 34,397 and 34,340 in ten seconds, at 4,000, 40,000 and 400,000 partitions.
- Seven early failures were the rig's own: a power cut armed on a machine that was down, and readers pinned to a node
  that had been destroyed.
- In 4 of 50,000 runs the rig called it a failure that removing a node was refused, when too few were left.
- One of 100,000 runs failed the check that no stamp is a second ahead of every clock, by 1 ms. A node's clock had
  stepped forward while its beat still added nearly a second. The first answer was to widen the check. That was undone, and
  the beat now adds less than half a second.
- The rig demanded that a moved node's new process always outlive the old one. But a node whose replicas were rebuilt elsewhere has nothing to
  catch up on, so a peer can meet the old process first, and then rightly refuses the new one as a twin. The new one may now stop too, but only if that
  peer shares no shard with the node and does not know of the replacement. No test shows it: one seed did, by a close race.
- A series of losses asked for a shard's leader during a hand-over, in the 2 ms without one. It now waits for one.
- In 3 of 5,000 runs the checker called changes skipped that were trimmed before a read from `earliest` began. It lost track of a whole feed's
  cursor when only the first of two readers asked for the first layout. `UnevenTrimsTest` shows it.
- The rig took a shard for whole once its leader had dropped a destroyed node, though no follower had that entry yet. It then cut the leader off and
  emptied its disk, which made two lost disks among four voters, and the shard rightly waited. All voters must now have the same list of voters first.

## Can it fail?

The first 300 runs after the first fix all passed, which could mean a blind checker. So each rule below was removed
once, and its test and seeds 1 to 300 were run.

| Removed | Test that failed | Random runs that failed |
| --- | --- | --- |
| A merger waits for its home shard | `FencesTest` | 183, all by a crash on a stream with no shard |
| A read checks the last trimmed positions | `ExpiryTest` | 44 |
| A gap in batch numbers is refused | `WritersTest` | 44 |
| A forgotten writer is refused | `WritersTest` | 0 |
| One open proposal, made from the last layout | `FencesTest` | 11 |
| A fence holds a merger back | `FencesTest` | 59 |
| The first fence for a number stands | `FencesTest` | 0 |
| A fence is part of the checkpoint | `FencesTest` | 1 |
| Opening a stream voids the group's reports | `MovingTest` | 0 |
| A group waits at a hand-off | not run | 28 |
| Readiness names every changed partition | not run | 273 |
| `latest` closes every shard | not run | 31 |
| A majority's clocks must agree to trim | not run | 3 |
| A returning replica starts untrusted | not run | 3 |
| The journal syncs | not run | 83 |
| History files sync | not run | 36 |
| The folder syncs after a new history file | not run | 6 |

Three rules are beyond 300 random runs, and only their stories guard them.
