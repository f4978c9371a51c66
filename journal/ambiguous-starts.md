# Two starts that could skip are refused

## A cursor that does not say which layout it is of

**The problem.** Releases up to 0.4.0 did not mark the cursors of `firstLayout()`. One without a leader epoch, read past a hand-off without that option, skipped the partitions that had moved.

**The decision.** A new cursor that follows moves and has no epoch carries a mark, in a reserved bit behind all that decides its order. An unmarked one is refused once its stream has had a hand-off.
The error gives the two cursors that it may stand for, so no interface needs an option that names the layout. A group follows moves, and takes its workers' cursors so.

**What failed.** The first version also refused the short cursors of releases up to 0.3.0. None of those has an epoch, so every stream's cursor past a resize was refused, and five cases of `UpgradeTest` and
`EventfulUpgradeTest` failed. Stored cursors must resume, so short ones are again taken to follow moves. One that `firstLayout()` gave still needs that option, and `OldCursorsTest` keeps it as an expected failure.

**Cost.** A sound cursor of 0.4.0 to 0.6.1 without an epoch, such as that of a start by time, is refused once past a hand-off. None of the upgrade tests' stored cursors is.

## A copy with its own cursors under a later group

**The problem.** After a drop, a stream without a saved cursor began at the new group's start, and skipped what came before. [The first fix](bugs/own-cursors-skipped-new-streams.md) looked for a resize between
a saved cursor and that start. It missed a new stream whose givers had passed the resize, and an idle stream with no resize at all.

**The decision.** A saved cursor from before the group's start proves that the copy is older than the group. Its worker goes on only if it has been given a cursor for every stream, or the group starts at the earliest.

| Option that lost (none was built) | Why |
| --- | --- |
| Refuse every such cursor | It stops a lone worker whose streams all have cursors, which skips nothing. |
| Ask the store for other streams with epoch 0 | Programs take that call to mean that they hold the stream. |
| The coordinator collects where each stream began | A stream that no worker chooses would hold up the others for good. |

**Cost.** Workers that share the streams are refused even if all have cursors. Starting the group at `earliest` ends that, and changes nothing for such a copy.

**Left.** A worker that holds only streams without cursors sees no sign. The error goes to the holder of an older cursor.

**Tests.** Three cases of `OwnCursorsTest` fail without the check, and two guard against needless refusals.
