# The workers of a group that a restore had lost were told that it "is new"

**Found by** the seeds 61000372 on f291f946 and 51002233 on ff4a6057.

**How it showed.** A worker processed changes and crashed. A restore then lost both the changes and the group. Its other workers held
no lost cursor, so they were fenced, joined again, and ended with `NOT_FOUND`: "Group is new". Nobody got `CURSOR_UNSAFE`.

**Cause.** `Losses` judged a Java worker only by its cursors, though it also sends the place in the log of its last answer.

**Fix.** If the group is missing and the shard lacks that place, the worker gets `CURSOR_UNSAFE`. One that was fenced just before the loss
asks once more when its join finds no group. In 51002233 an unnamed rollback lost the group but none of the page's changes. `NOT_FOUND` is
right there, and its message now names drops and losses too.

**Tests.** `RestoredGroupsTest.anIdleWorkerOfAGroupThatTheBackupLacksIsToldOfTheLoss`, seen to fail without the fix, and
`soIsOneThatWasFencedJustBefore`. The simulation no longer lets a Java worker end with `NOT_FOUND` (EA14).

**Cost.** One log entry for a request to a missing group.
