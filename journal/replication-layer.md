# The replication layer

## The problem

A node holds about six replicas, on a machine that it shares with many others. It must make 150,000 writes a second
durable on three disks and leave most cores to the readers. It must also run in a seeded simulation, and lose nothing
when a node returns with an old or empty disk.

## The options

A study before the build ran 48 JVMs on one 32-core virtual machine, with 96 groups of three and 150,000 writes of 200
bytes a second. Each row is one run with 10 ms batches. The Ratis and SOFAJRaft rows used only the quick compiler.

| Option | Ack p99 | Cores | Threads a node | Clock and executor can be injected |
| --- | --- | --- | --- | --- |
| Ratis 3.3.0, on Netty | 504 ms | 26.8 | 61 | no |
| SOFAJRaft 1.4.1 | 77 ms | 26.0 | 147 | no |
| MicroRaft 0.9 | 13.5 ms | 8.9 (6.6 on JDK 17) | 15 | yes |
| A bare quorum append, with no elections | 13.5 ms | 5.2 | 15 | |

Kafka's Raft, Aeron Cluster and BookKeeper were read and not run. The first has a blocking flush and no real leadership
transfer, the second runs one group for each set of threads, and the third leaves the choice of a writer to its user.

The study also restarted a follower from an old or empty disk while the only other copy of a write was down. MicroRaft
lost the write in 400 of 400 seeded runs, and Ratis in 6 of 6. Blocking that follower's votes saved it every time. But
under an unchanged leader, MicroRaft's follower then caught up in none of 800 runs.

MicroRaft was fast enough. It would still have needed a vote filter, a leader change after each return, a clock run ten
times too fast and a flush that pretends. It cannot let an idle group fall silent, and catching up from history would
have been our own protocol anyway. So we wrote our own core, for fit more than for speed.

## Choices within it

**Liveness for each pair of nodes.** A heartbeat could list the shards that its sender leads, which is simple but grows
with the shards. Instead messages are numbered, and a gap makes followers ask again. In simulation, three nodes with 30
idle shards send 5 messages a second each way, with nothing in them about any shard.

**A sync waits for the rest of its burst.** In simulation, three nodes each proposed to two shards within 0.4 ms of a
10 ms tick, with syncs of 0.1 to 1 ms. Setting `Linger.BURST_MICROS` to 0 gives the second row.

| 200 ticks | Syncs | Messages |
| --- | --- | --- |
| Wait up to 1 ms for the nodes of the last burst | 604 | 2,400 |
| Sync at once | 1,290 | 2,400 |

What the wait costs in latency on real disks has not been measured.

**No vote is stored.** A replica never votes in the term in which it starts, so the term is all that it needs.

**A term more when some voters are silent.** With five voters, asking a trusted majority is not enough by itself. A silent
candidate may hold the vote of the asker's last incarnation, in a term that nobody else has seen yet. A candidate stands
only after a majority has the term before, so one more than the highest answer is safe. This came from reasoning; the
fuzz runs did not find it.

**Blank is not the same as an empty log.** If power fails just after the first election, two founders have empty logs and
have lost nothing. Counting logs would leave a new shard waiting for the operator, so a stored flag counts instead.

## What the fuzz runs found

| Found in | Bug | Fix |
| --- | --- | --- |
| 2 of the first 200 runs | A replica that stood for election kept what it knew of the last term's leader. | Every new term resets it. |
| 1 of 3,000 | A replica left, came back empty, and elected an old disk that still took it for a voter. Entries were lost. | It refuses logs older than what its inquiry found. |
| 2 of 25,000 | The same, when the old disk was the first to answer that inquiry. | It also remembers where its predecessor's log ended. |
| 2 of 25,000 | A leader began to go from three voters to two, and the other two went on without it. One lost its disk and elected the first unanimously. | The third voter is a witness until the change is committed. |
| 1 of 25,000 | A replica on an old disk waited for former members, and ignored the candidates that called on it. | It asks them too. |
| 1 of 25,000 | The first fix above blocked an election for good, when the log that it had heard of was itself lost. | It binds only blank replicas. |
| 10 of the next 30,000 | Only a learner had the best log, mostly the witness, so the voters could not win and it could not stand. | A learner may stand, and hands over if it wins. |
| 2 of those 30,000 | A rejoining replica whose tombstone had been wiped believed an old disk with two voters. | It first hears the voters that its maker named, or a trusted replica. |

One more of the 25,000 lost an entry in a shard with two voters. It was [traced later](#the-run-that-was-not-traced).

With those fixes, seeds 0 to 29,999 lost nothing, and one did not heal. In seed 23032, a voter had an empty log from the
time that it was joining, the other voter had restarted, and a former member no longer answered. The last fix above then
kept the shard waiting for a forced recovery. Such a replica is now made anew once the catalog names it as a voter. Since
then all 30,000 pass.

Two guesses were wrong:

- Replacing a dead voter first removed it and then promoted the learner, so that a restart in between would not wait for
  the dead node. That led ordinary shards through two voters, and every loss above happened in a shard with two voters.
  It now promotes first.
- Random faults seemed enough. But for 11 of the 14 rules there were then, 200 such runs still passed without the rule.
  The runs now also stage ambushes, and still miss the rules that need
  one particular late message or two lost disks. The stories cover those.

## The run that was not traced

The journal had not kept the seeds. At `e86e2929`, the last commit before the fixes, seeds 5,000 to 29,999 fail seven times, as often as the table and
that one run together. So that range is very likely the 25,000. Which of its five losses had been passed over cannot be told, so all were traced.

| Seeds | Story |
| --- | --- |
| 10057, 12164 | A leader alone has the step from three voters to two. The other two go on, one loses its disk, and it elects the first. |
| 8162, 12057, 27211 | A returns on a disk from when A and B were the only voters. B has left since, and is made anew to join. It has a tombstone, but hears only A, and elects it. |
| 16817, 29980 | Nothing is lost, but a shard does not heal. |

So the run was a third case of a row of the table, and no new cause. The tombstone's last entry cured it, and the five pass at `b6268157`.

The second story had no test of its own. Writing one for today's code showed [two ways in which it still lost entries](bugs/rejoining-replica-elected-an-old-disk.md)
once the tombstone was gone.

## Each rule has a test that fails without it

`experiments/replication-rules/remove-each.py` removed each rule once. The tests are in `ReturningReplicaTest`.

| Rule removed | A test that failed |
| --- | --- |
| Ignore other incarnations | `whatWasMeantForAnEarlierIncarnationEarnsNoTrust` |
| Ask every voter | `itFollowsNobodyUntilEveryOtherVoterHasToldItsTerm` |
| Take the highest term | `itFollowsNoLeaderBelowTheHighestTerm` |
| Vote only above it | `itDoesNotVoteAgainInATermInWhichItMayHaveVoted` |
| Trust by the whole log | `trustTakesTheLeadersWholeLogAndNotItsCommitIndex` |
| Count only trusted acks | `theAcksOfAnUntrustedReplicaCommitNothing` |
| Count only trusted votes | `trustTakesTheLeadersWholeLogAndNotItsCommitIndex` |
| Voting earns no trust | `votingForAUnanimousWinnerEarnsNoTrust` |
| Two empty voters wait | `twoEmptyVotersWaitForTheOperator` |
| No candidate creates a replica | `aRemovedReplicaNeverVotesAndNoCandidateBringsItBack` |
| Keep a tombstone | `tombstonesKeepAnOutdatedCatalogFromFoundingAShardAgain` |
| A term more if some are silent | `withFiveVotersATrustedMajorityWillDoAtThePriceOfATerm` |
| Both of two voters know the third | `aThirdVoterCountsOnlyOnceBothOthersKnowOfIt` |
| The third of three is a witness | `twoVotersLeftOfThreeAskTheThirdUntilTheyKnowThatItHasLeft` |
| No vote for outdated members | `aReplicaThatLeftAndIsBackDoesNotElectAnOldDiskThatRemembersIt` |
