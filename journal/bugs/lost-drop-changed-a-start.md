# A lost drop made a group with its own cursors repeat or skip changes

**Found by** the last tester of the core (its finds 01 and 03), on real nodes, and on 0.6.0 too.

**How it showed.** A team dropped its group and made it anew with another start. A forced recovery lost that before a stream had saved a cursor. A worker that starts at a time
applied 100 older changes again, and one that names no start missed 100. Neither got an error.

**Cause.** [The first check](group-went-back-and-skipped.md) refused only a worker that asks for an earlier start than the surviving group's.

**Fix.** After a loss in the group's shard, a stream without a cursor is refused unless its worker names exactly the group's start: earliest, a time or a stamp.
`braid group resume NAME` ends the doubt, also while workers run. Streams that a resize adds after the loss are not doubted, or a resize months later would end the workers.

| Not chosen | Why |
| --- | --- |
| Stop such groups like all others | Most have a cursor for every stream, and need nothing from the record. |
| Refuse a worker that names the group's start too | It gets what it asks for, as it would if the whole group had been lost. |

**Cost.** A worker at `latest`, at an age or without a start needs that resume if a stream has no cursor, though no drop was lost. So it does once after an upgrade, if 0.6.0 made a restore or a recovery.
A time that lay beyond the feed's end when the group was made can count as another start. Such a group is not listed as stopped, and `resume` without names passes over it.

**A sibling.** The tester also suspected that a group which is lost twice, with `accept-new` between, starts at the later safe point and skips. That run was not made.
But any group with its own cursors that was made anew for a lost one took the safe point with no error. Its start is now doubted too, as other new groups stop until `accept-new`.
`soIsOneWhoseWholeGroupWasLost` failed without that. On six real nodes the worker got the error, and after the resume all its changes.

**Left.** A worker that names the old start is not told, if another program had made the lost group with a different one.

**Test.** Three cases of `NewGroupsTest` failed without the fix. Both scripts now get `CURSOR_UNSAFE`, and after the command the worker went on.
`GroupSetbacks` allowed that error, with no lost drop, only for an age under a wrong clock. It now allows it for `latest` and any age, and requires that a resume then gives all that is owed.

**Still open.** The needless refusal is a known issue. `NewGroupsTest.aWorkerWithOwnCursorsAtTheLatestGoesOnIfItsGroupLostNothing` is expected to fail.
