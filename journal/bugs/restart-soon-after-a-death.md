# A restart just after another node's death stops their shards (open for a crash)

**Found by** a review, and repeated by a tester. Node C dies, and B restarts before C's absence is committed. A and B then wait for C, or for a forced recovery.

**Fixed for an orderly stop.** A node that gets SIGTERM tells its peers, and stays until a voter that neither reaches [is back or is marked absent](stall-during-a-stop.md).
It costs nothing while all are up.
Test: `SafeToStopTest.aNodeThatIsStoppedJustAfterAnothersDeathReturnsWithoutIt`.

**No safe rule covers a crash.** Take two histories. In the first, C dies and B restarts on its own disk. In the second, A is paused or cut off, B and C commit a
write, C dies, and B restarts on a copy of its disk from before. A and B have the same disks and memory in both, and get the same messages. A rule that serves in the first
loses the write in the second, with only one disk bad. Timing does not separate them: the second takes a few syncs, less than B's restart. The same holds with
A restarted too, as when all lose power and one never returns. Marking sooner than 5 s would only narrow the window, and widen the next one.

**A folder's anchor does not separate them.** It proves that the files are not a copy. But B may be back on a snapshot of its blocks, or on a disk that lost synced writes, and then every byte and inode is as after a crash at that
earlier moment. Nothing on a disk can prove that the disk is current. Only a witness elsewhere can, and A, the only one left, saw nothing. A note in the machine's memory of the last sync, outside the process, would
cover a killed process whose machine stayed up, though no power cut and no new container. It would be a second way to become trusted, and was not built.

**Nor can an absent voter stand in before it is back in the log.** If A and a returned C could go on without B, then B would not know it. With C dead again and A on an old disk,
A and B would look just as they do when they restart beside a dead C, where they must serve. A shard can have one of the two, and restarts beside a dead node are the more common.

**Nor can a node be ready while it waits for its peers.** When all nodes have stopped, the first to start hears nobody. So does one that a rollout has given a wrong
certificate or address, and an orchestrator would then go on through every node. `/ready` would also send it clients that it cannot serve.

Status says that a restarted node cannot stand in. The case `restart-soon-after-death-stops-shards` shows the first wait, and `KnownIssuesTest` the others:
`aNodeThatReturnsStandsInForOneThatHasJustFailed` and `theFirstNodeOfAStoppedClusterGetsReady`.
