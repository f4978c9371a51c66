# An absent voter

## The problem

A replica that starts must hear both other voters, since its disk may be old. So with one node dead, restarting a neighbour
stopped their shards until the dead node's replicas had been rebuilt, and the rebuild needs a leader. Only a forced recovery
ended it. The random simulation knew: it drew no restarts in a run that destroyed a node.

## The options

| Option | Why not |
| --- | --- |
| Trust a disk after an orderly stop | A copy of that disk looks the same. It does nothing for a crash. |
| Trust a majority of three that includes the restarted replica | That is plain Raft, which lost the write in 400 of 400 runs of [the first study](replication-layer.md). |
| One entry says "C is out", and either of the others vouches | A appends it alone, B and C go on, B loses its disk, and A vouches for it. The model finds this within 67,000 states. |
| A new kind of trust, by vouching, with its own messages | A shard with two voters already has all of it: every commit is on both, and a unanimous vote of two restores it. |
| **An absent voter counts as a learner** | Chosen. It needs only safe steps between three voters and two. |

The steps between two and three had two special rules, which depended on knowing the commit index: a witness in elections, and a
check in `advanceCommit`. A disk does not know the last commit of an idle shard, and an inquiry did not know either rule. Both are now
joint consensus in `Members`: one entry names the former voters too, and a second drops them. What a replica must do follows from its
log alone, and commits, elections and inquiries share one `hasMajority`.

The voter keeps its place in `Members.voters`. The catalog therefore sees no change, and the leader takes the voter back without it.

A voter is marked after 5 s, and only if both others miss it, since the mark has a price: while it is out, it cannot stand in for
another. Marking before an orderly stop was left out. It would close the first 5 s for that case, but put four entries and that price into
every step of a rolling restart. [It came later](bugs/restart-soon-after-a-death.md), only for a third voter that is out of reach.

## The model

`raft/src/test/java/braid/raft/model` has the rules without timers. It was written before the change, and searches of up to 40 million states ran before it. The larger ones ran while it was built.

- A step is one event at one node. Answers, votes, appends and acks are separate steps, and take effect after any delay, also
  after their sender has restarted. A leader's own save is a step too. Only the trial before an election is atomic, and a
  candidate leads as soon as the last vote is cast.
- A restart takes the node's own disk, an empty one, or any log that was ever sent to it. One node at a time has lost data, until it is trusted or removed.
- A leader may add or drop a learner, promote one, remove a voter, or mark any voter absent, with or without cause.
- In every state: no committed entry is replaced, no later leader lacks one, and no term has two leaders.
- From every state, with no more faults, a new entry commits: with all nodes up, and with only the two present voters once an absence is committed.
- Left out: tombstones, replicas made anew, blank voters, checkpoints and forced recovery. The fuzz runs have all but the last.
  Five and six voters are searched only within small bounds.
  States are remembered by 63 bits, so a run of 200 million has about one chance in 500 of skipping one.

None of these searches broke a promise. Each took up to 7 minutes on 6 to 14 threads of a shared machine. The marked ones ran before the last
correction of the model, which is described below.

| Start, nodes, terms, entries, restarts | States | Note |
| --- | --- | --- |
| `ALL_IN 4 2 3 1` | 116,741,161 | |
| `ONE_OUT 3 2 2 3` | 15,056,238 | |
| `FORKED 4 3 2 1` | 7,993,073 | |
| `REPLACED 4 2 2 1` | 8,411,829 | |
| `ONE_OUT 3 3 3 2` | 72,285,196 | |
| `ALL_IN 3 3 3 2` | 85,081,983 | |
| `ONE_OUT 3 2 2 4` | 37,833,049 | |
| `ALL_IN 3 2 3 3` | 114,579,743 | |
| `ALL_IN 3 4 4 1` | 148,604,380 | Not repeated since |
| `ONE_OUT 3 4 4 1` | 93,104,995 | |
| `ANOTHER_OUT 3 3 3 2` | 114,680,836 | |
| `FOUR_VOTERS 4 3 3 1` | 318,347,273 | Not repeated since |
| `ONE_OUT 4 2 3 1` | 92,029,475 | |
| `FOUR_VOTERS 4 2 2 2` | 175,977,392 | |
| `LAST_JOINS 5 2 1 1` | 2,351,112 | With two entries it was stopped unfinished. |
| `ALL_JOINED 5 2 1 1` | 4,166,697 | 34,888,645 with one stuck disk |
| `SIXTH_FORGOT 6 2 2 0` | 5,823,030 | It starts after the restart, and nobody else stands. |

### What it found

My first rules were the three of the joint step. They passed with one restart. The model then broke them twice, and both
faults were already in the released rules.

| Found with | Story | Rule |
| --- | --- | --- |
| Two restarts; then with one, from four voters | D stands and gets B's vote. The leader appends D's removal. B returns on an old disk, asks only the members of the newest log, and helps to commit in the old term. D then wins with B's forgotten vote. **One lost disk during a move loses a write.** | A term more, unless the newest log's members are known to be committed. |
| Three restarts | A dropped learner keeps its ballot open. It gets one vote from B's old disk, and after B is repaired, one from A's. Only one disk was bad at a time, but the ballot holds two. | Until trusted, no vote in the next term for a candidate that did not answer the inquiry. |

`aCandidateThatIsBeingRemovedCannotWinWithAVoteThatAnOldDiskForgot` tells the first story on the real code. Some 85,000 earlier fuzz runs had missed it.

Two reports were the model's own fault. A voter that held the entry of its own removal blocked every election, but a leader never sends it that entry.
And after 110 million states, a learner on an old disk missed its own promotion, because the model's leader answered with its saved log. A real one
answers with all that it has appended. That story does work with five voters, where both the leader and the candidate can be silent, so a learner
now takes a term more if two voters are. It takes six nodes, so the model starts in the midst of that story.

### Each rule is needed

| Left out | Start, nodes, terms, entries, restarts | Result | A test of the real code that fails |
| --- | --- | --- | --- |
| The third votes | `ALL_IN 3 2 2 1` | A leader lacks a committed entry | `theThirdMustVoteUntilItsAbsenceIsCommitted` |
| The third tells its term | `FORKED 4 3 2 1` | The same | `theThirdMustTellItsTermUntilItsAbsenceIsCommitted` |
| Both of two save | `ONE_OUT 3 1 2 1` | The same | `aVoterThatIsBackCountsForNoCommitUntilBothOthersKnow` |
| Both of two vote | `ONE_OUT 3 3 3 1` | Two leaders in a term | `aVoterThatIsBackCountsInNoElectionUntilBothOthersKnow` |
| The second entry waits for the first to commit | `ALL_IN 3 2 3 1` | A leader lacks a committed entry | All four above |
| A term more during a change | `FOUR_VOTERS 4 2 2 1` | The same | `aCandidateThatIsBeingRemovedCannotWin…` |
| A learner's term more | `SIXTH_FORGOT 6 2 2 0` | The same | `aLearnerTakesATermMoreIfBoth…` |
| No vote in an older ballot | `ONE_OUT 3 2 2 3` | The same | `aReplicaThatStartsCastsNoVoteInABallotThatMayBeOlder` |
| The newest log decides | `ANOTHER_OUT 3 1 0 1` | Service does not return | `anOldDiskThatRemembersAnAbsenceWaitsForTheVoterThatIsBack` |
| An absent voter is not awaited | `ONE_OUT 3 1 0 1` | The same | `withOneNodeDeadTheOtherTwoRestartInTurn` |

`experiments/replication-rules/remove-each.py` removed these and all the earlier rules, 28 in all, and a story failed for each.

## What still waits for an operator

A crash within about 6 s of the death, before the absence is committed. [No safe rule avoids that](bugs/restart-soon-after-a-death.md).
